package fence

import (
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// GetPrecedesSealPredicate is true only for a row, called alias, that was last written before the cell's latest seal of tenant. It is never NULL.
func GetPrecedesSealPredicate(tenant domain.TenantKey, alias string) string {
	return "coalesce(cellshift.find_latest_writer(" + alias + ".xmin) < (SELECT cellshift.find_seal_xid(" + pg.QuoteLiteral(tenant) + ")), false)"
}
