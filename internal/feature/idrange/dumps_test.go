package idrange

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCellFromSchemaDumpWithInitialRangeGetsOwnShare(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		dumpedOptions string
		hasShares     bool
	}{
		"first range, after the shares":   {"MINVALUE 1 MAXVALUE 16777216 START 1", true},
		"second range, after the shares":  {"MINVALUE 16777217 MAXVALUE 33554432 START 16777217", true},
		"first range, before the shares":  {"MINVALUE 1 MAXVALUE 16777216 START 1", false},
		"second range, before the shares": {"MINVALUE 16777217 MAXVALUE 33554432 START 16777217", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "", "a", "b", "c")
			f.assignIDRanges("a", "b")
			f.execSQL("a", wideDDL)
			expectedOptions := f.readOptions("a", "items_id_seq")
			f.execSQL("a", "SELECT cellshift.set_sequence_limits('items_id_seq', 1, 16777216, 1, 1)")
			f.execSQL("b", wideDDL+"SELECT cellshift.set_sequence_limits('items_id_seq', 16777217, 33554432, 16777217, 16777217)")
			f.execSQL("c", wideDDL+"ALTER SEQUENCE items_id_seq RESTART "+testCase.dumpedOptions)
			f.insertRow("a", "items")
			f.insertRow("b", "items")
			if testCase.hasShares {
				f.assignIDRanges("a", "b")
			}
			f.assignIDRanges("c")
			require.Greater(t, f.insertRow("c", "items"), int64(33554432))
			f.requireDisjointIDs("items", 100)
			f.prepareMove("a", "c")
			require.NoError(t, ReleaseCell(t.Context(), f.store, "c", f.cells["c"]))
			require.Equal(t, expectedOptions, f.readOptions("c", "items_id_seq"))
		})
	}
}
