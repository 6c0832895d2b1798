// Package drivers_test runs unmodified PostgreSQL drivers through a router while their
// tenant moves and moves back. No client retries, so any error fails its test.
// install.sh installs the drivers.
package drivers_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	schemaSQL = `
		CREATE TYPE mood AS ENUM ('calm', 'busy');
		CREATE TABLE orgs (id bigint PRIMARY KEY, event_count int NOT NULL DEFAULT 0, is_running bool NOT NULL DEFAULT true);
		CREATE TABLE events (id bigserial PRIMARY KEY, org_id bigint NOT NULL, mood mood NOT NULL);
		CREATE INDEX ON events (org_id)`
	tenancyFile = "root: {table: public.orgs, key: id}\ndefault_columns: [org_id]\n"
	jdbcArchive = "/usr/share/java/postgresql.jar"
	// iterationsPerPhase is enough for every driver to prepare its statements.
	iterationsPerPhase = 20
)

// client is the context of one driver's run. An iteration inserts an event and increments
// orgs.event_count. The run ends when orgs.is_running is false, or stopped is closed.
type client struct {
	ctx     context.Context
	tenant  domain.TenantKey
	dsn     domain.DSN
	stopped chan struct{}
}

type driver struct {
	name string
	// probe is a command that succeeds if the driver is installed.
	probe []string
	// run returns the number of completed iterations.
	run func(client) (int, error)
}

func listDrivers(binDirectory string) []driver {
	psql, pgbench := filepath.Join(binDirectory, "psql"), filepath.Join(binDirectory, "pgbench")
	drivers := []driver{
		{"pgx", nil, runPgx},
		{"psql", []string{psql, "--version"}, func(c client) (int, error) { return runPsql(c, psql) }},
		{"node-postgres", []string{"node", "-e", "require('pg')"}, newScriptRunner("node", "client.js")},
		{"psycopg", []string{"/usr/bin/python3", "-c", "import psycopg"}, newScriptRunner("/usr/bin/python3", "client.py")},
		{"JDBC", []string{"jar", "tf", jdbcArchive}, newScriptRunner("java", "-cp", jdbcArchive, "Client.java")},
		{"ActiveRecord", []string{"ruby", "-ractive_record", "-rpg", "-e", ""}, newScriptRunner("ruby", "client.rb")},
	}
	for _, mode := range []string{"simple", "extended", "prepared"} {
		drivers = append(drivers, driver{"pgbench-" + mode, []string{pgbench, "--version"}, func(c client) (int, error) { return runPgbench(c, pgbench, mode) }})
	}
	return drivers
}

func TestDriversAcrossCutovers(t *testing.T) {
	installation, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	drivers := listDrivers(installation.BinDirectory)
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	// This gives the enum different OIDs on the two cells.
	pgtest.Exec(t, cluster.GetAppDSN(2), "CREATE TYPE unused AS ENUM (); DROP TYPE unused")
	cluster.ExecOnCells(schemaSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), fmt.Sprintf("INSERT INTO orgs SELECT generate_series(1, %d)", len(drivers)))
	cluster.RegisterCells(tenancyFile)

	for index, tested := range drivers {
		t.Run(tested.name, func(t *testing.T) {
			requireInstalled(t, tested)
			tenant := domain.TenantKey(strconv.Itoa(index + 1))
			runAcrossCutovers(t, cluster.ForTest(t), tested, client{t.Context(), tenant, cluster.GetTenantDSN(1, tenant), make(chan struct{})})
		})
	}
}

func requireInstalled(t *testing.T, tested driver) {
	if tested.probe == nil {
		return
	}
	probe := exec.Command(tested.probe[0], tested.probe[1:]...)
	probe.Dir = "testdata"
	if output, err := probe.CombinedOutput(); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("%s is not installed: %v\n%s", tested.name, err, output)
	} else if err != nil {
		t.Skipf("%s is not installed; run test/drivers/install.sh", tested.name)
	}
}

