package preflight

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/indexcheck"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// findSettingDependentIndexes refuses, from a sample, most of the indexes that would stop the cutover after the whole copy.
func (r *run) findSettingDependentIndexes(ctx context.Context, source *pgx.Conn) ([]*problem, error) {
	checker, err := indexcheck.LoadChecker(ctx, source, r.SourceName, r.SourceSchema)
	if err != nil {
		return nil, err
	}
	violations, err := checker.CheckSample(ctx, source)
	return sliceutil.Map(violations, func(violation *indexcheck.Violation) *problem {
		return newBlocker("unsupported", violation.Description, violation.Remedy)
	}), err
}
