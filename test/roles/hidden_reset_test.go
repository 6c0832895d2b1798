package roles_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestRouterFindsHiddenRoleReset(t *testing.T) {
	cluster := startCluster(t)
	cluster.ExecOnCells(`CREATE FUNCTION count_after(command text) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN (` + countSQL + `); END';
		CREATE FUNCTION run_command(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
		CREATE PROCEDURE call_after(command text) LANGUAGE plpgsql AS 'BEGIN PERFORM count_after(command); END';
		CREATE TABLE report (item_count bigint)`)
	declareReport := strings.NewReplacer("queue: local", "queue: local, report: local").Replace
	cluster.RegisterCells(declareReport(undeclaredFile))
	applyTenancy(cluster, declareReport(guardedFile))
	conn := pgtest.Connect(t, getCellDSN(cluster))
	cluster.WaitUntil(func(ctx context.Context) error {
		if _, err := conn.Exec(ctx, "SELECT count_after('RESET ROLE')"); !pg.HasCode(err, pgerrcode.FeatureNotSupported) {
			return fmt.Errorf("expected SQLSTATE 0A000, got %w", err)
		}
		return nil
	})
	runExtended := func(conn *pgx.Conn, sql string) error {
		return conn.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err
	}
	requireResetError := func(err error, sql string) {
		t.Helper()
		require.True(t, pg.HasCode(err, pgerrcode.FeatureNotSupported), "%s: expected SQLSTATE 0A000, got %v", sql, err)
	}

	for _, sql := range []string{
		"INSERT INTO report SELECT count_after('RESET ROLE')", "SELECT count_after('SET LOCAL role TO DEFAULT')",
		"CALL call_after('RESET ROLE')", "DO $$BEGIN EXECUTE concat('RESET ', 'ROLE'); PERFORM count_after('SELECT'); END$$",
	} {
		_, err := conn.Exec(t.Context(), sql)
		requireResetError(err, sql)
		requireResetError(runExtended(conn, sql), sql)
		execSQL(t, conn, "BEGIN")
		_, err = conn.Exec(t.Context(), "SELECT 1; "+sql)
		requireResetError(err, sql)
		execSQL(t, conn, "ROLLBACK")
		requireRefused(t, conn, countSQL)
	}
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAppDSN(1), "SELECT count(*) FROM report"))
	_, err := conn.Exec(t.Context(), "SELECT 1; SELECT count_after('RESET ROLE')")
	requireResetError(err, "query string")

	const harmlessSQL = "SELECT run_command('SELECT')"
	require.NoError(t, runExtended(conn, harmlessSQL))
	execSQL(t, conn, harmlessSQL, "SELECT 1; "+harmlessSQL, "BEGIN; "+harmlessSQL+"; COMMIT", harmlessSQL+"; RESET ROLE", "DO $$BEGIN COMMIT; EXECUTE concat('SELECT'); END$$",
		"BEGIN", "SAVEPOINT s", harmlessSQL, "ROLLBACK TO s", harmlessSQL, "COMMIT", "SELECT count_after('SELECT cellshift.check_owner(''1'')')")
}
