package pool

import "fmt"

// ProcedureLockBitsSQL is the upper half of the key of the advisory lock that covers a routed procedure.
const ProcedureLockBitsSQL = "pg_catalog.int8shl(" + RouterLockClassSQL + "::pg_catalog.int8, 32)"

// ReleaseProcedureLockSQL releases that lock if the session has it, and yields one row with released_count.
const ReleaseProcedureLockSQL = `SELECT pg_catalog.count(pg_catalog.pg_advisory_unlock_shared(` + ProcedureLockBitsSQL + ` OPERATOR(pg_catalog.|) objid::pg_catalog.int8)) AS released_count
	FROM pg_catalog.pg_lock_status() WHERE locktype OPERATOR(pg_catalog.=) 'advisory' AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND classid OPERATOR(pg_catalog.=) ` + RouterLockClassSQL + ` AND objsubid OPERATOR(pg_catalog.=) 1`

// RecordProcedureLock precedes a statement that can take the lock.
func (b *Backend) RecordProcedureLock() { b.mayHaveProcedureLock = true }

// MayHaveProcedureLock is true from RecordProcedureLock until ReleaseProcedureLock.
func (b *Backend) MayHaveProcedureLock() bool { return b.mayHaveProcedureLock }

// ReleaseProcedureLock ends a mover's wait for an idle backend.
func (b *Backend) ReleaseProcedureLock() error {
	if !b.mayHaveProcedureLock {
		return nil
	}
	if _, err := b.Query("SET LOCAL statement_timeout = 0; " + ReleaseProcedureLockSQL); err != nil {
		return fmt.Errorf("release the lock of a procedure: %w", err)
	}
	b.mayHaveProcedureLock = false
	return nil
}
