package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// CheckNullOwners repeats checkNullOwners and checkUnreferencedRows before a cutover.
func CheckNullOwners(ctx context.Context, request Request) ([]*cellshiftv1.Problem, error) {
	sessions := newSessionPool(request)
	defer sessions.close()
	return (&run{Request: request, sessions: sessions}).runStages(ctx, []check{(*run).checkNullOwners, (*run).checkUnreferencedRows})
}

// checkNullOwners refuses rows whose owner columns are NULL. No chunk and no round reads them, and the tenant can give them their owner after the move.
func (r *run) checkNullOwners(ctx context.Context) ([]*problem, error) {
	checker := &refcheck.Checker{
		Tenant: r.Tenant, IsRevert: r.IsRevert,
		Source: refcheck.Cell{Name: r.SourceName, Schema: r.SourceSchema, Pool: r.Source},
		Target: refcheck.Cell{Name: r.TargetName, Schema: r.TargetSchema, Pool: r.Target},
	}
	return collectProblems(ctx, r.SourceSchema.Tables, func(ctx context.Context, table *tenancy.Table) ([]*problem, error) {
		violations, err := r.scanNullOwners(ctx, checker, table)
		if err != nil {
			return nil, fmt.Errorf("search table %s for rows without an owner: %w", table.Name, err)
		}
		if len(violations) == 0 {
			return nil, nil
		}
		return []*problem{newBlocker("reference", violations[0].Description, violations[0].Remedy)}, nil
	})
}

// scanNullOwners stops at the first range of table that has a violation.
func (r *run) scanNullOwners(ctx context.Context, checker *refcheck.Checker, table *tenancy.Table) (violations []refcheck.Violation, err error) {
	predicate := table.GetNullOwnerPredicate(rowAlias)
	if predicate == "" {
		return nil, nil
	}
	var ranges []tenancy.RowFilter
	err = r.useSource(ctx, func(conn *pgx.Conn) (err error) {
		ranges, err = keySet{table: table, relation: table.GetRelation(), rowFilter: predicate, expressions: []string{"true"}}.splitIntoRanges(ctx, conn)
		return err
	})
	checkRange := checker.CheckNullOwners
	if r.needsIsolation {
		checkRange = checker.CheckOmittedNullOwners
	}
	for index := 0; index < len(ranges) && err == nil && len(violations) == 0; index++ {
		err = r.sessions.useCapacity(ctx, func() (err error) {
			violations, err = checkRange(ctx, table, ranges[index])
			return err
		})
	}
	return violations, err
}
