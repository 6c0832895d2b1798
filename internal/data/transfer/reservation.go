package transfer

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// getReserveSQL returns a statement that keeps other tenants from creating a parent of link with one of the keys
// in the text array keysSQL, until the import ends. Unlike a recorded key, it gives no row to the tenant.
func (side Side) getReserveSQL(link *tenancy.ParentLink, keysSQL string) string {
	return pg.FormatSQL(`INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, @claim_columns@)
		SELECT DISTINCT ON (i.identifier) @tenant@, '', '', i.identifier, @claim_values@ FROM unnest(@keys@) k(key), LATERAL (SELECT (@hash@)::text || '/' || (@digest@)::text) i(identifier)
		WHERE k.key IS NOT NULL AND NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.key = i.identifier AND d.relation = '' AND d.tenant = @tenant@ OFFSET 0)`, pg.Operands{
		"claim_columns": fence.ClaimColumns, "tenant": pg.QuoteLiteral(side.Tenant), "claim_values": fence.GetClaimValuesSQL(link, "k.key"),
		"keys": keysSQL, "hash": link.GetKeyHashExpression("k.key"), "digest": link.GetKeyDigestExpression("k.key"),
	})
}

// getSkippedKeysSQL returns a source query for the keys that selected rows name through link,
// although a later alternative decides their owner.
func (side Side) getSkippedKeysSQL(link *tenancy.ParentLink, sourceSQL string) string {
	return fmt.Sprintf("SELECT DISTINCT (%s)::text FROM (SELECT %s AS %s %s AND %s) c;",
		link.GetParentValue("c"), side.GetValueSQL(link.Column), link.Column.Quote(), sourceSQL, link.GetSkippedPredicate(Alias))
}
