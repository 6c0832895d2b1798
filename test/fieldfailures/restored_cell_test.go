package fieldfailures

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

const neighbourCheckSQL = "SELECT cellshift.check_owner('2')"

// copyDisk copies the data directory of a cell's primary. restore replaces the directory by the copy, with emptyFiles added.
func (f *fixture) copyDisk(cellNumber int) (restore func(emptyFiles ...string)) {
	group := f.Cells[cellNumber-1]
	name := group.GetPrimary().Name
	dataDirectory, backupDirectory := group.GetPrimary().GetDataDirectory(), filepath.Join(f.Directory, "disk-copy-"+name)
	copyDirectory := func(from, to string) {
		output, err := exec.Command("cp", "-a", from, to).CombinedOutput()
		require.NoError(f.t, err, "%s", output)
	}
	f.Suspend(name)
	f.WaitForSuspension(name)
	copyDirectory(dataDirectory, backupDirectory)
	f.Resume(name)
	return func(emptyFiles ...string) {
		require.NoError(f.t, group.Crash(f.t.Context()))
		require.NoError(f.t, os.RemoveAll(dataDirectory))
		copyDirectory(backupDirectory, dataDirectory)
		for _, file := range emptyFiles {
			require.NoError(f.t, os.WriteFile(filepath.Join(dataDirectory, file), nil, 0o600))
		}
		require.NoError(f.t, group.Start(f.t.Context()))
	}
}

func (f *fixture) waitForConfirmation(cellNumber int) {
	f.waitForCondition(cellNumber, "SELECT cellshift.is_server_recorded()")
}

func TestRestoredCellServesNobodyUntilAControllerHasSealedIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithSetting("restore_command", "false"))
	f.waitForConfirmation(source)
	restore, restoreTarget := f.copyDisk(source), f.copyDisk(target)
	f.startReadyMove()
	f.finishMove()
	f.Kill("controller-1")
	requireClosedCell := func() {
		conn := pgtest.Connect(t, f.GetAppDSN(source))
		f.execInSession(conn, "SET cellshift.max_wait_ms = 100")
		for _, sql := range []string{incrementSQL, "INSERT INTO notes VALUES (900, 1)", "SELECT cellshift.check_owner('1')", "SELECT cellshift.is_owned('1')", "SELECT cellshift.admit_tenant('1', 0, 1)"} {
			_, err := conn.Exec(t.Context(), sql)
			requireRefusal(t, err)
			require.ErrorContains(t, err, "no Cellshift controller has confirmed its tenants", sql)
		}
	}
	restore()
	requireClosedCell()
	restore("recovery.signal")
	f.waitForCondition(source, "SELECT NOT pg_is_in_recovery()")
	requireClosedCell()

	refused := pgtest.Connect(t, f.GetAppDSN(source))
	_, err := refused.Exec(t.Context(), neighbourCheckSQL)
	requireRefusal(t, err)
	f.Restart("controller-1")
	f.waitForConfirmation(source)
	f.execInSession(refused, neighbourCheckSQL+"; UPDATE projects SET counter = 1 WHERE organization_id = 2")
	_, err = refused.Exec(t.Context(), incrementSQL)
	require.ErrorContains(t, err, "does not own tenant 1")

	restoreTarget()
	f.WaitUntil(func(context.Context) error {
		if cells := f.MustRun("cell", "list"); !strings.Contains(cells, "the cell has lost a committed move") {
			return fmt.Errorf("no loss is reported:\n%s", cells)
		}
		return nil
	})
}

func TestRestartAndFailoverNeedNoController(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithStandby(true))
	f.waitForConfirmation(source)
	// The first request after a crash can lose its pooled connection, so the write is idempotent.
	setCounter := func(commitLevel string, value int) {
		f.WaitUntil(func(ctx context.Context) error {
			conn, err := pgx.Connect(ctx, string(f.GetTenantDSN(1, f.tenant)))
			if err != nil {
				return err
			}
			defer pg.Close(conn)
			_, err = conn.Exec(ctx, fmt.Sprintf("SET LOCAL synchronous_commit = %s; UPDATE projects SET counter = %d WHERE id = 1", commitLevel, value))
			return err
		})
	}
	setCounter("on", 0)
	f.Kill("controller-1")
	group := f.Cells[source-1]
	require.NoError(t, group.Crash(t.Context()))
	require.NoError(t, group.Start(t.Context()))
	setCounter("remote_apply", 1)
	f.requireRefusedSQL(source, "SET LOCAL cellshift.max_wait_ms = 0;"+incrementSQL)
	_, err := group.Promote(t.Context())
	require.NoError(t, err)
	f.requireRows(source, firstCounter, "(1)")
	setCounter("local", 2)
	f.requireRefusedSQL(source, "SELECT cellshift.check_owner('1', 0)")
	f.requireRows(source, firstCounter, "(2)")
}

func TestWriteThatWaitsForAConfirmationMeetsItsSeal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.waitForConfirmation(source)
	restore := f.copyDisk(source)
	f.startReadyMove()
	f.finishMove()
	f.Kill("controller-1")
	restore()
	writer, result := pgtest.Connect(t, f.GetAppDSN(source)), make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), incrementSQL)
		result <- err
	}()
	f.waitForCondition(source, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
	admin := pgtest.Connect(t, f.GetAdminDSN(source))
	f.execInSession(admin, "SELECT cellshift.force_seal('1', 2, 'cell-2')")
	f.execInSession(admin, "SELECT cellshift.confirm_server()")
	requireRefusal(t, <-result)
	f.execInSession(writer, "UPDATE projects SET counter = 1 WHERE organization_id = 2")
}
