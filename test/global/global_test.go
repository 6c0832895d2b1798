// Package global_test runs global tables on a cluster.
package global_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	schemaSQL = `CREATE TABLE orgs (id int PRIMARY KEY);
		CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, version bigint NOT NULL DEFAULT 0);
		CREATE TABLE credentials (user_id int PRIMARY KEY REFERENCES users ON DELETE CASCADE, hash text);
		CREATE TABLE members (id bigserial PRIMARY KEY, org int NOT NULL REFERENCES orgs, user_id int NOT NULL REFERENCES users ON DELETE CASCADE);
		CREATE TABLE tasks (id bigserial PRIMARY KEY, member_id bigint NOT NULL REFERENCES members ON DELETE CASCADE);
		CREATE INDEX ON members (org); CREATE INDEX ON members (user_id); CREATE INDEX ON tasks (member_id)`
	// User 1 belongs to both tenants.
	seedSQL = `INSERT INTO orgs VALUES (1), (2); INSERT INTO users VALUES (1, 'ann'), (2, 'bob'), (3, 'cy'); INSERT INTO credentials VALUES (1, 'first');
		INSERT INTO members (org, user_id) VALUES (1, 1), (2, 1), (1, 2), (1, 3); INSERT INTO tasks (member_id) SELECT id FROM members`
	baseFile   = "root: {table: orgs, key: id}\ndefault_columns: [org]\nglobal_home: cell-1\ntables:\n  tasks: {parent: {column: member_id, table: members}}\n"
	globalFile = baseFile + "  users: global\n  credentials: global\n"
)

func startCluster(t *testing.T, options ...testcluster.Option) *testcluster.Cluster {
	c := testcluster.Start(t, append([]testcluster.Option{testcluster.WithSingleNodes()}, options...)...)
	c.ExecOnCells(schemaSQL)
	pgtest.Exec(t, c.GetAppDSN(1), seedSQL)
	return c
}

func waitForGlobalTables(c *testcluster.Cluster, cellNumber int) {
	c.WaitUntil(func(ctx context.Context) error {
		conn, err := pgx.Connect(ctx, string(c.GetAppDSN(cellNumber)))
		if err == nil {
			defer pg.Close(conn)
			_, err = conn.Exec(ctx, "SELECT cellshift.wait_for_global_tables()")
		}
		return err
	})
}

// queryCounts returns the two columns of sql as a map, without the seeded users.
func queryCounts(t *testing.T, dsn domain.DSN, sql string) map[history.GlobalKey]int64 {
	return pgtest.QueryValue[map[history.GlobalKey]int64](t, dsn, "SELECT json_object_agg(key, count) FROM ("+sql+") r(key, count) WHERE key >= $1", firstKey)
}

func requireValidForeignKeys(t *testing.T, dsn domain.DSN) {
	t.Helper()
	require.Zero(t, pgtest.QueryValue[int](t, dsn, `SELECT (SELECT count(*) FROM members WHERE user_id NOT IN (SELECT id FROM users))
		+ (SELECT count(*) FROM credentials WHERE user_id NOT IN (SELECT id FROM users)) + (SELECT count(*) FROM tasks WHERE member_id NOT IN (SELECT id FROM members))`))
}

func migrateCells(t *testing.T, c *testcluster.Cluster, sql string) {
	installation, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	command := c.NewCommand(t.Context(), "migrate", "--", "sh", "-c", `"$0" -X "$DATABASE_URL" -c "$1"`, filepath.Join(installation.BinDirectory, "psql"), sql)
	command.Env = append(command.Env, "DATABASE_URL="+string(c.GetAppDSN(1)))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func waitForMetric(c *testcluster.Cluster, pattern string) {
	c.WaitUntil(func(context.Context) error {
		response, err := http.Get(c.GetNode("controller-1").GetTelemetryURL() + "/metrics")
		if err != nil {
			return err
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close() // It has been read.
		if err == nil && !regexp.MustCompile(pattern).Match(body) {
			return fmt.Errorf("no metric matches %s", pattern)
		}
		return err
	})
}

func TestPromisesHoldAcrossMovesAndFailovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithCells(3), testcluster.WithStandby(true), func(options *local.Options) { options.Movers = 2 })
	addCell := func(number int) testcluster.Result {
		return c.Run("cell", "add", string(c.GetCellName(number)), "--dsn", string(c.GetAdminDSN(number)))
	}
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("shared.yaml", baseFile+"  users: shared\n  credentials: {parent: {column: user_id, table: users}}\n"))
	require.Zero(t, addCell(1).ExitCode+addCell(2).ExitCode)

	t.Log("the remedy for the contended user makes the tables global on the running fleet")
	file := baseFile
	for _, match := range regexp.MustCompile("`(public.\\w+: global)`").FindAllStringSubmatch(c.Run("move", "start", "1", "--to", "cell-2", "--wait").Stderr, 2) {
		file += "  " + match[1] + "\n"
	}
	pgtest.Exec(t, c.GetAppDSN(2), "INSERT INTO users VALUES (2, 'outdated'), (50, 'resident')")
	require.Contains(t, c.Run("tenancy", "apply", c.WriteTenancyFile("global.yaml", file)).Stderr, "(2) on cell-2 and (2) on cell-1")
	c.MustRun("tenancy", "apply", "--prefer-home", c.WriteTenancyFile("global.yaml", file))
	waitForGlobalTables(c, 2)
	require.Equal(t, "ann bob cy resident", pgtest.QueryValue[string](t, c.GetAppDSN(1), "SELECT string_agg(email, ' ' ORDER BY id) FROM users"))

	traffic := startTraffic(t, c)
	for _, step := range []func(){
		func() { c.MustRun("move", "start", "1", "--to", "cell-2", "--wait") },
		func() { c.Suspend("mover-1") },
		func() { c.Resume("mover-1"); c.Restart("mover-2") },
		func() { c.FailOver(1) },
		func() { c.MustRun("move", "revert", "1") },
		func() { require.Zero(t, addCell(3).ExitCode) },
		func() {
			migrateCells(t, c, "ALTER TABLE credentials ADD salt text; UPDATE credentials SET salt = gen_random_uuid()")
		},
		func() { c.MustRun("move", "start", "1", "--to", "cell-2", "--wait") },
		func() { c.FailOver(2) },
		func() { c.MustRun("move", "start", "1", "--to", "cell-3", "--wait") },
		func() { c.MustRun("move", "purge", "1") },
	} {
		step()
		traffic.waitForReferences()
	}
	traffic.stopAndCheck(t, 3)
	require.Equal(t, "first", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), "SELECT hash FROM credentials"))
	require.Regexp(t, `(?s)home, log [\d,]+ .* lag \d+\.\ds`, c.MustRun("cell", "list"))

	for number := 2; number <= 3; number++ {
		const saltSQL = "SELECT salt FROM credentials"
		require.Equal(t, pgtest.QueryValue[string](t, c.GetAppDSN(1), saltSQL), pgtest.QueryValue[string](t, c.GetAppDSN(number), saltSQL))
	}

	t.Log("the lag rises without a mover")
	c.Kill("mover-1")
	c.Kill("mover-2")
	waitForMetric(c, `cell_global_log_entries\{cell="cell-1"\} [1-9]`)
	waitForMetric(c, `cell_global_lag_seconds\{cell="cell-3"\} [1-9]`)

	require.Contains(t, c.Run("cell", "remove", "cell-1", "--delete-routes").Stderr, "is the home of the global tables")
	c.MustRun("cell", "remove", "cell-2")
	pgtest.Exec(t, c.GetAppDSN(2), "INSERT INTO users VALUES (60)")
}

func TestCutoverWaitsForTheTargetsReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10s"))
	c.RegisterCells(globalFile)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)

	c.ArmFailpoint("mover-1", "cutover/before-freeze", "stop")
	cutover := c.NewCommand(t.Context(), "move", "cutover", "1")
	require.NoError(t, cutover.Start())
	c.WaitForFailpoint("cutover/before-freeze")
	c.WaitForSuspension("mover-1")
	blocker := pgtest.Connect(t, c.GetAppDSN(2))
	_, err := blocker.Exec(t.Context(), "BEGIN; SELECT FROM credentials FOR SHARE")
	require.NoError(t, err)
	pgtest.Exec(t, c.GetAppDSN(1), "UPDATE credentials SET hash = 'second'")
	c.Resume("mover-1")
	move := c.WaitForMove("1", func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED || strings.Contains(move.GetWaitingFor(), "to catch up with the home")
	})
	require.Equal(t, "cell-1", c.GetRoute("1").GetCell(), move)
	require.NotEmpty(t, move.GetAttempts())
	pg.Close(blocker)
	require.NoError(t, cutover.Wait())
	require.Equal(t, "second", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), "SELECT hash FROM credentials"))

	t.Log("a deletion cascades through two levels of the old copy, on the home and then on the replica")
	for index, command := range []string{"revert", "purge"} {
		pgtest.Exec(t, c.GetAppDSN(1), fmt.Sprint("DELETE FROM users WHERE id = ", 2+index))
		waitForGlobalTables(c, 2)
		requireValidForeignKeys(t, c.GetAppDSN(1))
		requireValidForeignKeys(t, c.GetAppDSN(2))
		c.MustRun("move", command, "1")
	}
	require.Equal(t, 2, pgtest.QueryValue[int](t, c.GetAppDSN(1), "SELECT count(*) FROM tasks"))
}

func TestTableBecomesGlobalDuringAPausedMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	pgtest.Exec(t, c.GetAppDSN(1), "DELETE FROM members WHERE org = 2")
	c.RegisterCells(baseFile + "  users: shared\n  credentials: shared\n")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	c.MustRun("move", "pause", "1")
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool { return move.GetProgress().GetIsPaused() })

	t.Log("the outdated copies on the target neither conflict nor return to the home")
	pgtest.Exec(t, c.GetAppDSN(1), "UPDATE users SET version = 1; INSERT INTO members (org, user_id) VALUES (2, 1); DELETE FROM credentials")
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("global.yaml", globalFile))
	c.MustRun("move", "resume", "1")
	c.MustRun("move", "cutover", "1")
	c.MustRun("move", "purge", "1")
	for number, memberCount := range map[int]int{1: 1, 2: 3} {
		require.Equal(t, "(1,ann,1) (2,bob,1) (3,cy,1)", pgtest.QueryValue[string](t, c.GetAppDSN(number), "SELECT string_agg(users::text, ' ' ORDER BY id) FROM users"))
		require.Zero(t, pgtest.QueryValue[int](t, c.GetAppDSN(number), "SELECT count(*) FROM credentials"))
		require.Equal(t, memberCount, pgtest.QueryValue[int](t, c.GetAppDSN(number), "SELECT count(*) FROM members"))
		requireValidForeignKeys(t, c.GetAppDSN(number))
	}
}
