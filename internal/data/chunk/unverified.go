package chunk

import "github.com/cellshift/cellshift/internal/data/transfer"

// ListUnverifiedRanges returns the chunks of which an earlier run can have copied rows, and that are not verified under their table's signature.
func (tracker *Tracker) ListUnverifiedRanges() (ranges []transfer.TableRange) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, state := range tracker.tables {
		for _, chunk := range state.chunks {
			if chunk.predatesTracker && chunk.state != stateVerified {
				ranges = append(ranges, chunk.TableRange)
			}
		}
	}
	return ranges
}
