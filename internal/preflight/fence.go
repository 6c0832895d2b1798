package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	fenceCheckName = "fence"
	// fenceCheckLifetime is how long moves share a check that has passed. The check precedes a move, and is not what
	// protects it: DDL on a table, a trigger or a fence function gives the next move another schema, and ends a running one.
	fenceCheckLifetime = 10 * time.Second
)

// FenceCheck remembers that one cell's fence was current. The zero value remembers nothing.
type FenceCheck struct {
	passed catalog.Cache[passedFenceCheck]
}

type passedFenceCheck struct {
	schema    *tenancy.Schema
	startedAt time.Time
}

// CheckInstalled is fence.CheckInstalled, unless that has recently passed for schema, which no DDL may have outdated.
func (check *FenceCheck) CheckInstalled(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) error {
	isCurrent := func(passed *passedFenceCheck) bool {
		return passed.schema == schema && time.Since(passed.startedAt) < fenceCheckLifetime
	}
	_, err := check.passed.Get(ctx, isCurrent, func() (*passedFenceCheck, error) {
		passed := &passedFenceCheck{schema: schema, startedAt: time.Now()}
		return passed, fence.CheckInstalled(ctx, querier, schema)
	})
	return err
}

// checkFence requires current fence triggers on both cells.
func (r *run) checkFence(ctx context.Context) ([]*problem, error) {
	return collectProblems(ctx, []bool{true, false}, func(ctx context.Context, isSource bool) (problems []*problem, err error) {
		err = r.sessions.useSession(ctx, func(current session) (err error) {
			if isSource {
				problems, err = checkCellFence(ctx, r.SourceFenceCheck, current.source, r.SourceName, r.SourceSchema)
			} else {
				problems, err = checkCellFence(ctx, r.TargetFenceCheck, current.target, r.TargetName, r.TargetSchema)
			}
			return err
		})
		return problems, err
	})
}

func checkCellFence(ctx context.Context, check *FenceCheck, q pg.Querier, name domain.CellName, schema *tenancy.Schema) ([]*problem, error) {
	fenceErr := cmp.Or(check, &FenceCheck{}).CheckInstalled(ctx, q, schema)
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
