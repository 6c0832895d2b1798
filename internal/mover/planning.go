package mover

import (
	"context"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/preflight"
)

// planMove runs every preflight check, and changes nothing.
func (job *job) planMove(ctx context.Context, current *assignment) (*cellshiftv1.Plan, error) {
	release, err := job.waitForCapacity(ctx, current, current.GetSource(), current.GetTarget())
	if err != nil {
		return nil, err
	}
	defer release()
	source, target, err := job.openEndpoints(ctx, current)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	defer target.Close()
	request := cells.NewPreflightRequest(job.lease.Tenant, source, target, current.GetPlanning().GetOnCollision())
	request.Thorough, request.MaxSpillBytes = true, job.mover.config.Spills.Rows.GetCapacityBytes()
	return preflight.Run(ctx, request)
}
