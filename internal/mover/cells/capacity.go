package cells

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/replorigin"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	maxPoolSize = 32
	// minPoolSize is one stream and reservedSessions.
	minPoolSize = 1 + reservedSessions
	// fixedSessions are those of the controllers, and of one job outside the pools for reads and writes.
	fixedSessions = 14
	// sessionsPerJob bounds those that each further job adds.
	sessionsPerJob = 4
	// maxCellStreams bounds the bulk streams of all jobs on one cell.
	maxCellStreams = 24
	// reservedSessions are the pooled sessions that bulk streams leave to the apply rounds.
	reservedSessions = 2
)

// Capacity is what a server's settings, and its other clients, let a mover use. The counts keep the mover
// below about half of max_connections, and within the connections that were free when it first connected.
type Capacity struct {
	MaxConnections, originCount int32
	// AvailableCount counts the connections that neither other clients nor their headroom take.
	AvailableCount         int32
	hasSynchronousStandbys bool
}

func readCapacity(ctx context.Context, conn *pgx.Conn) (result Capacity, err error) {
	result.originCount, err = replorigin.GetOriginCapacity(ctx, conn)
	if err != nil {
		return Capacity{}, err
	}
	usage, err := pg.ReadConnectionUsage(ctx, conn)
	if err != nil {
		return Capacity{}, err
	}
	// Other movers' connections count as available, because they are temporary. connectionGate covers them.
	result.AvailableCount = int32(usage.GetFreeCount() + usage.CellshiftCount - usage.GetHeadroom())
	err = conn.QueryRow(ctx, `SELECT current_setting('max_connections')::int, current_setting('synchronous_standby_names') <> ''`).
		Scan(&result.MaxConnections, &result.hasSynchronousStandbys)
	return result, err
}

func (capacity Capacity) getReaderCount() int32 {
	return max(min(max(capacity.MaxConnections/10, 6), maxPoolSize, (capacity.AvailableCount-fixedSessions)/2), minPoolSize)
}
func (capacity Capacity) getWriterCount() int32 {
	return min(capacity.getReaderCount(), max(capacity.originCount, 1))
}

// isScarce selects the fewest sessions, at the cost of a longer pause.
func (capacity Capacity) isScarce() bool { return capacity.AvailableCount < 2*fixedSessions }

func (capacity Capacity) getCheckerCount() int32 {
	if capacity.isScarce() {
		return 1
	}
	return min(max(capacity.MaxConnections/50, 2), 8)
}

func (capacity Capacity) getPreflightCount() int {
	if capacity.isScarce() {
		return 1
	}
	return int(capacity.MaxConnections / 35)
}

// GetJobCount returns the number of jobs of one class that may be connected at once.
func (capacity Capacity) GetJobCount() int64 {
	return int64(max(min(max(capacity.MaxConnections/30, 2), (capacity.AvailableCount-fixedSessions)/sessionsPerJob), 1))
}

func (capacity Capacity) getStreamCount() int64 {
	return int64(min(max(capacity.getWriterCount()-reservedSessions, 1), maxCellStreams))
}

// JobClass selects a limit on the jobs that are connected to a cell. The limits are separate
// because reverse jobs last for hours, while a purge waits for a copy audit, and a cleanup must not wait for a move to finish.
type JobClass int

// The classes of jobs.
const (
	ClassMove JobClass = iota
	ClassReverse
	ClassCopyAudit
	ClassMaintenance
	jobClassCount
)