func runAcrossCutovers(t *testing.T, cluster *testcluster.Cluster, tested driver, c client) {
	var iterationCount int
	result := make(chan error, 1)
	go func() {
		var err error
		iterationCount, err = tested.run(c)
		result <- err
	}()
	observer := pgtest.Connect(t, c.dsn)
	waitForIterations := func() {
		for first, current := -1, 0; first < 0 || current < first+iterationsPerPhase; {
			require.NoError(t, observer.QueryRow(c.ctx, "SELECT event_count FROM orgs WHERE id = $1", c.tenant).Scan(&current))
			if first < 0 {
				first = current
			}
			select {
			case err := <-result:
				t.Fatalf("the client ended early: %v", err)
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	waitForIterations()
	cluster.MustRun("move", "start", string(c.tenant), "--to", "cell-2", "--wait")
	require.Equal(t, "cell-2", cluster.GetRoute(c.tenant).GetCell())
	waitForIterations()
	cluster.MustRun("move", "revert", string(c.tenant))
	require.Equal(t, "cell-1", cluster.GetRoute(c.tenant).GetCell())
	waitForIterations()

	pgtest.Exec(t, c.dsn, "UPDATE orgs SET is_running = false WHERE id = "+string(c.tenant))
	close(c.stopped)
	require.NoError(t, <-result)
	require.Equal(t, []int{iterationCount, iterationCount}, pgtest.QueryValue[[]int](t, cluster.GetAppDSN(1),
		"SELECT ARRAY[event_count, (SELECT count(*) FROM events WHERE org_id = orgs.id)] FROM orgs WHERE id = $1", c.tenant))
}

// newCommand passes the connection's parameters in the environment.
func (c client) newCommand(database string, arguments ...string) (*exec.Cmd, error) {
	config, err := pgconn.ParseConfig(string(c.dsn))
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(c.ctx, arguments[0], arguments[1:]...)
	command.Dir = "testdata"
	command.Env = append(os.Environ(), "PGHOST="+config.Host, fmt.Sprint("PGPORT=", config.Port), "PGUSER="+config.User,
		"PGPASSWORD="+config.Password, "PGDATABASE="+database, "TENANT="+string(c.tenant))
	return command, nil
}

var iterationsPattern = regexp.MustCompile(`(?:iterations|transactions actually processed): (\d+)`)

// runCommand sends stopSignal, if that is not nil, when the client is stopped.
func (c client) runCommand(command *exec.Cmd, stopSignal os.Signal) (int, error) {
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		return 0, err
	}
	if stopSignal != nil {
		go func() {
			<-c.stopped
			_ = command.Process.Signal(stopSignal) // Wait reports a process that has already failed.
		}()
	}
	if err := command.Wait(); err != nil {
		return 0, fmt.Errorf("%w\n%s", err, &output)
	}
	match := iterationsPattern.FindStringSubmatch(output.String())
	if match == nil {
		return 0, fmt.Errorf("no iteration count in output:\n%s", &output)
	}
	return strconv.Atoi(match[1])
}

func newScriptRunner(arguments ...string) func(client) (int, error) {
	return func(c client) (int, error) {
		command, err := c.newCommand("app", arguments...)
		if err != nil {
			return 0, err
		}
		return c.runCommand(command, nil)
	}
}

func runPgbench(c client, program, mode string) (int, error) {
	command, err := c.newCommand("app@"+string(c.tenant), program, "--no-vacuum", "--client=3", "--time=600", "--rate=1000",
		"--protocol="+mode, "--define=tenant="+string(c.tenant), "--file=pgbench.sql")
	if err != nil {
		return 0, err
	}
	// SIGALRM is how pgbench ends its --time. A failed transaction would leave an event that it does not count.
	return c.runCommand(command, syscall.SIGALRM)
}

func runPsql(c client, program string) (int, error) {
	command, err := c.newCommand("app@"+string(c.tenant), program, "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1")
	if err != nil {
		return 0, err
	}
	input, script := io.Pipe()
	defer func() { _ = input.Close() }()
	command.Stdin = input
	go func() {
		defer func() { _ = script.Close() }()
		for count := 1; ; count++ {
			fmt.Fprintf(script, "COPY events (org_id, mood) FROM STDIN;\n%[1]s\tcalm\n\\.\n"+
				"BEGIN; UPDATE orgs SET event_count = event_count + 1 WHERE id = %[1]s; COMMIT;\n", c.tenant)
			select {
			case <-c.stopped:
				fmt.Fprintf(script, "\\d events\n\\echo iterations: %d\n", count)
				return
			case <-c.ctx.Done():
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	return c.runCommand(command, nil)
}

func runPgx(c client) (count int, err error) {
	conn, err := pgx.Connect(c.ctx, string(c.dsn))
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close(c.ctx) }()
	for isRunning := true; isRunning; {
		if _, err := conn.Exec(c.ctx, "INSERT INTO events (org_id, mood) VALUES ($1, $2)", c.tenant, "calm"); err != nil {
			return 0, err
		}
		expected := count + 1
		var batch pgx.Batch
		batch.Queue("UPDATE orgs SET event_count = event_count + 1 WHERE id = $1", c.tenant)
		batch.Queue("SELECT event_count, is_running FROM orgs WHERE id = $1", c.tenant).QueryRow(func(row pgx.Row) error { return row.Scan(&count, &isRunning) })
		if err := pgx.BeginFunc(c.ctx, conn, func(tx pgx.Tx) error { return tx.SendBatch(c.ctx, &batch).Close() }); err != nil {
			return 0, err
		}
		if count != expected {
			return 0, fmt.Errorf("event_count is %d, expected %d", count, expected)
		}
	}
	return count, nil
}
