package replicate

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/tenantsequence"
)

func (run *run) getSequenceMove() tenantsequence.Move {
	return tenantsequence.Move{
		Tenant: run.Lease.Tenant, Rules: run.source.Catalog.Schema.Sequences,
		Source: run.source.Control, Target: run.target.Control, SourceName: run.source.Name, TargetName: run.target.Name,
	}
}

// checkDefinitionsAndSequences defines the tenant's sequences on the target. The plan follows the
// comparison, so checkDefinitionVersions also detects a sequence that is newer than the plan.
func (run *run) checkDefinitionsAndSequences(ctx context.Context) (*waitReason, error) {
	move := run.getSequenceMove()
	for hasExecuted := false; ; hasExecuted = true {
		difference, err := run.checkDefinitions(ctx)
		if err != nil {
			return nil, err
		}
		plan, err := move.CreatePlan(ctx)
		if err != nil {
			return nil, err
		}
		// A revert is the remedy for a move that an unresolved column has damaged.
		if specification := run.GetSpecification(); !specification.GetIsReverse() && !specification.GetIsRevert() {
			plan.Questions = slices.Concat(run.source.Catalog.Schema.OpenQuestions, plan.Questions)
		}
		switch {
		case len(plan.Questions) > 0:
			return newWaitReason("an answer: %s; remedy: %s", plan.Questions[0].Description, plan.Questions[0].Remedy), nil
		case difference != nil || len(plan.Statements) == 0:
			run.definitions.tenantSequences, run.definitions.hasNewSequences = plan.Names, plan.HasNewSequences
			return difference, nil
		case hasExecuted:
			return newWaitReason("the tenant's sequences to stop changing: cell %s still needs %s", run.target.Name, plan.Statements[0]), nil
		}
		if err := move.ExecutePlan(ctx, plan, run.Lease); err != nil {
			return nil, err
		}
	}
}

// runAttempt gives attempt a connection for the tenant's sequences, if it has any.
func (run *run) runAttempt(ctx context.Context, attempt *cutover.Cutover) error {
	if len(run.definitions.tenantSequences) == 0 && !run.definitions.hasNewSequences {
		return attempt.Run(ctx)
	}
	return run.source.SequenceChecks.Use(ctx, func(source *pgx.Conn) error {
		sequences := tenantsequence.Transfer{Names: run.definitions.tenantSequences, Lease: run.Lease, Source: source, Target: attempt.Target}
		// It is the first step, because it shares the drain's timeout.
		attempt.SealedSteps = slices.Insert(attempt.SealedSteps, 0, cutover.SealedStep{Name: "sequences", Run: sequences.MovePositions})
		return attempt.Run(ctx)
	})
}
