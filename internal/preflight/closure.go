package preflight

import (
	"context"

	"github.com/cellshift/cellshift/internal/closure"
)

// checkClosure refuses a move that would break a reference, in either direction.
func (r *run) checkClosure(ctx context.Context) ([]*problem, error) {
	checker := &closure.Checker{
		Tenant: r.Tenant, Mapping: r.mapping, Limiter: r.sessions.useCapacity,
		Source: closure.Cell{Name: r.SourceName, Schema: r.SourceSchema, Pool: r.Source},
		Target: closure.Cell{Name: r.TargetName, Schema: r.TargetSchema, Pool: r.Target},
	}
	violations, err := checker.CheckTenant(ctx)
	var problems []*problem
	for _, violation := range violations {
		problems = append(problems, newBlocker("reference", violation.Description, violation.Remedy))
	}
	return problems, err
}
