package edges

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

func TestPlanOfAnEndedEdge(t *testing.T) {
	t.Parallel()
	edge := changelog.Change{Kind: changelog.KindEndedEdge, TableOID: 1, TransactionID: 700, Key: changelog.NewKey("id", "5")}
	edges := changelog.Set{edge: {}}
	onSource, onTarget := transfer.OwnedKeys{Source: transfer.KeyOwnership{edge: true}}, transfer.OwnedKeys{Target: transfer.KeyOwnership{edge: true}}
	open, held, ended := &fence.Wait{Remaining: []fence.Transaction{{IsHeld: true}, {}}}, &fence.Wait{Remaining: []fence.Transaction{{IsHeld: true}}}, &fence.Wait{}
	type outcome struct{ isListed, isDeferred, isIncomplete, isRemembered bool }
	for name, test := range map[string]struct {
		key      pendingKey
		owned    transfer.OwnedKeys
		isFinal  bool
		expected outcome
	}{
		"new arrival":                     {owned: onSource, expected: outcome{true, true, true, true}},
		"new departure":                   {owned: onTarget, expected: outcome{true, true, false, true}},
		"new key of a neighbour":          {expected: outcome{false, true, false, true}},
		"neighbour's key waits":           {key: pendingKey{wait: open}, isFinal: true, expected: outcome{false, true, false, true}},
		"neighbour's key arrives":         {key: pendingKey{wait: open}, owned: onSource, expected: outcome{true, true, true, true}},
		"neighbour's key with fallbacks":  {owned: transfer.OwnedKeys{Fallbacks: edges}, expected: outcome{true, true, false, true}},
		"descendants have fallen back":    {key: pendingKey{wait: open, hasFallenBack: true}, owned: transfer.OwnedKeys{Fallbacks: edges}, expected: outcome{true, true, true, true}},
		"listed key waits":                {key: pendingKey{wait: open, isListed: true}, owned: onSource, expected: outcome{false, true, true, true}},
		"only a held writer is left":      {key: pendingKey{wait: held, isListed: true}, owned: onSource, isFinal: true, expected: outcome{true, true, false, true}},
		"wait has ended":                  {key: pendingKey{wait: ended, isListed: true}, owned: onSource, expected: outcome{true, false, false, false}},
		"wait has ended in a final round": {key: pendingKey{wait: ended, isListed: true}, owned: onSource, isFinal: true, expected: outcome{true, false, false, true}},
		"neighbour's wait has ended":      {key: pendingKey{wait: ended}, expected: outcome{}},
	} {
		pending, deferred := pendingKeys{edge: &test.key}, changelog.Set{}
		plan := pending.plan(edges, test.owned, deferred, test.isFinal)
		require.Equal(t, test.expected, outcome{len(plan.Listed) > 0, deferred.Contains(edge), plan.IsIncomplete, pending[edge] != nil}, name)
	}
}

func TestListingOfAFinalRoundIsRepeated(t *testing.T) {
	t.Parallel()
	edge := changelog.Change{Kind: changelog.KindEndedEdge, TransactionID: 700}
	pending, edges, owned := pendingKeys{}, changelog.Set{edge: {}}, transfer.OwnedKeys{Target: transfer.KeyOwnership{edge: true}}
	for index, expectedCount := range []int{1, 1, 0} {
		require.Len(t, pending.plan(edges, owned, changelog.Set{}, index == 0).Listed, expectedCount)
	}
}
