package verify

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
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
				description, err = findOrphan(ctx, conn, link)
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

// findOrphan describes a row that lacks link's parent, and that no import accounts for, or returns "".
func findOrphan(ctx context.Context, conn *pgx.Conn, link *tenancy.ParentLink) (description string, err error) {
	var parentKey string
	err = conn.QueryRow(ctx, link.FormatViolationQuery(link.Child.GetRelation(), "t", "true"), pgx.QueryExecModeExec).Scan(&parentKey)
	if errors.Is(err, pgx.ErrNoRows) {
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("search %s for orphans: %w", link.Child.Name, err)
	}
	return fmt.Sprintf("%s = %s is not in %s", link.Column.Name, parentKey, link.Parent.Name), nil
}
