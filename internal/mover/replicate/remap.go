package replicate

import (
	"context"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/remap"
)

// reserveMapping returns how the job shifts keys, or nil. The import must have begun.
func (run *run) reserveMapping(ctx context.Context) (*remap.Mapping, error) {
	mapping, err := run.chooseMapping(ctx)
	if err != nil || mapping == nil {
		return nil, err
	}
	return mapping, fence.RefuseOldIDs(ctx, run.target.Control)
}

func (run *run) chooseMapping(ctx context.Context) (*remap.Mapping, error) {
	source, target, specification := run.source, run.target, run.specification
	move := remap.Move{
		Tenant: run.Lease.Tenant, SourceName: source.Name, Source: source.Control, Target: target.Control,
		SourceSchema: source.Catalog.Schema, TargetSchema: target.Catalog.Schema,
	}
	switch {
	case specification.GetIsReverse() || specification.GetIsRevert():
		return remap.ReserveInverse(ctx, move, run.Lease)
	case specification.GetOnCollision() != cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP:
		return remap.Load(ctx, move, run.Lease)
	case run.phase <= cellshiftv1.Phase_PHASE_PREFLIGHT:
		// The mapping covers the IDs below the shares, so the source must issue from its share by now.
		if _, err := run.Authority.PrepareSequences(ctx, &cellshiftv1.PrepareSequencesRequest{Lease: run.JobLease}); err != nil {
			return nil, fmt.Errorf("prepare sequences: %w", err)
		}
	}
	return remap.Reserve(ctx, move, run.Lease)
}
