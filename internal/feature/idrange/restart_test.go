package idrange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func restartServer(t *testing.T, server *pgtest.Server) {
	require.NoError(t, server.GetPrimary().Stop(t.Context()))
	require.NoError(t, server.GetPrimary().Start(t.Context()))
}

// A restore of a cell's files looks like a restart.
func TestFirstRestartAfterRecoveryReplacesShares(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{})
	for _, hasBackup := range []bool{false, true} {
		f := newFleet(t, "")
		f.addDatabase("a", server.NewDatabase(t), wideDDL)
		f.assignIDRanges("a")
		oldOptions := f.readOptions("a", "items_id_seq")
		if hasBackup {
			require.NoError(t, RecordIDRanges(t.Context(), f.store, "a", f.cells["a"], f.loadSchema("a")))
		} else {
			f.store.Value = nil
		}
		f.assignIDRanges("a")
		require.Equal(t, oldOptions, f.readOptions("a", "items_id_seq"))
		restartServer(t, server)
		f.assignIDRanges("a")
		require.NotEqual(t, oldOptions, f.readOptions("a", "items_id_seq"), "hasBackup %t", hasBackup)
	}
}

func TestRestoredCellDoesNotGetItsLatestGrantAgain(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{})
	f := newFleet(t, wideDDL, "b")
	f.addDatabase("a", server.NewDatabase(t), wideDDL)
	f.assignIDRanges("a", "b")
	oldOptions := f.readOptions("a", "items_id_seq")
	f.execSQL("a", `CREATE TABLE cellshift.saved_share AS TABLE cellshift.sequence_share; CREATE TABLE cellshift.saved_limit AS TABLE cellshift.sequence_limit`)
	f.consumeShare("a", "items_id_seq")
	lostID := f.insertRow("a", "items")

	f.execSQL("a", `TRUNCATE items, cellshift.sequence_share, cellshift.sequence_limit; ALTER SEQUENCE items_id_seq RESTART `+oldOptions+`;
		INSERT INTO cellshift.sequence_share TABLE cellshift.saved_share; INSERT INTO cellshift.sequence_limit TABLE cellshift.saved_limit`)
	restartServer(t, server)
	f.consumeShare("a", "items_id_seq")
	require.Greater(t, f.insertRow("a", "items"), lostID)
}
