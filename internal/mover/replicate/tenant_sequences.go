package replicate

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/feature/tenantsequence"
	"github.com/cellshift/cellshift/internal/mover/cutover"
)

func (cellChecks *cellChecker) getSequenceMove() tenantsequence.Move {
	return tenantsequence.Move{
		Tenant: cellChecks.Lease.Tenant, Rules: cellChecks.source.Catalog.Schema.Sequences,
		Source: cellChecks.source.Control, Target: cellChecks.target.Control, SourceName: cellChecks.source.Name, TargetName: cellChecks.target.Name,
	}
}

// checkDefinitionsAndSequences defines the tenant's sequences on the target. The plan follows the
// comparison, so checkDefinitionVersions also detects a sequence that is newer than the plan.
func (cellChecks *cellChecker) checkDefinitionsAndSequences(ctx context.Context) (*waitReason, error) {
	move := cellChecks.getSequenceMove()
	for hasExecuted := false; ; hasExecuted = true {
		difference, err := cellChecks.checkDefinitions(ctx)
		if err != nil {
			return nil, err
		}
		plan, err := move.CreatePlan(ctx)
		if err != nil {
			return nil, err
		}
		// A revert is the remedy for a move that an unresolved column has damaged.
		if specification := cellChecks.GetSpecification(); !specification.GetIsReverse() && !specification.GetIsRevert() {
			plan.Questions = slices.Concat(cellChecks.source.Catalog.Schema.OpenQuestions, plan.Questions)
		}
		switch {
		case len(plan.Questions) > 0:
			return newWaitReason("an answer: %s; remedy: %s", plan.Questions[0].Description, plan.Questions[0].Remedy), nil
		case difference != nil || len(plan.Statements) == 0:
			cellChecks.definitions.tenantSequences = plan.Names
			return difference, nil
		case hasExecuted:
			return newWaitReason("the tenant's sequences to stop changing: cell %s still needs %s", cellChecks.target.Name, plan.Statements[0]), nil
		}
		if err := move.ExecutePlan(ctx, plan, cellChecks.Lease); err != nil {
			return nil, err
		}
	}
}

// runAttempt gives attempt a connection for the tenant's sequences, if it has any.
func (cellChecks *cellChecker) runAttempt(ctx context.Context, attempt *cutover.Cutover) error {
	if len(cellChecks.definitions.tenantSequences) == 0 {
		return attempt.Run(ctx)
	}
	return cellChecks.source.SequenceChecks.Use(ctx, func(source *pgx.Conn) error {
		sequences := tenantsequence.Transfer{Names: cellChecks.definitions.tenantSequences, Lease: cellChecks.Lease, Source: source, Target: attempt.Target}
		// It is the first step, because it shares the drain's timeout.
		attempt.SealedSteps = slices.Insert(attempt.SealedSteps, 0, cutover.SealedStep{Name: "sequences", Run: sequences.MovePositions})
		return attempt.Run(ctx)
	})
}
