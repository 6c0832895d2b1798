package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
)

// saveTargetEntry returns a function that gives the target its current entry again, as the promotion of a server that has it would.
func (f *consumerFixture) saveTargetEntry() (restore func()) {
	var entry string
	require.NoError(f.t, f.target.QueryRow(f.t.Context(), checkpoint.GetTargetEntrySQL(f.lease.Tenant)).Scan(&entry))
	return func() {
		_, err := f.target.Exec(f.t.Context(), "DELETE FROM cellshift.target_ledger")
		require.NoError(f.t, err)
		_, err = f.target.Exec(f.t.Context(), "INSERT INTO cellshift.target_ledger SELECT ($1::text::cellshift.target_ledger).*", entry)
		require.NoError(f.t, err)
	}
}

func TestCheckpointRefusesATargetFromADivergedHistory(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	promoteFirstStandby := f.saveTargetEntry()
	// The deferred key gives both rounds the same LSN.
	f.writeItem(1)
	batch, _ := f.takeBatch(false)
	deferred := batch.Changes
	unreleased := batch.PrepareSettlement(deferred)
	require.NoError(t, f.recordRound(unreleased))
	promoteSecondStandby := f.saveTargetEntry()

	promoteFirstStandby()
	require.NoError(t, f.startGeneration(), "the lost round was not released")
	f.writeItem(2)
	batch, _ = f.takeBatch(false)
	released := batch.PrepareSettlement(deferred)
	require.Equal(t, unreleased.Round.End.LSN, released.Round.End.LSN)
	require.NoError(t, f.recordRound(released))
	require.NoError(t, released.Commit(t.Context()))

	promoteSecondStandby()
	require.ErrorIs(t, f.startGeneration(), checkpoint.ErrViolated)
}

func TestRoundKeepsALaterMarkerOnTheTarget(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	batch, _ := f.takeBatch(false)
	later := f.reader.RequestMarker()
	require.NoError(t, checkpoint.RecordMarker(t.Context(), f.target, f.lease, later))
	require.NoError(t, checkpoint.RecordMarker(t.Context(), f.target, f.lease, batch.GetMarker()))
	require.NoError(t, f.recordRound(batch.PrepareSettlement(nil)))
	var recorded checkpoint.Marker
	require.NoError(t, f.target.QueryRow(t.Context(), "SELECT reader_id, marker_number FROM cellshift.target_ledger").Scan(&recorded.ReaderID, &recorded.Number))
	require.Equal(t, later, recorded)
}
