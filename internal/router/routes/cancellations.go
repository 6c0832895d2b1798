package routes

import (
	"maps"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
)

// MayCancelWriter reports whether a mover can have terminated a writer on cell that began at start.
// It can be any tenant's, since a row whose owner is unknown takes the lock of every moving tenant.
func (c *Cache) MayCancelWriter(cell domain.CellName, start time.Time) bool {
	return start.Before((*c.cancellationEnds.Load())[cell])
}

// HasMove reports whether cell is the source or the target of a move, which announces no cancellation before its cutover. It reads every route in use.
func (c *Cache) HasMove(cell domain.CellName) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, tenant := range c.tenants.used {
		if route := tenant.GetRoute(); route.NextCell == cell || route.NextCell != "" && route.Cell == cell {
			return true
		}
	}
	return false
}

// recordCancellation requires the cache's mutex.
func (c *Cache) recordCancellation(route *cellshiftv1.Route) {
	hold, cell := route.GetLongTransactionHold(), domain.CellName(route.GetCell())
	if !hold.GetCancelsWriters() {
		return
	}
	ends := maps.Clone(*c.cancellationEnds.Load())
	if end := time.Now().Add(time.Duration(hold.GetDurationMs())*time.Millisecond + domain.MaxWriteWait); end.After(ends[cell]) {
		ends[cell] = end
		c.cancellationEnds.Store(&ends)
	}
}
