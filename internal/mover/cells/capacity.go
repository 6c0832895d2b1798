package cells

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/transfer"
)

const (
	maxPoolSize = 32
	// maxCellStreams bounds the bulk streams of all jobs on one cell.
	maxCellStreams = 24
	// reservedSessions are the pooled sessions that bulk streams leave to the apply rounds.
	reservedSessions = 2
)

// Capacity is what a server's settings let a mover use. The shares keep the mover below
// about half of max_connections, so that it does not lock out the cell's other clients.
type Capacity struct {
	MaxConnections, originCount int32
	hasSynchronousStandbys      bool
}

func readCapacity(ctx context.Context, conn *pgx.Conn) (result Capacity, err error) {
	result.originCount, err = transfer.GetOriginCapacity(ctx, conn)
	if err != nil {
		return Capacity{}, err
	}
	err = conn.QueryRow(ctx, `SELECT current_setting('max_connections')::int, current_setting('synchronous_standby_names') <> ''`).
		Scan(&result.MaxConnections, &result.hasSynchronousStandbys)
	return result, err
}

func (capacity Capacity) getReaderCount() int32 {
	return min(max(capacity.MaxConnections/10, 6), maxPoolSize)
}
func (capacity Capacity) getWriterCount() int32 {
	return min(capacity.getReaderCount(), max(capacity.originCount, 1))
}
func (capacity Capacity) getCheckerCount() int32 { return min(max(capacity.MaxConnections/50, 2), 8) }

// GetJobCount returns the number of jobs of one class that may be connected at once.
func (capacity Capacity) GetJobCount() int64 { return int64(max(capacity.MaxConnections/30, 2)) }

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
