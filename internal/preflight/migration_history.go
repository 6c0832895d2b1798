package preflight

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkMigrationHistories refuses a target that has recorded fewer migrations than the source, as after a dump of the schema alone.
// Only the counts are compared, because the rows have times and keys of their own cell.
func (r *run) checkMigrationHistories(ctx context.Context) ([]*problem, error) {
	return collectProblems(ctx, listTables(r.SourceSchema, tenancy.KindLocal, tenancy.KindReference), func(ctx context.Context, table *tenancy.Table) ([]*problem, error) {
		name := fmt.Sprintf("table %s: migration history", table.Name)
		if r.IsRevert || !tenancy.IsMigrationHistory(table.Name.Name) || r.TargetSchema.GetTable(table.Name) == nil || r.SourceSchema.AllowedDifferences.Matches(name) {
			return nil, nil
		}
		var sourceCount, targetCount int64
		countSQL := "SELECT count(*) FROM " + table.GetRelation()
		if err := r.sessions.useSession(ctx, func(current session) error {
			// A migration that reaches the cells between the two queries then adds to the target's count only.
			if err := current.source.QueryRow(ctx, countSQL).Scan(&sourceCount); err != nil {
				return err
			}
			return current.target.QueryRow(ctx, countSQL).Scan(&targetCount)
		}); err != nil {
			return nil, fmt.Errorf("count the rows of %s: %w", table.Name, err)
		}
		if targetCount >= sourceCount {
			return nil, nil
		}
		return []*problem{newUndeclared("migration-history",
			fmt.Sprintf("table %s has %d rows on cell %s and %d on cell %s, where the next migration would repeat the missing ones on the tenant's rows",
				table.Name, sourceCount, r.SourceName, targetCount, r.TargetName),
			fmt.Sprintf("run the missing migrations on cell %s, or copy their rows if its schema has them; or add %q to allowed_differences in the tenancy file", r.TargetName, name),
			tenancy.NewListDeclaration(tenancy.AllowedDifferencesKey, name, "The migration tool would run none of the migrations that a cell has not recorded."))}, nil
	})
}
