package preflight

import (
	"context"
	"fmt"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const fenceCheckName = "fence"

// checkFence requires current fence triggers on both cells.
func (r *run) checkFence(ctx context.Context) ([]*problem, error) {
	return collectProblems(ctx, []bool{true, false}, func(ctx context.Context, isSource bool) (problems []*problem, err error) {
		err = r.sessions.useSession(ctx, func(current session) (err error) {
			if isSource {
				problems, err = checkCellFence(ctx, current.source, r.SourceName, r.SourceSchema)
			} else {
				problems, err = checkCellFence(ctx, current.target, r.TargetName, r.TargetSchema)
			}
			return err
		})
		return problems, err
	})
}

func checkCellFence(ctx context.Context, q pg.Querier, name domain.CellName, schema *tenancy.Schema) ([]*problem, error) {
	fenceErr := fence.CheckInstalled(ctx, q, schema)
	if fenceErr == nil {
		return nil, nil
	}
	// A lost connection says nothing about the fence.
	if _, err := q.Exec(ctx, "SELECT"); err != nil {
		return nil, fmt.Errorf("check the fence on cell %s: %w", name, fenceErr)
	}
	return []*problem{newBlocker(fenceCheckName, fmt.Sprintf("cell %s: %v", name, fenceErr),
		"run `cellshift tenancy apply` with the current tenancy file, which reinstalls the fence")}, nil
}

// IsBlockedOnlyByFence reports whether plan has no blocking problem other than an outdated
// fence, which the controllers repair within seconds of a migration.
func IsBlockedOnlyByFence(plan *cellshiftv1.Plan) bool {
	return !slices.ContainsFunc(plan.GetProblems(), func(found *problem) bool { return found.Blocking && found.Check != fenceCheckName })
}
