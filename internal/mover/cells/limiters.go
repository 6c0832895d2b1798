package cells

import (
	"cmp"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/throttle"
)

// ListObservedLimiters returns the limiters that need the routers' measurements, in order of their cells' names.
func (registry *Registry) ListObservedLimiters() (limiters []*throttle.CellLimiter) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	for _, pools := range registry.pools {
		if pools.Limiter.IsObserved() {
			limiters = append(limiters, pools.Limiter)
		}
	}
	slices.SortFunc(limiters, func(left, right *throttle.CellLimiter) int { return cmp.Compare(left.GetName(), right.GetName()) })
	return limiters
}
