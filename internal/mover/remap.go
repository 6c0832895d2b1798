package mover

import (
	"context"
	"errors"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/remap"
)

// reserveMapping returns how the job shifts keys, or nil. The import must have begun.
func (session *session) reserveMapping(ctx context.Context, specification *cellshiftv1.Replication) (*remap.Mapping, error) {
	source, target := session.source, session.target
	move := remap.Move{
		Tenant: session.lease.Tenant, SourceName: source.name, Source: source.control, Target: target.control,
		SourceSchema: source.catalog.Schema, TargetSchema: target.catalog.Schema,
	}
	switch {
	case specification.GetIsReverse() || specification.GetIsRevert():
		return remap.ReserveInverse(ctx, move, session.lease)
	case specification.GetOnCollision() != cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP:
		return remap.Load(ctx, move, session.lease)
	case session.phase <= cellshiftv1.Phase_PHASE_PREFLIGHT:
		// The mapping covers the IDs below the shares, so the source must issue from its share by now.
		if _, err := session.mover.config.Authority.PrepareSequences(ctx, &cellshiftv1.PrepareSequencesRequest{Lease: session.jobLease}); err != nil {
			return nil, fmt.Errorf("prepare sequences: %w", err)
		}
	}
	return remap.Reserve(ctx, move, session.lease)
}

// classifyRemapError marks the errors of a remap that no retry can resolve.
func classifyRemapError(err error) error {
	if description := remap.DescribeUnmappableKey(err); description != "" {
		return fmt.Errorf("%w: %s", transfer.ErrUnmovable, description)
	}
	if errors.Is(err, remap.ErrImpossible) {
		return fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
	}
	return err
}
