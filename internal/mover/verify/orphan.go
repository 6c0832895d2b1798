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
			query := fmt.Sprintf(`SELECT t.%s::text FROM %s t WHERE t.%[1]s IS NOT NULL AND NOT EXISTS (SELECT FROM %[3]s p WHERE %s)
				AND NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.relation = %s AND d.key = t.%[1]s::text) LIMIT 1`,
				link.Column.Quote(), link.Child.GetRelation(), link.Parent.GetRelation(), link.GetJoinCondition("t", "p"), pg.QuoteLiteral(link.Parent.Name.String()))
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
