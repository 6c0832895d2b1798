package router

import (
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// Each guard calls the cell's full check unless a cheaper condition confirms the backend's admission, so an admission
// that has ended causes no error. %[1]s is the tenant's key. journal/router-read-guard.md has the cost of each part.
const (
	// admitFormat takes the longest wait for a freeze in milliseconds, and the least epoch that the cell must have.
	admitFormat = "SELECT cellshift.admit_tenant(%[1]s, %[2]s, %[3]s)"
	admitSQL    = "SELECT cellshift.admit_tenant(%[1]s, $2, $3)"
	commitSQL   = "SELECT cellshift.check_commit(%[1]s)"
	// encodedKeySQL is independent of the client's encoding. ASCII keys avoid its cost.
	encodedKeySQL = "pg_catalog.convert_from($1, 'UTF8')"

	// These arms of a CASE make the assignments of admit_tenant, and are never true.
	assignTenantSQL        = " WHEN pg_catalog.set_config('" + sqlscan.TenantSetting + "', %[1]s, true) IS NULL THEN true"
	assignCheckedTenantSQL = " WHEN pg_catalog.set_config('cellshift.checked_tenant', %[1]s, true) IS NULL THEN true"
	assignActiveTenantSQL  = assignTenantSQL + " WHEN CASE WHEN cellshift.has_assignments() THEN CASE" + assignCheckedTenantSQL + " END END THEN true"
	assignMaxWaitSQL       = " WHEN pg_catalog.set_config('cellshift.max_wait_ms', $2::pg_catalog.text, true) IS NULL THEN true"

	// A transaction processes invalidations when it begins. Later, only the parameter's domain makes it do so.
	firstRoundTestSQL = "NOT cellshift.is_admission_current($4, $5)"
	laterRoundTestSQL = "NOT cellshift.is_admission_current($4, $5::cellshift.checked_generation)"
	commitTestSQL     = "NOT cellshift.is_admission_current($2, $3::cellshift.checked_generation)"
	exportTestSQL     = "NOT EXISTS (SELECT FROM cellshift.admitted_export)"
)

// guardStatement is one guard, in the forms for both kinds of key.
type guardStatement struct {
	ascii, encoded *pool.Statement
}

func newGuardStatement(format string) *guardStatement {
	return &guardStatement{pool.NewInternalStatement(fmt.Sprintf(format, "$1")), pool.NewInternalStatement(fmt.Sprintf(format, encodedKeySQL))}
}

func (g *guardStatement) selectForm(key string) *pool.Statement {
	if isASCII(key) {
		return g.ascii
	}
	return g.encoded
}

// foldedGuards replace assignedGuard and the commit guard of an active tenant. They also have the admission as constants, so their plans are
// empty while it holds, which halves their cost. They must be prepared for each admission, so only a backend with a session tenant uses them.
type foldedGuards struct {
	bucket           int32
	generation       int64
	assigned, commit *guardStatement
}

func newFoldedGuards(admission pool.Admission) *foldedGuards {
	condition := fmt.Sprintf("CASE WHEN cellshift.is_admission_current(%d, %d) THEN ", admission.Bucket, admission.Generation)
	fold := func(sql, test string) *guardStatement {
		return newGuardStatement("SELECT " + condition + "NULL ELSE " + strings.TrimPrefix(sql, "SELECT ") + " END WHERE " + condition + "false ELSE " + test + " END")
	}
	return &foldedGuards{admission.Bucket, admission.Generation, fold(admitSQL, laterRoundTestSQL), fold(commitSQL, commitTestSQL)}
}

// findFoldedGuards returns nil unless the backend has the active tenant of admission for its session.
func (s *session) findFoldedGuards(admission pool.Admission) *foldedGuards {
	if admission.Kind != pool.AdmissionActive || !s.backend.HasSessionTenant(s.transaction.tenant.Key) {
		return nil
	}
	if cached := s.foldedGuards; cached == nil || cached.bucket != admission.Bucket || cached.generation != admission.Generation {
		s.foldedGuards = newFoldedGuards(admission)
	}
	return s.foldedGuards
}

var (
	fullGuard       = newGuardStatement(admitSQL)
	firstRoundGuard = newGuardStatement(admitSQL + " WHERE CASE" + assignActiveTenantSQL + " ELSE " + firstRoundTestSQL + " END")
	laterRoundGuard = newGuardStatement(admitSQL + " WHERE CASE" + assignActiveTenantSQL + " ELSE " + laterRoundTestSQL + " END")
	// assignedGuard is for a transaction that still has the assignments of an earlier guard.
	assignedGuard = newGuardStatement(admitSQL + " WHERE " + laterRoundTestSQL)
	exportGuard   = newGuardStatement(admitSQL + " WHERE CASE" + assignTenantSQL + assignCheckedTenantSQL + assignMaxWaitSQL + " ELSE " + exportTestSQL + " END")
	// sessionGuard runs in its own transaction, so its settings have session scope.
	sessionGuard = newGuardStatement(admitSQL + `, pg_catalog.set_config('` + sqlscan.TenantSetting + `', %[1]s, false),
		pg_catalog.set_config('cellshift.checked_tenant', %[1]s, false), pg_catalog.set_config('cellshift.max_wait_ms', $2::pg_catalog.text, false)`)

	commitGuards = [...]*guardStatement{
		pool.AdmissionNone:      newGuardStatement(commitSQL),
		pool.AdmissionActive:    newGuardStatement(commitSQL + " WHERE " + commitTestSQL),
		pool.AdmissionExporting: newGuardStatement(commitSQL + " WHERE CASE" + assignCheckedTenantSQL + " ELSE " + exportTestSQL + " END"),
	}
)
