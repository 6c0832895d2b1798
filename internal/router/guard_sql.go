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
	// The planner removes the second arm, but the statement still locks export_reader before its plan is checked.
	exportArmsSQL = assignMaxWaitSQL + " WHEN false AND EXISTS (SELECT FROM cellshift.admitted_export) THEN true"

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

// foldedGuards also have the admission as constants, so the planner removes their test and their full check while it holds, which halves
// their cost. They assign no tenant and must be prepared for each admission, so only a backend with a session tenant uses them.
type foldedGuards struct {
	bucket     int32
	generation int64

	assigned, commit, firstExport, laterExport *guardStatement
}

func newFoldedGuards(admission pool.Admission) *foldedGuards {
	whenCurrent := fmt.Sprintf(" WHEN cellshift.is_admission_current(%d, %d) THEN ", admission.Bucket, admission.Generation)
	fold := func(sql, arms, test string) *guardStatement {
		return newGuardStatement("SELECT CASE" + whenCurrent + "NULL ELSE " + strings.TrimPrefix(sql, "SELECT ") + " END WHERE CASE" + arms + whenCurrent + "false ELSE " + test + " END")
	}
	return &foldedGuards{
		bucket: admission.Bucket, generation: admission.Generation,
		assigned: fold(admitSQL, "", laterRoundTestSQL), commit: fold(commitSQL, "", commitTestSQL),
		firstExport: fold(admitSQL, exportArmsSQL, firstRoundTestSQL), laterExport: fold(admitSQL, exportArmsSQL, laterRoundTestSQL),
	}
}

// findFoldedGuards returns nil unless admission has a generation, and the backend has its tenant for the session.
func (s *session) findFoldedGuards(admission pool.Admission) *foldedGuards {
	if !admission.Kind.HasGeneration() || !s.backend.HasSessionTenant(s.transaction.tenant.Key) {
		return nil
	}
	cached := s.foldedGuards
	if cached == nil || cached.bucket != admission.Bucket || cached.generation != admission.Generation {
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
	exportGuard   = newGuardStatement(admitSQL + " WHERE CASE" + assignTenantSQL + assignCheckedTenantSQL + exportArmsSQL + " ELSE " + laterRoundTestSQL + " END")
	cutoverGuard  = newGuardStatement(admitSQL + " WHERE CASE" + assignTenantSQL + assignCheckedTenantSQL + assignMaxWaitSQL + " ELSE " + exportTestSQL + " END")
	// sessionGuard runs in its own transaction, so its settings have session scope.
	sessionGuard = newGuardStatement(admitSQL + `, pg_catalog.set_config('` + sqlscan.TenantSetting + `', %[1]s, false),
		pg_catalog.set_config('cellshift.checked_tenant', %[1]s, false), pg_catalog.set_config('cellshift.max_wait_ms', $2::pg_catalog.text, false)`)

	commitGuards = [...]*guardStatement{
		pool.AdmissionNone:          newGuardStatement(commitSQL),
		pool.AdmissionActive:        newGuardStatement(commitSQL + " WHERE " + commitTestSQL),
		pool.AdmissionExporting:     newGuardStatement(commitSQL + " WHERE " + commitTestSQL),
		pool.AdmissionBeforeCutover: newGuardStatement(commitSQL + " WHERE CASE" + assignCheckedTenantSQL + " ELSE " + exportTestSQL + " END"),
	}
)
