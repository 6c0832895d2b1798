package assignment

import "github.com/cellshift/cellshift/internal/cell/fence"

// GetBlocker returns the oldest transaction that wait still needs, or nil.
func (wait *Wait) GetBlocker() *fence.Transaction {
	if len(wait.transactions.Remaining) == 0 {
		return nil
	}
	return &wait.transactions.Remaining[0]
}
