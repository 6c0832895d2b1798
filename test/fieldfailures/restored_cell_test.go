package fieldfailures

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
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
	f.waitForCondition(cellNumber, "SELECT directory_time IS NOT NULL AND cellshift.is_server_recorded() FROM cellshift.confirmed_server")
}

func TestRestoredCellServesNobodyUntilAControllerHasSealedIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithSetting("restore_command", "false"))
	f.waitForConfirmation(source)
	restore, restoreTarget := f.copyDisk(source), f.copyDisk(target)
	f.startReadyMove()
	f.finishMove()
	f.Kill("controller-1")
	requireClosedCell := func(cause string) {
		conn := pgtest.Connect(t, f.GetAppDSN(source))
		for _, sql := range []string{incrementSQL, "INSERT INTO notes VALUES (900, 1)", "SELECT cellshift.check_owner('1')", "SELECT cellshift.is_owned('1')", "SELECT cellshift.admit_tenant('1', 0, 1)"} {
			_, err := conn.Exec(t.Context(), sql)
			requireRefusal(t, err)
			require.ErrorContains(t, err, cause, sql)
		}
	}
	restore()
	requireClosedCell("its data directory has changed")
	restore("recovery.signal")
	f.waitForCondition(source, "SELECT NOT pg_is_in_recovery()")
	requireClosedCell("its timeline has changed")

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
	f.Kill("controller-1")
	group := f.Cells[source-1]
	require.NoError(t, group.Crash(t.Context()))
	require.NoError(t, group.Start(t.Context()))
	// The standby must replay a commit of its lifetime.
	f.execSQL(source, "SET synchronous_commit = remote_apply; SELECT cellshift.check_owner('1');"+incrementSQL)
	_, err := group.Promote(t.Context())
	require.NoError(t, err)
	f.execSQL(source, "SET synchronous_commit = local; SELECT cellshift.check_owner('1');"+incrementSQL)
	f.requireRows(source, firstCounter, "(2)")
}
