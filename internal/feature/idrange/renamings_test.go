package idrange

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
)

// consumeShare draws the last value of the sequence's share, and returns it after the next grant.
func (f *fleet) consumeShare(name domain.CellName, sequenceName string) int64 {
	lastValue := f.queryInteger(name, `SELECT setval(seqrelid, seqmax) FROM pg_sequence WHERE seqrelid = '`+sequenceName+`'::regclass`)
	f.assignIDRanges(name)
	return lastValue
}

func (f *fleet) requireDisjointLimits(sequenceOfA, sequenceOfB string) {
	readLimit := func(name domain.CellName, sequenceName, column string) int64 {
		return f.queryInteger(name, `SELECT `+column+` FROM pg_sequence WHERE seqrelid = '`+sequenceName+`'::regclass`)
	}
	require.Greater(f.t, max(readLimit("a", sequenceOfA, "seqmin"), readLimit("b", sequenceOfB, "seqmin")),
		min(readLimit("a", sequenceOfA, "seqmax"), readLimit("b", sequenceOfB, "seqmax")))
}

func TestRenamingOfTableAndSequenceGrantsNoRangeTwice(t *testing.T) {
	t.Parallel()
	const renameSQL = `ALTER TABLE items RENAME TO issues; ALTER SEQUENCE items_id_seq RENAME TO issues_id_seq;`
	for name, testCase := range map[string]struct{ migrationSQL, sequenceName string }{
		"renamed":                {renameSQL, "issues_id_seq"},
		"moved to other schema":  {`CREATE SCHEMA other; ALTER TABLE items SET SCHEMA other`, "other.items_id_seq"},
		"name reused for bigint": {renameSQL + wideDDL, "issues_id_seq"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, narrowDDL, "a", "b")
			f.assignIDRanges("a", "b")
			var issuedValue int64
			for range 4 {
				issuedValue = f.consumeShare("b", "items_id_seq")
			}
			f.execSQL("a", testCase.migrationSQL)
			f.assignIDRanges("a")
			newValue := f.queryInteger("a", `SELECT nextval('`+testCase.sequenceName+`')`)
			require.Greater(t, newValue, issuedValue)
			require.Less(t, newValue, int64(math.MaxInt32))
			f.requireDisjointLimits(testCase.sequenceName, "items_id_seq")

			// Both names get further shares before the second cell has migrated.
			f.consumeShare("b", "items_id_seq")
			f.requireDisjointLimits(testCase.sequenceName, "items_id_seq")
			f.consumeShare("a", testCase.sequenceName)
			f.requireDisjointLimits(testCase.sequenceName, "items_id_seq")

			f.execSQL("b", testCase.migrationSQL)
			f.assignIDRanges("b", "a")
			f.requireDisjointLimits(testCase.sequenceName, testCase.sequenceName)
			expectedAllocations := string(f.store.Value)
			f.assignIDRanges("a", "b")
			require.Equal(t, expectedAllocations, string(f.store.Value))
		})
	}
}
