package connquota

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func sumQuotas(quotas []int) (total int) {
	for _, quota := range quotas {
		total += quota
	}
	return total
}

func TestAllocationProperties(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		budget, claims := random.IntN(1+random.IntN(600)), make([]claim, 1+random.IntN(1+random.IntN(250)))
		var activeCount, minimumTotal, demandTotal int
		for index := range claims {
			demand := random.IntN(1 + random.IntN(20))
			claims[index] = claim{quota: random.IntN(6), demand: demand, minimumDemand: min(demand, 1+random.IntN(1+random.IntN(4)))}
			activeCount, minimumTotal, demandTotal = activeCount+min(demand, 1), minimumTotal+max(claims[index].minimumDemand, 1), demandTotal+max(demand, 1)
		}
		quotas := allocateQuotas(budget, claims)
		require.LessOrEqual(t, sumQuotas(quotas), budget, "seed %d", seed)
		require.GreaterOrEqual(t, sumQuotas(quotas), budget-budget/spareDivisor, "seed %d", seed)
		for index, current := range claims {
			expected := 0
			switch {
			case demandTotal <= budget-budget/spareDivisor:
				expected = current.demand
			case minimumTotal <= budget:
				expected = current.minimumDemand
			case activeCount <= budget:
				expected = min(current.demand, 1)
			}
			if len(claims) <= budget/2 {
				expected = max(expected, 1)
			}
			if quotas[index] < expected {
				require.Failf(t, "share is too small", "seed %d: %+v has %d, expected at least %d", seed, current, quotas[index], expected)
			}
			claims[index].quota = quotas[index]
		}
		require.Equal(t, quotas, allocateQuotas(budget, claims), "seed %d: unchanged demands move no connection", seed)
	}
}

func TestLongTransactionsDoNotCountAgainstFairShare(t *testing.T) {
	t.Parallel()
	claims := slices.Repeat([]claim{{demand: 6, minimumDemand: 1}}, 200)
	claims[7] = claim{demand: 10, minimumDemand: 5}
	quotas := allocateQuotas(468, claims)
	require.GreaterOrEqual(t, quotas[7], 6)
	others := slices.Delete(quotas, 7, 8)
	require.Equal(t, []int{2, 3}, []int{slices.Min(others), slices.Max(others)})
}

func TestBusyRouterGetsWhatIdleRoutersDoNotUse(t *testing.T) {
	t.Parallel()
	claims := slices.Repeat([]claim{{quota: 10}}, 10)
	claims[3] = claim{quota: 10, demand: 200, minimumDemand: 1}
	require.Equal(t, []int{1, 1, 1, 85, 1, 1, 1, 1, 1, 1}, allocateQuotas(100, claims))
}
