package mover

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const (
	// maxSizeAge bounds the age of the table sizes by which a job plans its chunks.
	maxSizeAge = 2 * time.Second
	// maxPlannedSizeAge applies once they are planned.
	maxPlannedSizeAge = time.Hour
)

func (job *job) openEndpoint(ctx context.Context, access *cellshiftv1.CellAccess, tenancyFile []byte) (*cells.Endpoint, error) {
	maxAge := maxSizeAge
	if job.assignment.Load().GetReplication().GetPhase() >= cellshiftv1.Phase_PHASE_COPYING {
		maxAge = maxPlannedSizeAge
	}
	return job.mover.cells.OpenEndpoint(ctx, access, tenancyFile, maxAge)
}

// openEndpoints opens the source and the target. Close both unless it fails.
func (job *job) openEndpoints(ctx context.Context, current *assignment) (source, target *cells.Endpoint, err error) {
	var group errgroup.Group
	group.Go(func() (err error) {
		source, err = job.openEndpoint(ctx, current.GetSource(), current.tenancyFile)
		return err
	})
	group.Go(func() (err error) {
		target, err = job.openEndpoint(ctx, current.GetTarget(), current.tenancyFile)
		return err
	})
	if err := group.Wait(); err != nil {
		source.Close()
		target.Close()
		return nil, nil, err
	}
	source.WALBudgetBytes, target.WALBudgetBytes = current.GetLimits().GetWalBudgetBytes(), current.GetLimits().GetWalBudgetBytes()
	return source, target, nil
}

// startThrottle returns a throttle for bulk work on the endpoints that follows the job's limits.
func (job *job) startThrottle(endpoints ...*cells.Endpoint) *throttle.Throttle {
	var limiters []*throttle.CellLimiter
	for _, endpoint := range endpoints {
		limiters = append(limiters, endpoint.Limiter)
	}
	job.mutex.Lock()
	defer job.mutex.Unlock()
	maxStreams := cells.GetRangeTransactionLimit(endpoints...)
	started := throttle.New(limitStreams(job.assignment.Load().GetLimits(), maxStreams), limiters...)
	job.applyLimits = func(limits *cellshiftv1.Limits) { started.SetLimits(limitStreams(limits, maxStreams)) }
	job.status.SetThrottle(started)
	return started
}

// limitStreams returns limits with at most maxStreams streams.
func limitStreams(limits *cellshiftv1.Limits, maxStreams int) *cellshiftv1.Limits {
	if int(cmp.Or(limits.GetMaxStreams(), throttle.DefaultStreams)) <= maxStreams {
		return limits
	}
	limited := proto.CloneOf(cmp.Or(limits, &cellshiftv1.Limits{}))
	limited.MaxStreams = int32(maxStreams) //nolint:gosec // It is below an int32.
	return limited
}
