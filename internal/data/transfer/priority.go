package transfer

// Priority selects how many connections the work of a round uses at once.
type Priority int

const (
	// PriorityNormal uses all that the work can.
	PriorityNormal Priority = iota
	// PriorityBackground uses at most backgroundConnectionCount.
	PriorityBackground
	// PriorityUrgent is that of a final round. Its replacement opens no connection.
	PriorityUrgent
)

const backgroundConnectionCount = 2

// LimitConnections returns how many of connectionCount the priority allows.
func (priority Priority) LimitConnections(connectionCount int) int {
	if priority == PriorityBackground {
		return min(connectionCount, backgroundConnectionCount)
	}
	return connectionCount
}
