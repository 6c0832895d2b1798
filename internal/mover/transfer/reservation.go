package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// getReserveSQL returns a statement that keeps other tenants from creating a parent of link with one of the keys
// in the text array keysSQL, until the import ends. Unlike a recorded key, it gives no row to the tenant.
func (side Side) getReserveSQL(link *tenancy.ParentLink, keysSQL string) string {
	return fmt.Sprintf(`INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, claim)
		SELECT %s, '', '', k.hash, cellshift.create_claim(k.hash) FROM (SELECT DISTINCT %s FROM unnest(%s) k(key)) k(hash)
		WHERE NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.key = k.hash::text AND d.relation = '' AND d.tenant || '' = %[1]s OFFSET 0)`,
		pg.QuoteLiteral(side.Tenant), link.GetKeyHashExpression("k.key"), keysSQL)
}

// getSkippedKeysSQL returns a source query for the keys that selected rows name through link,
// although a later alternative decides their owner.
func (side Side) getSkippedKeysSQL(link *tenancy.ParentLink, sourceSQL string) string {
	return fmt.Sprintf("SELECT DISTINCT (%s)::text FROM (SELECT %s AS %s %s AND %s) c;",
		link.GetParentValue("c"), side.GetValueSQL(link.Column), link.Column.Quote(), sourceSQL, link.GetSkippedPredicate(Alias))
}

// ClaimRecordedKeys completes the records of an import that began in format version 1, which had no claims.
func (applier *Applier) ClaimRecordedKeys(ctx context.Context) error {
	return applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		var names []string
		err := conn.QueryRow(ctx, "SELECT array_agg(DISTINCT relation) FROM cellshift.detached_parent WHERE tenant = $1 AND claim IS NULL", applier.Lease.Tenant).Scan(&names)
		for _, table := range applier.Catalog.Owned {
			for _, link := range table.Target.Children {
				if err == nil && slices.Contains(names, table.GetName()) {
					_, err = conn.Exec(ctx, fmt.Sprintf("UPDATE cellshift.detached_parent d SET claim = cellshift.create_claim(%s) WHERE %s AND parent_column = %s AND claim IS NULL",
						link.GetKeyHashExpression("d.key"), table.Target.getLedgerPredicate("d"), pg.QuoteLiteral(link.ParentColumn.Name)))
				}
			}
		}
		return err
	})
}
