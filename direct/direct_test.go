package direct_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/direct"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const incrementSQL = "UPDATE counter SET n = n + 1 WHERE org_id = $1"

func newClient(t *testing.T, cluster *testcluster.Cluster, retryTimeout time.Duration, settings ...string) *direct.Client {
	t.Helper()
	address, err := url.Parse(string(cluster.GetAppDSN(1)))
	require.NoError(t, err)
	password, _ := address.User.Password()
	client, err := direct.New(direct.Config{
		Endpoints: cluster.GetClientConfig().Endpoints, Token: cluster.Token, RetryTimeout: retryTimeout,
		ConnectionSettings: "user=app sslmode=disable password=" + password + " " + strings.Join(settings, " "),
	})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func increment(ctx context.Context, client *direct.Client, tenant string) error {
	return client.RunTransaction(ctx, tenant, pgx.TxOptions{}, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, incrementSQL, tenant)
		return err
	})
}

func TestClient(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells("CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE counter (id int PRIMARY KEY, org_id int, n int DEFAULT 0)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO org SELECT generate_series(1, 7); INSERT INTO counter SELECT id, id FROM org")
	cluster.RegisterCells("root: {table: public.org, key: id}\ndefault_columns: [org_id]")
	client := newClient(t, cluster, testcluster.Timeout)
	ctx := t.Context()
	move := func(t *testing.T, tenant string) {
		cluster.ForTest(t).MustRun("move", "start", tenant, "--to", "cell-2", "--wait")
	}

	t.Run("every acknowledged write exists once after a move", func(t *testing.T) {
		var acknowledgedCount atomic.Int64
		var isMoved atomic.Bool
		var writers errgroup.Group
		for range 3 {
			writers.Go(func() error {
				for isLast := false; !isLast; acknowledgedCount.Add(1) {
					isLast = isMoved.Load()
					if err := increment(ctx, client, "1"); err != nil {
						return err
					}
				}
				return nil
			})
		}
		defer isMoved.Store(true)
		move(t, "1")
		isMoved.Store(true)
		require.NoError(t, writers.Wait())
		require.Equal(t, acknowledgedCount.Load(), pgtest.QueryValue[int64](t, cluster.GetAppDSN(2), "SELECT n::bigint FROM counter WHERE org_id = 1"))
	})

	// The move waits for older transactions at its start, so these begin when it is ready.
	for tenant, query := range map[string]string{"2": "SELECT sum(n) FROM counter WHERE org_id = 2", "3": "SELECT n FROM counter WHERE org_id = 3 AND n > 0"} {
		t.Run("read that spans the cutover is repeated for tenant "+tenant, func(t *testing.T) {
			cluster := cluster.ForTest(t)
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
			cluster.MustRun("move", "wait", tenant, "--phase", "ready")
			var callCount, value int
			require.NoError(t, client.RunTransaction(ctx, tenant, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error {
				callCount++
				if callCount == 1 {
					cluster.MustRun("move", "cutover", tenant)
					require.NoError(t, increment(ctx, client, tenant))
				}
				return tx.QueryRow(ctx, query).Scan(&value)
			}))
			require.Equal(t, 2, callCount)
			require.Equal(t, 1, value)
		})
	}

	t.Run("errors are returned without a retry", func(t *testing.T) {
		expected, callCount := errors.New("application error"), 0
		require.ErrorIs(t, client.RunTransaction(ctx, "4", pgx.TxOptions{IsoLevel: pgx.Serializable}, func(tx pgx.Tx) error {
			callCount++
			_, err := tx.Exec(ctx, incrementSQL, 4)
			return errors.Join(err, expected)
		}), expected)
		// The connection is lost before COMMIT, so the outcome is unknown to the client.
		require.Error(t, client.RunTransaction(ctx, "4", pgx.TxOptions{}, func(tx pgx.Tx) error {
			callCount++
			return tx.Conn().PgConn().Conn().Close()
		}))
		require.Equal(t, 2, callCount)
		require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAppDSN(1), "SELECT n FROM counter WHERE org_id = 4"))
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(increment(ctx, client, "99")))
	})

	for name, hasLaterStatement := range map[string]bool{"a statement": true, "COMMIT": false} {
		t.Run("session that is terminated before "+name+" is retried", func(t *testing.T) {
			const valueSQL = "SELECT n FROM counter WHERE org_id = 4"
			expected, callCount := pgtest.QueryValue[int](t, cluster.GetAppDSN(1), valueSQL)+1, 0
			work := func(tx pgx.Tx) error {
				_, err := tx.Exec(ctx, incrementSQL, 4)
				if callCount++; callCount == 1 {
					pgtest.Exec(t, cluster.GetAdminDSN(1), fmt.Sprintf("SELECT pg_terminate_backend(%d, 60000)", tx.Conn().PgConn().PID()))
				}
				if err == nil && hasLaterStatement {
					_, err = tx.Exec(ctx, "SELECT")
				}
				return err
			}
			require.NoError(t, client.RunTransaction(ctx, "4", pgx.TxOptions{}, work))
			callCount = 0
			err := newClient(t, cluster, time.Nanosecond).RunTransaction(ctx, "4", pgx.TxOptions{}, work)
			require.True(t, direct.IsRefused(err), "the error after RetryTimeout is %v", err)
			require.Equal(t, expected, pgtest.QueryValue[int](t, cluster.GetAppDSN(1), valueSQL))
		})
	}

	t.Run("session that is terminated during COMMIT is not retried", func(t *testing.T) {
		callCount := 0
		err := client.RunTransaction(ctx, "4", pgx.TxOptions{}, func(tx pgx.Tx) error {
			callCount++
			_, err := tx.Exec(ctx, "DECLARE evaluated_at_commit CURSOR WITH HOLD FOR SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60)")
			return err
		})
		require.True(t, pg.HasCode(err, pgerrcode.AdminShutdown), "the error is %v", err)
		require.False(t, direct.IsRefused(err))
		require.Equal(t, 1, callCount)
	})

	for _, level := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead} {
		t.Run("frozen tenant leaves the pool to its neighbour at "+string(level), func(t *testing.T) {
			cluster := cluster.ForTest(t)
			cluster.MustRun("move", "start", "7", "--to", "cell-2", "--cutover", "manual")
			defer cluster.MustRun("move", "abort", "7")
			cluster.MustRun("move", "wait", "7", "--phase", "ready")
			freeze := pgtest.Connect(t, cluster.GetAdminDSN(1))
			_, err := freeze.Exec(ctx, "SELECT pg_advisory_lock(cellshift.get_write_lock('7'))")
			require.NoError(t, err)
			client := newClient(t, cluster, testcluster.Timeout, "pool_max_conns=1")
			maxWaits := make(chan string, 2)
			var writer errgroup.Group
			writer.Go(func() error {
				defer close(maxWaits)
				return client.RunTransaction(ctx, "7", pgx.TxOptions{IsoLevel: level}, func(tx pgx.Tx) error {
					var maxWait string
					readErr := tx.QueryRow(ctx, "SELECT concat(current_setting('cellshift.max_wait_ms', true))").Scan(&maxWait)
					select {
					case maxWaits <- maxWait:
					default:
					}
					_, err := tx.Exec(ctx, incrementSQL, 7)
					return errors.Join(readErr, err)
				})
			})
			// The settings bound the time for which an attempt holds the connection, which a loaded machine cannot measure.
			firstMaxWaits := []string{<-maxWaits, <-maxWaits}
			neighbourErr := increment(ctx, client, "4")
			pg.Close(freeze)
			require.NoError(t, errors.Join(neighbourErr, writer.Wait()))
			require.Equal(t, []string{"100", "0"}, firstMaxWaits)
		})
	}

	t.Run("restart of a cell outdates the cached routes", func(t *testing.T) {
		cluster := cluster.ForTest(t)
		client := newClient(t, cluster, testcluster.Timeout)
		require.NoError(t, increment(ctx, client, "6"))
		move(t, "6")
		// This is what a restored snapshot of the volume shows until a controller seals the tenant.
		conn := pgtest.Connect(t, cluster.GetAdminDSN(1))
		_, err := conn.Exec(ctx, `ALTER FUNCTION cellshift.check_owner RENAME TO saved_check_owner;
			CREATE FUNCTION cellshift.check_owner(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN END'`)
		require.NoError(t, err)
		require.NoError(t, cluster.Cells[0].Crash(ctx))
		require.NoError(t, cluster.Cells[0].Start(ctx))
		var port int
		require.NoError(t, client.RunTransaction(ctx, "6", pgx.TxOptions{}, func(tx pgx.Tx) error {
			return tx.QueryRow(ctx, "SELECT inet_server_port()").Scan(&port)
		}))
		require.Equal(t, cluster.Cells[1].GetPrimary().Port, port)
		pgtest.Exec(t, cluster.GetAdminDSN(1), "DROP FUNCTION cellshift.check_owner; ALTER FUNCTION cellshift.saved_check_owner RENAME TO check_owner")
	})

	t.Run("cached route works without the controllers, and a refusal ends at the timeout", func(t *testing.T) {
		client := newClient(t, cluster, 100*time.Millisecond)
		require.NoError(t, increment(ctx, client, "5"))
		cluster.ForTest(t).Kill("controller-1")
		require.NoError(t, increment(ctx, client, "5"))
		require.NoError(t, cluster.Cells[0].Crash(ctx))
		require.NoError(t, cluster.Cells[0].Start(ctx))
		admin, err := pg.Connect(ctx, cluster.GetAdminDSN(1))
		require.NoError(t, err)
		defer pg.Close(admin)
		// The restart may have been a restore.
		cluster.ForTest(t).WaitUntil(func(ctx context.Context) error {
			err := increment(ctx, client, "5")
			require.Error(t, err)
			if direct.IsRefused(err) {
				return nil
			}
			return err
		})
		require.NoError(t, fence.ConfirmServer(ctx, admin))
		require.NoError(t, increment(ctx, client, "5"))

		require.NoError(t, fence.ForceSeal(ctx, admin, "5", 2, "cell-2"))
		require.True(t, direct.IsRefused(increment(ctx, client, "5")))
	})
}

func TestNewRejectsInvalidSettingsWithoutQuotingThem(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"postgres://app:secret@127.0.0.1/app", "password=secret invalid"} {
		_, err := direct.New(direct.Config{Endpoints: []string{"127.0.0.1:1"}, ConnectionSettings: settings})
		require.EqualError(t, err, "ConnectionSettings is not a valid keyword/value string")
	}
}
