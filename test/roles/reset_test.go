package roles_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestClientCannotUndoTheRouterGuard(t *testing.T) {
	cluster := startCluster(t)
	cluster.ExecOnCells("CREATE FUNCTION count_after_reset() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RESET ROLE; RETURN (" + countSQL + "); END'")
	cluster.RegisterCells(undeclaredFile)
	applyTenancy(cluster, guardedFile)

	t.Run("RESET ALL before a query string", func(t *testing.T) {
		const tenantSQL = "SELECT current_setting('cellshift.tenant')"
		conn := pgtest.Connect(t, cluster.GetTenantDSN(1, "1"))
		for _, prefix := range []string{"LOCK item; ", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ", "ROLLBACK TO s; ", "COMMIT; ", "ROLLBACK; "} {
			execSQL(t, conn, "BEGIN", "RESET ALL")
			if prefix == "ROLLBACK TO s; " {
				execSQL(t, conn, "SAVEPOINT s")
			}
			results, err := conn.PgConn().Exec(t.Context(), prefix+tenantSQL).ReadAll()
			require.NoError(t, err, prefix)
			require.Equal(t, "1", string(results[1].Rows[0][0]), prefix)
			execSQL(t, conn, "ROLLBACK")
		}
	})

	t.Run("RESET ROLE before a query string", func(t *testing.T) {
		conn := pgtest.Connect(t, getCellDSN(cluster))
		for _, reset := range []string{"RESET ROLE", "SET LOCAL role TO DEFAULT", "RESET SESSION AUTHORIZATION"} {
			for _, sql := range []string{"TABLE item; COMMIT; SELECT 1", "SELECT 1; COMMIT; TABLE item", "ROLLBACK TO s; TABLE item"} {
				execSQL(t, conn, "BEGIN", reset, "SAVEPOINT s")
				requireRefused(t, conn, sql)
				execSQL(t, conn, "ROLLBACK")
			}
		}
		execSQL(t, conn, "BEGIN", "RESET ROLE", "TABLE queue; COMMIT; TABLE queue", "BEGIN", "SET LOCAL cellshift.tenant = 1", "TABLE item", "COMMIT")
	})

	t.Run("routine that ends a transaction of its pipeline", func(t *testing.T) {
		conn := pgtest.Connect(t, getCellDSN(cluster))
		runPipeline := func(statements ...string) error {
			var batch pgconn.Batch
			for _, sql := range statements {
				batch.ExecParams(sql, nil, nil, nil, nil)
			}
			return conn.PgConn().ExecBatch(t.Context(), &batch).Close()
		}
		const commitSQL = "DO 'BEGIN COMMIT; END'"
		for _, firstSQL := range []string{"SELECT 1", "SET work_mem = '5MB'", commitSQL} {
			for _, routineSQL := range []string{"CALL count_after_commit()", "DO 'BEGIN ROLLBACK; PERFORM FROM item; END'"} {
				err := runPipeline(firstSQL, routineSQL)
				require.True(t, pg.HasCode(err, pgerrcode.InsufficientPrivilege, pgerrcode.FeatureNotSupported, pgerrcode.InvalidTransactionTermination),
					"%s; %s: expected SQLSTATE 42501, 0A000 or 2D000, got %v", firstSQL, routineSQL, err)
			}
		}
		require.NoError(t, runPipeline(commitSQL, "TABLE queue", "DO 'BEGIN IF false THEN COMMIT; END IF; END'"))
		require.NoError(t, runPipeline("BEGIN", "TABLE queue", "DO 'BEGIN IF false THEN COMMIT; END IF; END'", "COMMIT"))
	})

	t.Run("RESET ROLE in code", func(t *testing.T) {
		conn := pgtest.Connect(t, getCellDSN(cluster))
		for _, sql := range []string{"SELECT count_after_reset()", "DO 'BEGIN PERFORM count_after_reset(); END'", "DO 'BEGIN RESET ROLE; DELETE FROM item WHERE false; END'"} {
			// The router must have analysed the function.
			cluster.WaitUntil(func(ctx context.Context) error {
				if _, err := conn.Exec(ctx, sql); !pg.HasCode(err, pgerrcode.FeatureNotSupported) {
					return fmt.Errorf("%s: expected SQLSTATE 0A000, got %w", sql, err)
				}
				return nil
			})
		}
		require.Equal(t, 2, pgtest.QueryValue[int](t, cluster.GetTenantDSN(1, "1"), "SELECT count_after_reset()"))
		require.Equal(t, 2, pgtest.QueryValue[int](t, addOptions(getCellDSN(cluster), "-c role=none"), "SELECT count_after_reset()"))
	})
}
