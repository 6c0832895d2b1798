package preflight

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// An application that replaces parents in two transactions always has some orphans, so only those that outlast a few searches are refused.
	maxOrphanSearchCount = 3
	orphanSearchInterval = time.Second
)

// checkOrphans refuses the rows whose parent is absent. The move repeats the search beside its copy, and is then the only one to read a large table.
func (r *run) checkOrphans(ctx context.Context) ([]*problem, error) {
	search := refcheck.OrphanSearch{Cell: refcheck.Cell{Name: r.SourceName, Schema: r.SourceSchema, Pool: r.Source}, Limiter: r.sessions.useCapacity}
	references, err := search.SelectUnproven(ctx, search.ListReferences())
	if err != nil {
		return nil, err
	}
	return collectProblems(ctx, references, func(ctx context.Context, reference *tenancy.Reference) (problems []*problem, err error) {
		if !r.reserveScan(reference.Child.GetEstimatedRows()) {
			return nil, nil
		}
		searchCount := 0
		err = search.SearchReference(ctx, reference, func(violation *refcheck.Violation) error {
			if violation == nil {
				searchCount = 0
				return nil
			}
			if searchCount++; searchCount < maxOrphanSearchCount {
				return pg.Sleep(ctx, orphanSearchInterval)
			}
			problems = []*problem{newUndeclared("reference", violation.Description, violation.Remedy, tenancy.Declaration{
				Section: "references", Entry: reference.FormatEntry("dangling: true"),
				Comment: "A row whose parent is absent may stay on its cell, as one of a history does. If the application inserts that parent later, the tenant lacks the row.",
			})}
			return errEnoughMatches
		})
		if err != nil && !errors.Is(err, errEnoughMatches) {
			return nil, fmt.Errorf("search table %s for orphans: %w", reference.Child.Name, err)
		}
		return problems, nil
	})
}
