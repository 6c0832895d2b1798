package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// ListCoReplicatedTenants returns the tenants other than tenant that source exports and target imports, with the same keys. The source's
// constraints keep their current rows from colliding with tenant's, so a colliding row on the target is outdated.
func ListCoReplicatedTenants(ctx context.Context, source, target pg.Querier, tenant domain.TenantKey) ([]domain.TenantKey, error) {
	listTenants := func(querier pg.Querier, state State, condition string) ([]domain.TenantKey, error) {
		rows, _ := querier.Query(ctx, fmt.Sprintf(`SELECT tenant FROM cellshift.ownership WHERE state = %s AND %s
			AND NOT EXISTS (SELECT FROM cellshift.key_mapping WHERE key_mapping.tenant = ownership.tenant)`, pg.QuoteLiteral(state), condition), pgx.QueryExecModeExec)
		tenants, err := pgx.CollectRows(rows, pgx.RowTo[domain.TenantKey])
		if err != nil {
			return nil, fmt.Errorf("list the %s tenants: %w", state, err)
		}
		return tenants, nil
	}
	imported, err := listTenants(target, StateImporting, "tenant <> "+pg.QuoteLiteral(tenant))
	if err != nil || len(imported) == 0 {
		return nil, err
	}
	return listTenants(source, StateExporting, "tenant = ANY ("+pg.QuoteArray(imported)+")")
}
