package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestMoverWaitsOnlyForTheTenantsProcedure(t *testing.T) {
	for name, sql := range map[string]string{
		"call":            "CALL public.pass_two_locks()",
		"commented block": "/* job */ DO $$ BEGIN CALL public.pass_two_locks(); END $$",
		"long text":       "/* " + strings.Repeat("x", 4096) + " */ CALL public.pass_two_locks()",
	} {
		t.Run(name, func(t *testing.T) { checkWaitForProcedure(t, sql) })
	}
}

func checkWaitForProcedure(t *testing.T, sql string) {
	f := newFixture(t, withPoolSize(1, 1))
	admin := f.admins[0]
	f.executeSQL(admin, `CREATE PROCEDURE public.pass_two_locks() LANGUAGE plpgsql AS $$
		BEGIN PERFORM pg_advisory_xact_lock(1); COMMIT; PERFORM pg_advisory_xact_lock(2); END $$`)
	// The only backend passes from one tenant's procedure to the other's.
	f.executeSQL(f.connectClient("app@2"), "CALL public.pass_two_locks()")
	f.executeSQL(admin, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
	result := f.startSQL(f.connectClient("app@1"), sql)
	f.waitForActivity(0, "wait_event = 'advisory'")

	require.NoError(t, fence.WaitForProcedures(f.ctx, admin, "2", func(description string) { require.Fail(t, "unexpected wait", description) }))
	releasedCount := 0
	require.NoError(t, fence.WaitForProcedures(f.ctx, admin, "1", func(string) {
		if releasedCount < 2 {
			releasedCount++
			f.executeSQL(admin, fmt.Sprintf("SELECT pg_advisory_unlock(%d)", releasedCount))
		}
		if releasedCount == 1 {
			f.waitForActivity(0, "pid IN (SELECT pid FROM cellshift.advisory_lock WHERE key = 2 AND NOT granted)")
		}
	}))
	require.Equal(t, 2, releasedCount)
	require.NoError(t, <-result)
}

func TestProcedureLockEndsWithItsRequest(t *testing.T) {
	f := newFixture(t)
	requireNoLock := func() {
		t.Helper()
		require.NoError(t, fence.WaitForProcedures(f.ctx, f.admins[0], "1", func(description string) { require.Fail(t, "unexpected wait", description) }))
	}
	conn := f.connectClient("app@1")
	for _, setupSQL := range []string{"LISTEN jobs", "UNLISTEN jobs"} {
		f.executeSQL(conn, setupSQL, "DO 'BEGIN COMMIT; END'")
		requireNoLock()
		f.requireCode(pgerrcode.DivisionByZero, f.trySQL(conn, "DO 'BEGIN COMMIT; PERFORM 1 / 0; END'"))
		requireNoLock()
	}
	// The old cell refuses the guard, which has taken the lock by then.
	f.moveTenantUnannounced()
	f.executeSQL(conn, "CALL insert_two(10)")
	requireNoLock()
}
