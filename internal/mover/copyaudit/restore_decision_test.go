package copyaudit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// The test enumerates every combination of evidence, and checks the promises of docs/recovery.md instead of each outcome.
func TestRestorationUndoesNoWriteWithoutAProofOrConfirmation(t *testing.T) {
	t.Parallel()
	preserved, other := rowValues{new("preserved"), nil}, rowValues{new("preserved"), new("")}
	stateCounts := map[RestoreState]int{}
	for bits := range 1 << 7 {
		isSet := func(index int) bool { return bits>>index&1 == 1 }
		for ownerState, owned := range map[string][]rowValues{"no row": nil, "equal row": {preserved}, "other row": {other}} {
			key := candidate{
				table:           &transfer.Table{Source: transfer.Side{Table: &tenancy.Table{KeyIsUnique: isSet(0)}}},
				oldCopyEvidence: oldCopyEvidence{isUnchanged: isSet(1), areParentsUnchanged: isSet(2)},
				wasMissing:      isSet(3), isLogComplete: isSet(4), isConfirmed: isSet(5), wasShownUnchanged: isSet(6),
				preserved: []rowValues{preserved}, owned: owned,
			}
			state, reason := key.decideRestoration()
			stateCounts[state]++
			description := []any{"%s on the owner, %+v", ownerState, key}
			require.Equal(t, ownerState == "equal row", state == StateRestored, description...)
			require.Equal(t, state == StateRestored || state == stateWritable, reason == "", description...)
			if state != stateWritable {
				continue
			}
			// The log cannot show the deletion of a row that the owner lacked, so only an update has a proof.
			hasProof := ownerState == "other row" && key.isLogComplete && key.isUnchanged
			require.True(t, hasProof || key.isConfirmed, description...)
			if ownerState == "other row" {
				require.True(t, key.table.Source.KeyIsUnique && !key.wasMissing, description...)
				require.False(t, key.isLogComplete && !key.isUnchanged, description...)
			} else {
				require.True(t, key.wasMissing, description...)
			}
		}
	}
	require.Len(t, stateCounts, 5, "each state occurs")
}

func TestConfirmationMustSelectAnUnconfirmedKey(t *testing.T) {
	t.Parallel()
	keys := []PreservedKey{{ID: "a1", Table: "public.item", State: StateUnconfirmed}, {ID: "b2", Table: "public.note", State: StateSuperseded}}
	require.NoError(t, CheckConfirmations(keys, []string{"a1", "public.item", ConfirmAll}))
	for _, selector := range []string{"b2", "public.note", "item"} {
		require.ErrorContains(t, CheckConfirmations(keys, []string{selector}), "selects no unconfirmed key")
	}
}
