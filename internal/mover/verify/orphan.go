package verify

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

// FindForeignOrphan describes a target row that violates the foreign key of a parent rule
// and that no import accounts for, or returns "". No tenant owns such a row, so no
// comparison sees it. The search reads all tenants' rows.
func FindForeignOrphan(ctx context.Context, target *pg.Pool, catalog *transfer.Catalog) (description string, err error) {
	for _, table := range catalog.Owned {
		for _, link := range table.Target.Parents {
			if !link.Enforced {
				continue
			}
			query := pg.FormatSQL(`SELECT t.@column@::text FROM @child@ t WHERE t.@column@ IS NOT NULL AND NOT EXISTS (SELECT FROM @parent@ p WHERE @is_linked@)
				AND NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.relation = @parent_name@ AND d.key = t.@column@::text) LIMIT 1`, pg.Operands{
				"column": link.Column.Quote(), "child": link.Child.GetRelation(), "parent": link.Parent.GetRelation(),
				"is_linked": link.GetJoinCondition("t", "p"), "parent_name": pg.QuoteLiteral(link.Parent.Name.String()),
			})
			var parentKey string
			err := target.Use(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&parentKey) })
			if err == nil {
				return fmt.Sprintf("%s has an orphan on the target: %s = %s is not in %s", table.GetName(), link.Column.Name, parentKey, link.Parent.Name), nil
			} else if !errors.Is(err, pgx.ErrNoRows) {
				return "", fmt.Errorf("search %s for orphans: %w", table.GetName(), err)
			}
		}
	}
	return "", nil
}
