package harness

import (
	"math"
	"slices"
	"time"
)

// GetPercentile uses the nearest-rank definition.
func GetPercentile[Value float64 | time.Duration](values []Value, percentile float64) Value {
	return slices.Sorted(slices.Values(values))[int(math.Ceil(percentile*float64(len(values))/100))-1]
}
