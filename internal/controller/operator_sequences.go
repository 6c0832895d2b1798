package controller

import (
	"context"
	"errors"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/fleet"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func (s operatorService) PlanSequenceJumps(ctx context.Context, request *cellshiftv1.PlanSequenceJumpsRequest) (_ *cellshiftv1.PlanSequenceJumpsResponse, err error) {
	var jumps []idrange.Jump
	if cell := request.GetCell(); cell != nil {
		jumps, err = s.fleet.Admin.PlanCellJumps(ctx, cell)
		if errors.Is(err, fleet.ErrPlanNeedsRole) {
			return &cellshiftv1.PlanSequenceJumpsResponse{Problems: []*cellshiftv1.Problem{{Check: "sequences", Description: err.Error()}}}, nil
		}
	} else {
		jumps, err = s.fleet.Admin.PlanTenancyJumps(ctx, request.GetTenancyFile())
	}
	return &cellshiftv1.PlanSequenceJumpsResponse{Problems: s.fleet.Installer.PlanGuardedRoles(ctx, request.GetTenancyFile()), Jumps: sliceutil.Map(jumps, func(jump idrange.Jump) *cellshiftv1.SequenceJump {
		return &cellshiftv1.SequenceJump{Cell: string(jump.Cell), Sequence: jump.Sequence, FromValue: jump.From, ToValue: jump.To}
	})}, err
}
