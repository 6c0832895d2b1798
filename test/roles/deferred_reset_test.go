package roles_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestRouterFindsRoleResetOfDeferredTrigger(t *testing.T) {
	cluster := startCluster(t)
	cluster.ExecOnCells(`CREATE TABLE report (item_count bigint);
		CREATE FUNCTION count_items() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RESET ROLE; UPDATE report SET item_count = (` + countSQL + `); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER count_items AFTER INSERT ON report INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_items()`)
	declareReport := strings.NewReplacer("queue: local", "queue: local, report: local").Replace
	cluster.RegisterCells(declareReport(undeclaredFile))
	applyTenancy(cluster, declareReport(guardedFile))
	conn := pgtest.Connect(t, getCellDSN(cluster))
	const insertSQL, otherInsertSQL = "INSERT INTO report DEFAULT VALUES", "INSERT INTO queue DEFAULT VALUES"
	// This refusal shows that the router has both the guard and its analysis of the trigger.
	cluster.WaitUntil(func(ctx context.Context) error {
		if _, err := conn.Exec(ctx, otherInsertSQL+"; SELECT 1"); !pg.HasCode(err, pgerrcode.FeatureNotSupported) {
			return fmt.Errorf("expected SQLSTATE 0A000, got %w", err)
		}
		return nil
	})
	runExtended := func(sql string) error {
		return conn.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err
	}

	require.NoError(t, runExtended(otherInsertSQL))
	execSQL(t, conn, "BEGIN", otherInsertSQL, "RESET ROLE", "COMMIT")
	err := runExtended(insertSQL)
	require.True(t, pg.HasCode(err, pgerrcode.FeatureNotSupported), "autocommit: expected SQLSTATE 0A000, got %v", err)
	execSQL(t, conn, "BEGIN", insertSQL)
	err = runExtended("COMMIT")
	require.True(t, pg.HasCode(err, pgerrcode.FeatureNotSupported), "COMMIT: expected SQLSTATE 0A000, got %v", err)
	require.EqualValues(t, 'I', conn.PgConn().TxStatus())
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAppDSN(1), "SELECT count(*) FROM report"))
}
