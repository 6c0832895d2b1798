package checkpoint

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	incarnation = "first"
	readerID    = "reader"
)

type fixture struct {
	source, target *movertest.Cell
}

func newFixture(t *testing.T) fixture {
	t.Helper()
	return fixture{source: movertest.NewSource(t, ""), target: movertest.NewTarget(t, "")}
}

func (f fixture) openCheckpoint(t *testing.T, incarnation string) Opened {
	t.Helper()
	opened, err := Open(t.Context(), f.source.Conn, f.target.Conn, movertest.Lease, incarnation, func() error { return nil })
	require.NoError(t, err)
	return opened
}

// getNextRound commits the marker of the round that follows start, as the log reader does.
func (f fixture) getNextRound(t *testing.T, start Position) Round {
	t.Helper()
	end := Position{ID: start.ID, RoundNumber: start.RoundNumber + 1, LSN: start.LSN + 100}
	_, err := f.source.Conn.Exec(t.Context(), "INSERT INTO cellshift.log_marker VALUES ($1, $2)", readerID, end.RoundNumber)
	require.NoError(t, err)
	return Round{Start: start, End: end, Marker: Marker{ReaderID: readerID, Number: end.RoundNumber}}
}

func (f fixture) runRound(t *testing.T, start Position) Position {
	t.Helper()
	round := f.getNextRound(t, start)
	require.NoError(t, RecordApplied(t.Context(), f.target.Conn, movertest.Lease, round))
	require.NoError(t, RecordDrained(t.Context(), f.source.Conn, movertest.Lease, round))
	return round.End
}

func TestOpenResumesOnlyALedgerOnWhichBothCellsAgree(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, testCase := range []struct{ name, sourceSQL, targetSQL, incarnation, expectedViolation string }{
		{name: "no fault", incarnation: incarnation},
		{"source has lost only the record of a release", "UPDATE cellshift.source_ledger SET round_number = 1, applied_lsn = '0/64'", "", incarnation, ""},
		{"target has lost a round", "", "UPDATE cellshift.target_ledger SET round_number = 1", incarnation, "the source has released round 2"},
		{"source has lost a marker", "DELETE FROM cellshift.log_marker WHERE marker_number = 2", "", incarnation, "whose marker the source has lost"},
		{"source has another ledger", "UPDATE cellshift.source_ledger SET ledger_id = 'other'", "", incarnation, "the source has ledger 'other'"},
		{"spool has lost a change", "SELECT cellshift.spool_changes('1', '{a}'); DELETE FROM cellshift.spooled_change", "", incarnation, "the spool has 0 changes"},
		{"slot has another incarnation", "", "", "second", "the source has failed over"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			require.NoError(t, Invalidate(t.Context(), f.target.Conn, movertest.Lease))
			f.source.ExecAsMover(t, "DELETE FROM cellshift.log_marker")
			end := f.runRound(t, f.runRound(t, f.openCheckpoint(t, incarnation).Position))
			f.source.ExecAsMover(t, testCase.sourceSQL)
			f.target.ExecAsMover(t, testCase.targetSQL)

			opened := f.openCheckpoint(t, testCase.incarnation)
			if testCase.expectedViolation == "" {
				require.Equal(t, Opened{Position: end}, opened)
				return
			}
			require.ErrorIs(t, opened.Violation, ErrViolated)
			require.ErrorContains(t, opened.Violation, testCase.expectedViolation)
			require.NotEqual(t, end.ID, opened.ID)
			require.Equal(t, Opened{Position: Position{ID: opened.ID}}, f.openCheckpoint(t, testCase.incarnation))
		})
	}
}

func TestTargetAcceptsARepeatedRoundAndRefusesAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.getNextRound(t, f.openCheckpoint(t, incarnation).Position)
	second := f.getNextRound(t, first.End)
	require.ErrorIs(t, RecordApplied(t.Context(), f.target.Conn, movertest.Lease, second), ErrViolated)
	for _, round := range []Round{first, second, first} {
		require.NoError(t, RecordApplied(t.Context(), f.target.Conn, movertest.Lease, round))
	}
	require.Equal(t, second.End, f.openCheckpoint(t, incarnation).Position)
}

func TestReplacedLeaseRecordsNoRound(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	round := f.getNextRound(t, f.openCheckpoint(t, incarnation).Position)
	nextLease := movertest.Lease
	nextLease.Generation++
	require.NoError(t, fence.BeginExport(t.Context(), f.source.Conn, nextLease))
	require.NoError(t, fence.RevokeEarlierLeases(t.Context(), f.target.Conn, nextLease))

	require.Error(t, RecordApplied(t.Context(), f.target.Conn, movertest.Lease, round))
	require.ErrorIs(t, RecordDrained(t.Context(), f.source.Conn, movertest.Lease, round), fence.ErrSuperseded)
	opened, err := Open(t.Context(), f.source.Conn, f.target.Conn, nextLease, incarnation, func() error { return errors.New("a new ledger") })
	require.NoError(t, err)
	require.Equal(t, round.Start, opened.Position)
}

func TestLostLedgerIsFoundAfterItsDeletionUnlessItWasCovered(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	ctx, tenant := t.Context(), movertest.Lease.Tenant
	findLostCheckpoint := func() ID {
		id, err := FindLostCheckpoint(ctx, f.source.Conn, f.target.Conn, tenant)
		require.NoError(t, err)
		return id
	}
	end := f.runRound(t, f.openCheckpoint(t, incarnation).Position)
	require.NoError(t, KeepMarker(ctx, f.target.Conn, movertest.Lease))
	require.NoError(t, Invalidate(ctx, f.target.Conn, movertest.Lease))
	require.Empty(t, findLostCheckpoint())

	f.source.ExecAsMover(t, "UPDATE cellshift.log_marker SET marker_number = 0")
	require.NoError(t, RecordCoverage(ctx, f.source.Conn, f.target.Conn, movertest.Lease))
	require.Equal(t, end.ID, findLostCheckpoint())

	f.source.ExecAsMover(t, "UPDATE cellshift.log_marker SET marker_number = 1")
	require.NoError(t, RecordCoverage(ctx, f.source.Conn, f.target.Conn, movertest.Lease))
	f.source.ExecAsMover(t, "DELETE FROM cellshift.log_marker")
	require.Empty(t, findLostCheckpoint())
}
