package idrange

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const knownCellsDDL = `CREATE TABLE cellshift.known_cell AS SELECT unnest('{a, b}'::text[]) AS name`

func TestGrantDuringRecoverySkipsSharesOfMissingCells(t *testing.T) {
	t.Parallel()
	for _, ddl := range []string{wideDDL, narrowDDL} {
		f := newFleet(t, ddl, "a", "b")
		f.assignIDRanges("b", "a")
		f.prepareMove("a", "b")
		f.execSQL("a", knownCellsDDL)
		f.store.Value = nil
		delete(f.registered, "b")
		f.consumeShare("a", "items_id_seq")
		f.requireDisjointLimits("items_id_seq", "items_id_seq")
	}
}

func TestLostLedgerKeepsShareThatFollowedRestart(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL, "a")
	f.assignIDRanges("a")
	f.execSQL("a", `UPDATE cellshift.sequence_share SET holder = holder || '/1700000000.000001'`)
	expectedOptions := f.readOptions("a", "items_id_seq")
	f.store.Value = nil
	f.assignIDRanges("a", "a")
	require.Equal(t, expectedOptions, f.readOptions("a", "items_id_seq"))
}
