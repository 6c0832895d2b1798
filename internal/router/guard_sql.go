package router

import (
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// In a guard's text, @key is the tenant's key, @epoch the least epoch that the cell must have, and @max_wait the longest wait
// for a freeze in milliseconds. journal/router-read-guard.md has the cost of each part.
const (
	cacheOwnershipSQL = "cellshift.admit_tenant(@key, @max_wait, @epoch)"
	commitSQL         = "cellshift.check_commit(@key)"
	commitGuardSQL    = "SELECT " + commitSQL
	// notificationGuardSQL precedes the commit of a transaction that can have run NOTIFY, which check_commit cannot see.
	notificationGuardSQL = "SELECT cellshift.check_owner(@key)"
	// writerGuardSQL makes a freeze wait for the transaction as for one that has written.
	writerGuardSQL = "SELECT cellshift.admit_copy(@key)"
	// lockingReadGuardSQL makes a freeze wait briefly for a transaction that can take row locks.
	lockingReadGuardSQL = "SELECT cellshift.admit_locking_read(@key)"
	// encodedKeySQL is independent of the client's encoding. ASCII keys avoid its cost.
	encodedKeySQL = "pg_catalog.convert_from($1, 'UTF8')"

	// These arms of a CASE make the assignments of admit_tenant, and are never true.
	assignTenantSQL        = " WHEN pg_catalog.set_config('" + sqlscan.TenantSetting + "', @key, true) IS NULL THEN true"
	assignCheckedTenantSQL = " WHEN pg_catalog.set_config('cellshift.checked_tenant', @key, true) IS NULL THEN true"
	assignMaxWaitSQL       = " WHEN pg_catalog.set_config('cellshift.max_wait_ms', @max_wait::pg_catalog.text, true) IS NULL THEN true"
	// The planner removes this arm, but the statement still locks export_reader before its plan is checked.
	lockExportReaderSQL = " WHEN false AND EXISTS (SELECT FROM cellshift.admitted_export) THEN true"

	// sessionGuardSQL runs in its own transaction, so its settings have session scope. Its lock precedes its check, and so any later seal.
	// The lock makes the movers keep the tenant's old copy unchanged until the router releases it.
	sessionGuardSQL = sessionCheckSQL + " FROM pg_catalog.pg_advisory_lock_shared(" + pool.ProcedureLockKeySQL + ")"
	// laterSessionGuardSQL also releases the lock of an earlier statement of the pipeline, which only the lock table shows.
	laterSessionGuardSQL = sessionCheckSQL + " FROM pg_catalog.pg_advisory_lock_shared((SELECT " + pool.ProcedureLockKeySQL +
		" FROM (" + pool.ReleaseProcedureLockSQL + ") AS previous WHERE released_count IS NOT NULL))"
	sessionCheckSQL = "SELECT " + cacheOwnershipSQL + `, pg_catalog.set_config('` + sqlscan.TenantSetting + `', @key, false),
		pg_catalog.set_config('cellshift.checked_tenant', @key, false), pg_catalog.set_config('cellshift.max_wait_ms', @max_wait::pg_catalog.text, false)`
)

// guardForm selects a guard's text. The zero value is the full check.
type guardForm struct {
	kind pool.OwnershipKind
	// isCommit selects the check that precedes COMMIT.
	isCommit bool
	// isBound selects a guard that does its work in Bind. Its parameters are the tenant and the longest wait, each if it assigns that, and the tenant if it takes the lock.
	isBound bool
	// assignsTenant lasts for the session if isBound, and otherwise for the transaction.
	assignsTenant  bool
	assignsMaxWait bool
	// takesLock selects a guard that takes the tenant's admission lock before its test.
	takesLock bool
	isEncoded bool
	// sql, if not empty, is the template.
	sql string
}

// constantGuards caches the statements that have no generation.
var constantGuards sync.Map

// getStatement returns the same name for each generation, which can be nil, so that a backend holds one statement per form.
func (f guardForm) getStatement(generation *pool.Generation) *pool.Statement {
	cache, number := &constantGuards, int64(0)
	if generation != nil {
		cache, number = &generation.Guards, generation.Number
	}
	cached, isCached := cache.Load(f)
	if !isCached {
		statement := pool.NewInternalStatement(f.formatSQL(0))
		statement.SQL = f.formatSQL(number)
		cached, _ = cache.LoadOrStore(f, statement)
	}
	return cached.(*pool.Statement)
}

// countParameters returns how many of the key, the epoch and the longest wait the statement takes.
func (f guardForm) countParameters() int {
	switch {
	case f.sql != "" && !strings.HasPrefix(f.sql, sessionCheckSQL), f.isCommit && !f.testsGeneration():
		return 1
	case f.isCommit:
		return 2
	default:
		return 3
	}
}

func (f guardForm) testsGeneration() bool {
	return f.kind == pool.OwnershipActive || f.kind == pool.OwnershipExporting
}

func (f guardForm) formatSQL(generation int64) string {
	key, epoch := "$1", "$2"
	if f.isEncoded {
		key = encodedKeySQL
	} else if f.takesLock {
		key = "$1::cellshift.locked_tenant"
	}
	if f.testsGeneration() {
		// A transaction processes invalidations when it begins. Later, only this domain makes it do so.
		epoch = "$2::cellshift.checked_generation"
	}
	return strings.NewReplacer("@key", key, "@epoch", epoch, "@max_wait", "$3",
		"@is_current", fmt.Sprintf("cellshift.is_admission_current(0, %d)", generation)).Replace(f.buildTemplate())
}

// buildTemplate returns a query that makes the full check unless the admission holds, so an admission that has ended causes no error.
// While a generation is current, the planner removes both its test and the full check.
func (f guardForm) buildTemplate() string {
	fullCheck, arms := cacheOwnershipSQL, ""
	if f.isCommit {
		fullCheck = commitSQL
	}
	switch {
	case f.sql != "":
		return f.sql
	case f.isBound:
		return f.buildBoundTemplate()
	case f.kind == pool.OwnershipNone:
		return "SELECT " + fullCheck
	case f.kind == pool.OwnershipBeforeCutover:
		if !f.isCommit {
			arms = assignTenantSQL + assignMaxWaitSQL
		}
		return "SELECT " + fullCheck + " WHERE CASE" + assignCheckedTenantSQL + arms + " ELSE NOT EXISTS (SELECT FROM cellshift.admitted_export) END"
	}
	if f.assignsTenant {
		arms = assignTenantSQL + assignCheckedTenantSQL
	}
	if f.kind == pool.OwnershipExporting && !f.isCommit {
		arms += assignMaxWaitSQL + lockExportReaderSQL
	} else if f.assignsTenant {
		arms += assignMaxWaitSQL
	}
	return "SELECT CASE WHEN @is_current THEN NULL ELSE " + fullCheck + " END WHERE CASE" + arms + " WHEN @is_current THEN false ELSE @epoch IS NOT NULL END"
}

// buildBoundTemplate returns a query whose planning fails if the admission has ended. The domains of its parameters make the assignments.
func (f guardForm) buildBoundTemplate() string {
	template, parameter := "SELECT WHERE cellshift.require_admission(@is_current)", "$1"
	if f.assignsTenant {
		template, parameter = template+" OR $1::cellshift.session_tenant IS NULL", "$2"
	}
	if f.assignsMaxWait {
		template += " OR " + parameter + "::cellshift.local_max_wait IS NULL"
	} else if f.takesLock {
		template += " OR " + parameter + "::cellshift.locked_tenant IS NULL"
	}
	if f.kind == pool.OwnershipExporting {
		// The planner removes this condition, but the statement still locks export_reader.
		template += " OR EXISTS (SELECT FROM cellshift.admitted_export)"
	}
	return template
}

// formatInlineGuard returns a statement of a script that runs template, which has no @is_current, with constants.
func (g readGuard) formatInlineGuard(template string, maxWait int64) string {
	return strings.NewReplacer("@key", pool.EncodeText(string(g.transaction.tenant.Key)), "@epoch", strconv.FormatInt(int64(g.requestAttempt.checkedEpoch), 10),
		"@max_wait", strconv.FormatInt(maxWait, 10)).Replace(template) + ";"
}
