package direct_test

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// A deferred trigger that waits for a lock stands for the wait for a synchronous standby. A cancel request ends either.
func TestEndOfTheContextDoesNotCancelACommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE counter (id int PRIMARY KEY, org_id int, n int DEFAULT 0);
		CREATE FUNCTION wait_for_test() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER wait_for_test AFTER UPDATE ON counter INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION wait_for_test()`)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO org VALUES (1); INSERT INTO counter VALUES (1, 1)")
	cluster.RegisterCells("root: {table: public.org, key: id}\ndefault_columns: [org_id]")
	client, holder := newClient(t, cluster, testcluster.Timeout), pgtest.Connect(t, cluster.GetAdminDSN(1))
	_, err := holder.Exec(t.Context(), "SELECT pg_advisory_lock(7)")
	require.NoError(t, err)
	const isWaitingSQL = "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted)"

	ctx, cancel := context.WithCancel(t.Context())
	result, connections := make(chan error), make(chan *pgx.Conn, 1)
	go func() {
		result <- client.RunTransaction(ctx, "1", pgx.TxOptions{}, func(tx pgx.Tx) error {
			connections <- tx.Conn()
			_, err := tx.Exec(ctx, incrementSQL, 1)
			return err
		})
	}()
	cluster.WaitUntil(func(context.Context) error {
		if !pgtest.QueryValue[bool](t, cluster.GetAdminDSN(1), isWaitingSQL) {
			return errors.New("the commit does not wait yet")
		}
		return nil
	})
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	<-(<-connections).PgConn().CleanupDone()
	require.True(t, pgtest.QueryValue[bool](t, cluster.GetAdminDSN(1), isWaitingSQL))
}
