package roles_test

import (
	"net/url"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/direct"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestSessionsNeedATenant(t *testing.T) {
	// With one backend, every client gets the one that the previous client has used.
	cluster := startGuardedCluster(t, testcluster.WithArguments(local.RoleRouter, "--pool-size", "1", "--tenant-pool-size", "1"))
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")

	for name, dsn := range map[string]domain.DSN{"direct": cluster.GetAppDSN(1), "routed": getCellDSN(cluster)} {
		t.Run(name+" session without a tenant", func(t *testing.T) {
			conn, neighbour := pgtest.Connect(t, dsn), pgtest.Connect(t, cluster.GetTenantDSN(1, "2"))
			for _, sql := range []string{
				countSQL, "TABLE item_view", "UPDATE item SET n = 1 WHERE false", "DELETE FROM item WHERE false", "SELECT FROM item FOR UPDATE SKIP LOCKED",
				"COPY item TO STDOUT", "CALL count_after_commit()", "DO $$ BEGIN ROLLBACK; PERFORM FROM item; END $$", "SELECT 1; COMMIT; TABLE item",
			} {
				requireRefused(t, conn, sql)
				require.Equal(t, "app", pgtest.QueryValue[string](t, cluster.GetTenantDSN(1, "2"), "SELECT max(current_user::text) FROM item"), sql)
				execSQL(t, neighbour, "TABLE item")
			}
			// A router refuses these strings with another code unless it may edit them.
			for _, allowsEdits := range []string{"on", "off"} {
				for _, sql := range []string{"RESET ROLE; TABLE item", "DO 'BEGIN RESET ROLE; END'; TABLE item", "COMMIT; TABLE item"} {
					execSQL(t, conn, "SET cellshift.edit_query_strings = "+allowsEdits, "BEGIN", "SELECT 1")
					if allowsEdits == "off" && name == "routed" {
						_, err := conn.Exec(t.Context(), sql)
						require.ErrorContains(t, err, "SQLSTATE 0A000", sql)
					} else {
						requireRefused(t, conn, sql)
					}
					execSQL(t, conn, "ROLLBACK")
				}
			}
			for _, statements := range [][]string{
				{"DISCARD ALL"}, {"RESET ALL"}, {"SET ROLE app", "RESET ROLE"}, {"BEGIN", "SELECT cellshift.check_owner('2')", "TABLE item", "COMMIT"},
				{"BEGIN", "SAVEPOINT s", "SELECT cellshift.check_owner('2')", "ROLLBACK TO s"},
			} {
				execSQL(t, conn, statements...)
				requireRefused(t, conn, countSQL)
				execSQL(t, conn, "ROLLBACK")
			}
			execSQL(t, conn, "INSERT INTO queue DEFAULT VALUES", "INSERT INTO account DEFAULT VALUES", "TABLE account_view", "DELETE FROM account", "DO 'BEGIN COMMIT; PERFORM FROM queue; END'",
				"SELECT cellshift.check_owner(nextval('org_id_seq')::text); INSERT INTO org VALUES (currval('org_id_seq')) RETURNING id")
			_, err := conn.Exec(t.Context(), "SELECT cellshift.check_owner('1'); "+countSQL)
			require.ErrorContains(t, err, "does not own tenant 1")
			require.Equal(t, 2, pgtest.QueryValue[int](t, addOptions(dsn, "-c role=none"), countSQL))
		})
	}

	t.Run("routed session that changes its tenant", func(t *testing.T) {
		conn := pgtest.Connect(t, addOptions(getCellDSN(cluster), "-c cellshift.session_tenant=on"))
		for _, state := range []string{"SELECT", "SELECT pg_advisory_lock(1)"} {
			execSQL(t, conn, state, "DO 'BEGIN COMMIT; END'", "BEGIN", "SET LOCAL cellshift.tenant = 2", "LOCK item", "TABLE item", "RESET ROLE", "TABLE item", "COMMIT")
			requireRefused(t, conn, countSQL)
			execSQL(t, conn, "SET cellshift.tenant = 2", "TABLE item", "RESET ROLE", "CALL count_after_commit()", "RESET cellshift.tenant")
			requireRefused(t, conn, countSQL)
		}
		execSQL(t, conn, "DISCARD ALL")
		execSQL(t, pgtest.Connect(t, cluster.GetTenantDSN(1, "1")), "DISCARD ALL", countSQL)
	})

	t.Run("package direct", func(t *testing.T) {
		address, err := url.Parse(string(cluster.GetAppDSN(1)))
		require.NoError(t, err)
		password, _ := address.User.Password()
		for _, level := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead} {
			client, err := direct.New(direct.Config{Endpoints: cluster.GetClientConfig().Endpoints, Token: cluster.Token, ConnectionSettings: "user=app sslmode=disable password=" + password})
			require.NoError(t, err)
			t.Cleanup(client.Close)
			for range 2 {
				require.NoError(t, client.RunTransaction(t.Context(), "1", pgx.TxOptions{IsoLevel: level}, func(tx pgx.Tx) error {
					_, err := tx.Exec(t.Context(), "LOCK item; UPDATE item SET n = n + 1 WHERE org_id = 1")
					return err
				}))
			}
		}
		require.Equal(t, 8, pgtest.QueryValue[int](t, cluster.GetTenantDSN(1, "1"), "SELECT sum(n) FROM item WHERE org_id = 1"))
	})

	t.Run("migration", func(t *testing.T) {
		installation, err := pginstall.FindInstallation("")
		require.NoError(t, err)
		command := cluster.NewCommand(t.Context(), "migrate", "--", "sh", "-c", filepath.Join(installation.BinDirectory, "psql")+` -X "$DATABASE_URL" -c "$0"`,
			"CREATE TABLE label (id int PRIMARY KEY, org_id int); INSERT INTO label SELECT id, id FROM org; CREATE TABLE setting (name text PRIMARY KEY)")
		command.Env = append(command.Env, "DATABASE_URL="+string(cluster.GetAppDSN(1)))
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		require.Equal(t, "app", pgtest.QueryValue[string](t, cluster.GetTenantDSN(1, "1"), "SELECT relowner::regrole::text FROM pg_class, label WHERE relname = 'label' AND org_id = 1"))
		requireRefused(t, pgtest.Connect(t, cluster.GetAppDSN(1)), "TABLE label")
		requireRefused(t, pgtest.Connect(t, cluster.GetAppDSN(1)), "TABLE setting")
		applyTenancy(cluster, guardedFile+"---\ntables: {setting: local}")
		pgtest.Exec(t, cluster.GetAppDSN(1), "TABLE setting")
	})
}
