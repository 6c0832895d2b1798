package idrange

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const renameSequenceSQL = `ALTER SEQUENCE items_id_seq RENAME TO old_id_seq;`

func TestDifferentlyNamedSequencesAreDisjointAndOrdered(t *testing.T) {
	t.Parallel()
	for name, renameSQL := range map[string]string{
		"unused name":           renameSequenceSQL,
		"name of another table": renameSequenceSQL + `ALTER SEQUENCE notes_id_seq RENAME TO items_id_seq`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, wideDDL+`CREATE TABLE notes (id bigserial PRIMARY KEY, org_id bigint)`, "a", "b")
			f.execSQL("a", renameSQL)
			f.assignIDRanges("a", "b")
			f.requireDisjointIDs("items", 100)
			f.requireDisjointIDs("notes", 100)

			source, target := pgtest.Connect(t, f.cells["b"]), pgtest.Connect(t, f.cells["a"])
			f.prepareMove("b", "a")
			require.NoError(t, CheckOrder(t.Context(), source, target, nil))
			require.Less(t, f.insertRow("b", "items"), f.insertRow("a", "items"))
			require.Less(t, f.insertRow("b", "notes"), f.insertRow("a", "notes"))

			expectedAllocations := string(f.store.Value)
			f.assignIDRanges("a", "b")
			f.prepareMove("b", "a")
			require.Equal(t, expectedAllocations, string(f.store.Value))

			f.execSQL("a", `ALTER SEQUENCE old_id_seq NO MINVALUE RESTART 1`)
			require.ErrorIs(t, CheckOrder(t.Context(), source, target, nil), ErrOutOfOrder)
		})
	}
}

func TestEqualSharesOfLedgerWithoutColumnsAreReplaced(t *testing.T) {
	t.Parallel()
	f := newFleet(t, wideDDL, "a", "b")
	f.execSQL("a", renameSequenceSQL)
	deleteColumns := func(current *allocationTable) {
		for _, entry := range current.Sequences {
			entry.Columns = nil
		}
	}
	for name := range f.cells {
		f.assignIDRanges(name)
		require.NoError(t, updateAllocations(t.Context(), f.store, deleteColumns))
	}
	require.Equal(t, f.insertRow("a", "items"), f.insertRow("b", "items"))
	f.assignIDRanges("a", "b")
	f.requireDisjointIDs("items", 100)
}

func TestReusedTableNameDoesNotExhaustIntegerSequence(t *testing.T) {
	t.Parallel()
	f := newFleet(t, narrowDDL, "a", "b")
	f.assignIDRanges("a", "b")
	for name := range f.cells {
		f.execSQL(name, `ALTER TABLE items RENAME TO old_items;`+wideDDL)
		f.assignIDRanges("a", "b")
	}
	f.prepareMove("b", "a")
	require.Less(t, f.insertRow("b", "old_items"), f.insertRow("a", "old_items"))
	require.Greater(t, f.insertRow("a", "items"), int64(math.MaxInt32))
}
