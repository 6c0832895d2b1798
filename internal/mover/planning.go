package mover

import (
	"context"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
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
	defer source.close()
	defer target.close()
	request := job.newPreflightRequest(source, target, current.GetPlanning().GetOnCollision())
	request.Thorough = true
	return preflight.Run(ctx, request)
}

func (job *job) newPreflightRequest(source, target *endpoint, policy cellshiftv1.CollisionPolicy) preflight.Request {
	return preflight.Request{
		Tenant: job.lease.Tenant, OnCollision: policy, MaxSessions: int(min(source.capacity.maxConnections, target.capacity.maxConnections) / 35),
		SourceName: source.name, Source: source.preflights, SourceSchema: source.catalog.Schema,
		TargetName: target.name, Target: target.preflights, TargetSchema: target.catalog.Schema,
	}
}
