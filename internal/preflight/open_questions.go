package preflight

import (
	"context"
	"slices"

	"github.com/cellshift/cellshift/internal/feature/tenantsequence"
)

// checkOpenQuestions requires the tenancy file to say what each unresolved column and each standalone sequence is.
func (r *run) checkOpenQuestions(ctx context.Context) (problems []*problem, err error) {
	var plan tenantsequence.Plan
	err = r.sessions.useSession(ctx, func(current session) (err error) {
		plan, err = tenantsequence.Move{Tenant: r.Tenant, Rules: r.SourceSchema.Sequences,
			Source: current.source, Target: current.target, SourceName: r.SourceName, TargetName: r.TargetName}.CreatePlan(ctx)
		if err == nil {
			problems, err = r.checkSequenceOrder(ctx, current)
		}
		return err
	})
	for _, question := range slices.Concat(r.SourceSchema.OpenQuestions, plan.Questions) {
		problems = append(problems, newBlocker("tenancy", question.Description, question.Remedy))
	}
	return problems, err
}
