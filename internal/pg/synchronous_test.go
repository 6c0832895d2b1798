package pg_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestCommitFailsIfItsWaitForAStandbyIsCancelled(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1, Synchronous: true, Settings: map[string]string{"client_min_messages": "error"}})
	database := server.NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, "CREATE TABLE public.steps (id int)")
	require.NoError(t, server.ListStandbys()[0].Stop(t.Context()))
	const insertSQL = "INSERT INTO public.steps VALUES (1)"
	for name, commit := range map[string]func(context.Context, *pgx.Conn) error{
		"simple query": func(ctx context.Context, conn *pgx.Conn) error {
			return conn.PgConn().Exec(ctx, pg.FlushLogSQL).Close()
		},
		"query with a row": func(ctx context.Context, conn *pgx.Conn) error {
			return conn.QueryRow(ctx, insertSQL+" RETURNING id").Scan(nil)
		},
		"transaction": func(ctx context.Context, conn *pgx.Conn) error {
			return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return tx.Conn().PgConn().Exec(ctx, insertSQL).Close() })
		},
		"batch": func(ctx context.Context, conn *pgx.Conn) error {
			return conn.SendBatch(ctx, &pgx.Batch{QueuedQueries: []*pgx.QueuedQuery{{SQL: insertSQL}}}).Close()
		},
		"COPY": func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.CopyFrom(ctx, pgx.Identifier{"public", "steps"}, []string{"id"}, pgx.CopyFromRows([][]any{{1}}))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			conn, watchdog := connectAdmin(t, database.AdminDSN), connectAdmin(t, database.AdminDSN)
			result := make(chan error)
			go func() { result <- commit(t.Context(), conn) }()
			for isCancelled := false; !isCancelled; time.Sleep(time.Millisecond) {
				require.NoError(t, watchdog.QueryRow(t.Context(),
					"SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan(&isCancelled))
			}
			err := <-result
			require.True(t, pg.IsConnectionLost(err), "expected a lost connection, got %v", err)
		})
	}
}
