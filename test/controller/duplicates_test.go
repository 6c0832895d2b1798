package controller_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestDuplicateTenantKeys(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes())
	seedCells(t, c)
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", tenancyFile))
	c.MustRun("cell", "add", "cell-1", "--dsn", string(c.GetAdminDSN(1)))

	t.Log("cell add refuses a duplicate, also of a key that is not registered yet, and changes nothing")
	c.ExecOnCells(`INSERT INTO organizations VALUES (7)`)
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO organizations VALUES (6), (8)`)
	requireFailure(t, c, `duplicate tenant keys, which other cells own (2 in all): "6" (cell cell-1), "7" (cell cell-1)`,
		"cell", "add", "cell-2", "--dsn", string(c.GetAdminDSN(2)))
	require.False(t, pgtest.QueryValue[bool](t, c.GetAdminDSN(2), `SELECT to_regnamespace('cellshift') IS NOT NULL`))
	require.NotContains(t, c.MustRun("cell", "list"), "cell-2")
	requireFailure(t, c, "not registered", "route", "get", "8")
	pgtest.Exec(t, c.GetAppDSN(2), `DELETE FROM organizations WHERE id IN (6, 7)`)
	c.MustRun("cell", "add", "cell-2", "--dsn", string(c.GetAdminDSN(2)))

	t.Log("two sign-ups that precede the registration never get a route")
	c.Kill("controller-1")
	c.ExecOnCells(`INSERT INTO organizations VALUES (30)`)
	c.Restart("controller-1")
	c.WaitUntil(func(ctx context.Context) error {
		err := insertNote(ctx, c.GetTenantDSN(1, "30"), "30")
		require.Error(t, err)
		return checkDuplicateError(err)
	})
	resolveDuplicate(t, c, "30")

	t.Log("a sign-up cannot commit after another cell has got its key's route")
	for key, isolation := range map[domain.TenantKey]string{"31": "READ COMMITTED", "32": "REPEATABLE READ"} {
		lateSignUp, insertSQL := pgtest.Connect(t, c.GetAppDSN(2)), fmt.Sprintf("INSERT INTO organizations VALUES (%s)", key)
		_, err := lateSignUp.Exec(t.Context(), "BEGIN ISOLATION LEVEL "+isolation+";"+insertSQL)
		require.NoError(t, err)
		pgtest.Exec(t, c.GetAppDSN(1), insertSQL)
		waitForFenceState(t, c, 2, key, "foreign")
		_, err = lateSignUp.Exec(t.Context(), `COMMIT`)
		require.True(t, pg.HasCode(err, "40001"), "%s: %v", isolation, err)
		c.WaitUntil(func(ctx context.Context) error { return insertNote(ctx, c.GetTenantDSN(1, key), key) })
		requireOnlyOwner(t, c, key, 1)
	}

	t.Log("a claim has no route before the other cells are searched, also across a crash")
	c.ArmFailpoint("controller-1", "controller/before-confirm-claim", "kill")
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO organizations VALUES (33)`)
	c.WaitForExit("controller-1")
	require.Error(t, insertNote(t.Context(), c.GetTenantDSN(1, "33"), "33"))
	pgtest.Exec(t, c.GetAdminDSN(2), `SET cellshift.mover = on; SET session_replication_role = replica; INSERT INTO organizations VALUES (33)`)
	c.Restart("controller-1")
	c.WaitUntil(func(ctx context.Context) error {
		err := insertNote(ctx, c.GetTenantDSN(1, "33"), "33")
		require.Error(t, err)
		return checkDuplicateError(err)
	})
	resolveDuplicate(t, c, "33")

	t.Log("a root row that bypasses the fence removes the route, also for an open session")
	client := pgtest.Connect(t, c.GetTenantDSN(1, "31"))
	pgtest.Exec(t, c.GetAdminDSN(2), `SET cellshift.mover = on; SET session_replication_role = replica; INSERT INTO organizations VALUES (31)`)
	c.WaitUntil(func(ctx context.Context) error {
		_, err := client.Exec(ctx, `SELECT FROM organizations WHERE id = 31`)
		return checkDuplicateError(err)
	})
	requireFailure(t, c, "duplicate", "move", "start", "31", "--to", "cell-2")
	resolveDuplicate(t, c, "31")

	t.Log("a cell that has registered the key as its own stops accepting its writes")
	pgtest.Exec(t, c.GetAdminDSN(2), `SET cellshift.mover = on; SET session_replication_role = replica; INSERT INTO organizations VALUES (5);
		UPDATE cellshift.ownership SET state = 'active' WHERE tenant = '5'`)
	resolveDuplicate(t, c, "5")
	c.MustRun("move", "start", "5", "--to", "cell-2", "--wait")
}

func checkDuplicateError(err error) error {
	if !pg.HasCode(err, "08004") {
		return errors.Join(errors.New("expected the refusal of a duplicate key"), err)
	}
	return nil
}

// resolveDuplicate waits until one cell refuses the key's writes, deletes its rows there as the error advises, and expects a route again.
func resolveDuplicate(t *testing.T, c *testcluster.Cluster, key domain.TenantKey) {
	t.Helper()
	fencedCell := 0
	c.WaitUntil(func(ctx context.Context) error {
		for fencedCell = 1; fencedCell <= 2; fencedCell++ {
			if pg.HasCode(insertNote(ctx, c.GetAppDSN(fencedCell), key), "40001") {
				return nil
			}
		}
		return errors.New("both cells accept writes")
	})
	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(3-fencedCell), key))
	requireFailure(t, c, fmt.Sprintf("on cell-%d, as the role of `cell add`, run SET cellshift.mover = on", fencedCell), "route", "get", string(key))
	pgtest.Exec(t, c.GetAdminDSN(fencedCell), fmt.Sprintf(`SET cellshift.mover = on; SET session_replication_role = replica;
		DELETE FROM notes WHERE organization_id = %[1]s; DELETE FROM organizations WHERE id = %[1]s`, key))
	c.WaitUntil(func(ctx context.Context) error { return insertNote(ctx, c.GetTenantDSN(1, key), key) })
	requireOnlyOwner(t, c, key, 3-fencedCell)
}
