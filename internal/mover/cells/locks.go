package cells

import (
	"math"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// GetRangeTransactionLimit returns how many of a job's streams, or transactions of its rounds, fit in the lock tables of the endpoints' cells.
func GetRangeTransactionLimit(endpoints ...*Endpoint) int {
	return getTransactionLimit((*tenancy.Table).GetRangeLockCount, endpoints...)
}

func getTransactionLimit(getLockCount func(*tenancy.Table) int, endpoints ...*Endpoint) int {
	limit := math.MaxInt32
	for _, endpoint := range endpoints {
		limit = min(limit, endpoint.Catalog.GetTransactionLimit(getLockCount))
	}
	return limit
}
