package scheduler

import (
	"cmp"
	"maps"
	"math"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// minImbalance is the difference between two cells, as a fraction of the greater load, that justifies a move.
const minImbalance = 0.1

// GetLoad returns a tenant's value of metric.
func GetLoad(tenant *cellshiftv1.Tenant, metric cellshiftv1.LoadMetric) float64 {
	if metric == cellshiftv1.LoadMetric_LOAD_METRIC_WRITES {
		return tenant.GetWritesPerSecond()
	}
	return float64(tenant.GetSizeBytes())
}

// SortByLoad puts tenants in descending order of metric.
func SortByLoad(tenants []*cellshiftv1.Tenant, metric cellshiftv1.LoadMetric) {
	slices.SortFunc(tenants, func(a, b *cellshiftv1.Tenant) int {
		return cmp.Or(cmp.Compare(GetLoad(b, metric), GetLoad(a, metric)), cmp.Compare(a.GetRoute().GetTenant(), b.GetRoute().GetTenant()))
	})
}

func newProposal(tenant *cellshiftv1.Tenant, target string) *cellshiftv1.ProposedMove {
	return &cellshiftv1.ProposedMove{
		Tenant: tenant.GetRoute().GetTenant(), Source: tenant.GetRoute().GetCell(), Target: target,
		SizeBytes: tenant.GetSizeBytes(), WritesPerSecond: tenant.GetWritesPerSecond(),
	}
}

func sortCellsByLoad(loads map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(loads), func(a, b string) int { return cmp.Or(cmp.Compare(loads[a], loads[b]), cmp.Compare(a, b)) })
}

// ProposeDrain sends each tenant, largest first, to the target that is smallest by then. It updates targetSizes.
func ProposeDrain(tenants []*cellshiftv1.Tenant, targetSizes map[string]float64) []*cellshiftv1.ProposedMove {
	SortByLoad(tenants, cellshiftv1.LoadMetric_LOAD_METRIC_SIZE)
	var proposals []*cellshiftv1.ProposedMove
	for _, tenant := range tenants {
		target := sortCellsByLoad(targetSizes)[0]
		targetSizes[target] += max(1, float64(tenant.GetSizeBytes()))
		proposals = append(proposals, newProposal(tenant, target))
	}
	return proposals
}

// ProposeRebalance repeatedly moves, from the most loaded cell that has a suitable tenant to the least
// loaded cell, the tenant that evens the two out best. It updates loads, and proposes a tenant once.
func ProposeRebalance(tenants []*cellshiftv1.Tenant, loads map[string]float64, metric cellshiftv1.LoadMetric, maxMoves int) []*cellshiftv1.ProposedMove {
	SortByLoad(tenants, metric)
	byCell := map[string][]*cellshiftv1.Tenant{}
	for _, tenant := range tenants {
		byCell[tenant.GetRoute().GetCell()] = append(byCell[tenant.GetRoute().GetCell()], tenant)
	}
	var proposals []*cellshiftv1.ProposedMove
	for isImproved := len(loads) > 1; isImproved && len(proposals) < maxMoves; {
		isImproved = false
		cells := sortCellsByLoad(loads)
		target := cells[0]
		for _, source := range slices.Backward(cells[1:]) {
			difference := loads[source] - loads[target]
			index := findBestTenant(byCell[source], difference, metric)
			if index < 0 || difference < minImbalance*loads[source] {
				continue
			}
			tenant := byCell[source][index]
			loads[source] -= GetLoad(tenant, metric)
			loads[target] += GetLoad(tenant, metric)
			byCell[source] = slices.Delete(byCell[source], index, index+1)
			proposals, isImproved = append(proposals, newProposal(tenant, target)), true
			break
		}
	}
	return proposals
}

// findBestTenant returns the index of the tenant whose move leaves the least difference, or -1 if none reduces it.
func findBestTenant(tenants []*cellshiftv1.Tenant, difference float64, metric cellshiftv1.LoadMetric) int {
	bestIndex, bestRemainder := -1, difference
	for index, tenant := range tenants {
		if remainder := math.Abs(difference - 2*GetLoad(tenant, metric)); remainder < bestRemainder {
			bestIndex, bestRemainder = index, remainder
		}
	}
	return bestIndex
}
