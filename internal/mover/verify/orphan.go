package verify

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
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
			err := target.Use(ctx, func(conn *pgx.Conn) (err error) {
				description, err = findOrphan(ctx, conn, link, link.Child.GetRelation(), "true")
				return err
			})
			if err != nil {
				return "", err
			} else if description != "" {
				return table.GetName() + " has an orphan on the target: " + description, nil
			}
		}
	}
	return "", nil
}

// findOrphan describes a row of relation, called t, that satisfies filter, lacks link's parent, and that no import accounts for, or returns "".
func findOrphan(ctx context.Context, conn *pgx.Conn, link *tenancy.ParentLink, relation, filter string) (description string, err error) {
	query := pg.FormatSQL(`SELECT t.@column@::text FROM @child@ t WHERE @filter@ AND t.@column@ IS NOT NULL AND NOT EXISTS (SELECT FROM @parent@ p WHERE @is_linked@)
		AND NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.relation = @parent_name@ AND d.key = t.@column@::text)`, pg.Operands{
		"column": link.Column.Quote(), "child": relation, "filter": filter, "parent": link.Parent.GetRelation(),
		"is_linked": link.GetJoinCondition("t", "p"), "parent_name": pg.QuoteLiteral(link.Parent.Name.String()),
	})
	var parentKey string
	// MATERIALIZED keeps the limit from selecting a plan that expects an early match.
	err = conn.QueryRow(ctx, "WITH orphan AS MATERIALIZED ("+query+") TABLE orphan LIMIT 1", pgx.QueryExecModeExec).Scan(&parentKey)
	if errors.Is(err, pgx.ErrNoRows) {
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("search %s for orphans: %w", link.Child.Name, err)
	}
	return fmt.Sprintf("%s = %s is not in %s", link.Column.Name, parentKey, link.Parent.Name), nil
}
