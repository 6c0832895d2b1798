package idrange

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange/idrangetest"
)

func TestLargeLedgerFitsOneEtcdRequest(t *testing.T) {
	t.Parallel()
	const sequenceCount, maxRequestBytes = 40_000, 3 << 19
	random := rand.New(rand.NewPCG(1, 1))
	store := &idrangetest.Store{Value: []byte(`{"version":1,"cell_indexes":{"a":0},"sequences":{"first":{"base":1,"high":2}}}`)}
	expected := map[string]*allocationEntry{"first": {Base: 1, High: 2}}
	require.NoError(t, updateAllocations(t.Context(), store, func(current *allocationTable) {
		for number := range sequenceCount {
			name, base := fmt.Sprintf("public.invoice_number_of_organization_%d", number), ordinal(1<<63+minWideGap+random.Uint64N(100_000))
			expected[name] = &allocationEntry{Base: base, High: base + minWideIDRangeSize, GrantRequest: random.Uint64(), GrantFirst: base + 1}
			expected[name].Columns = map[columnKey]domain.CellName{columnKey(fmt.Sprintf("public.invoice_of_organization_%d.number int8", number)): "cell-1"}
			current.Sequences[name] = expected[name]
		}
	}))
	require.Less(t, len(store.Value), maxRequestBytes)
	require.NoError(t, updateAllocations(t.Context(), store, func(current *allocationTable) { require.Equal(t, expected, current.Sequences) }))
	t.Logf("%d sequences take %d bytes", sequenceCount, len(store.Value))

	store.Value[len(store.Value)/2]++
	require.Error(t, updateAllocations(t.Context(), store, func(*allocationTable) {}))
}
