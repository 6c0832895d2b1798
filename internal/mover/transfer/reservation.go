package transfer

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// getReserveSQL returns a statement that keeps other tenants from creating a parent of link with one of the keys
// in the text array keysSQL, until the import ends. Unlike a recorded key, it gives no row to the tenant.
func (side Side) getReserveSQL(link *tenancy.ParentLink, keysSQL string) string {
	return fmt.Sprintf(`INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, %s)
		SELECT DISTINCT ON (i.identifier) %s, '', '', i.identifier, %s FROM unnest(%s) k(key), LATERAL (SELECT %s || '/' || %s) i(identifier)
		WHERE k.key IS NOT NULL AND NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.key = i.identifier AND d.relation = '' AND d.tenant || '' = %[2]s OFFSET 0)`,
		fence.ClaimColumns, pg.QuoteLiteral(side.Tenant), fence.GetClaimValuesSQL(link, "k.key"), keysSQL, link.GetKeyHashExpression("k.key"), link.GetKeyDigestExpression("k.key"))
}

// getSkippedKeysSQL returns a source query for the keys that selected rows name through link,
// although a later alternative decides their owner.
func (side Side) getSkippedKeysSQL(link *tenancy.ParentLink, sourceSQL string) string {
	return fmt.Sprintf("SELECT DISTINCT (%s)::text FROM (SELECT %s AS %s %s AND %s) c;",
		link.GetParentValue("c"), side.GetValueSQL(link.Column), link.Column.Quote(), sourceSQL, link.GetSkippedPredicate(Alias))
}
