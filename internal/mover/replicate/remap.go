package replicate

import (
	"context"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/feature/remap"
)

// getRemapJob gives preflight and the copy the same key mapping.
func (run *run) getRemapJob() remap.Job {
	job := remap.Job{ID: run.JobLease.GetJobId(), Epoch: run.Lease.Epoch}
	switch specification := run.specification; {
	case specification.GetIsReverse() || specification.GetIsRevert():
		job.Policy = remap.PolicyInvert
	case specification.GetOnCollision() == cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP:
		job.Policy = remap.PolicyShift
	}
	return job
}

// reserveMapping returns how the job shifts keys, or nil. The import must have begun.
func (run *run) reserveMapping(ctx context.Context) (*remap.Mapping, error) {
	source, target, job := run.source, run.target, run.getRemapJob()
	if job.Policy == remap.PolicyShift && run.phase <= cellshiftv1.Phase_PHASE_PREFLIGHT {
		// The mapping covers the IDs below the shares, so the source must issue from its share by now.
		if _, err := run.Authority.PrepareSequences(ctx, &cellshiftv1.PrepareSequencesRequest{Lease: run.JobLease}); err != nil {
			return nil, fmt.Errorf("prepare sequences: %w", err)
		}
	}
	mapping, err := remap.Reserve(ctx, remap.Move{
		Tenant: run.Lease.Tenant, SourceName: source.Name, Source: source.Control, Target: target.Control,
		SourceSchema: source.Catalog.Schema, TargetSchema: target.Catalog.Schema,
	}, job, run.Lease)
	if err != nil || mapping == nil {
		return nil, err
	}
	return mapping, fence.RefuseOldIDs(ctx, target.Control)
}
