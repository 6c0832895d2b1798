package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const rootAlias = "cellshift_root"

// ListRoots returns the key of every root row that is not another's descendant. The cell needs no fence.
func ListRoots(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]domain.TenantKey, error) {
	return listKeys(ctx, querier, schema, schema.Root.GetColumnOwnerExpression(rootAlias), "true")
}

// ListUnexpectedRoots returns the keys that have a root row, and no fence row or one in StateForeign. The
// second kind is a sign-up that committed while another cell claimed its key.
func ListUnexpectedRoots(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]domain.TenantKey, error) {
	return listRoots(ctx, querier, schema, "NOT EXISTS (SELECT FROM cellshift.ownership WHERE tenant = tenant_key AND state <> 'foreign')")
}

// FilterRoots returns those of keys that have a root row.
func FilterRoots(ctx context.Context, querier pg.Querier, schema *tenancy.Schema, keys []domain.TenantKey) ([]domain.TenantKey, error) {
	return listRoots(ctx, querier, schema, "tenant_key = ANY ("+pg.QuoteArray(keys)+")")
}

func listRoots(ctx context.Context, querier pg.Querier, schema *tenancy.Schema, condition string) ([]domain.TenantKey, error) {
	return listKeys(ctx, querier, schema, schema.Root.GetOwnerExpression(rootAlias), condition)
}

func listKeys(ctx context.Context, querier pg.Querier, schema *tenancy.Schema, keyExpression, condition string) ([]domain.TenantKey, error) {
	rows, _ := querier.Query(ctx, fmt.Sprintf(`SELECT DISTINCT tenant_key
		FROM (SELECT %s COLLATE "C" AS tenant_key FROM %s AS %s) AS roots
		WHERE tenant_key IS NOT NULL AND %s ORDER BY 1`,
		keyExpression, schema.Root.GetRelation(), rootAlias, condition))
	tenants, err := pgx.CollectRows(rows, pgx.RowTo[domain.TenantKey])
	if err != nil {
		return nil, fmt.Errorf("list the tenant keys of %s: %w", schema.Root.Name, err)
	}
	return tenants, nil
}

// RevokeDuplicate puts a tenant that is active at ownerEpoch into StateForeign, given that the route names owner at
// that or a later epoch. Unlike a seal, it does not mark the rows as an old copy: they are another customer's, and no purge may delete them.
func RevokeDuplicate(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, ownerEpoch domain.Epoch, owner domain.CellName) error {
	return wrapError("revocation", tenant, executeRevocation(ctx, conn, tenant, formatCall("revoke_duplicate", tenant, formatInteger(ownerEpoch), pg.QuoteLiteral(owner))))
}

// AssignKey puts a tenant that is in StateForeign at an earlier epoch into StateActive, given that the cell has claimed its key at epoch.
func AssignKey(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, epoch domain.Epoch) error {
	return wrapError("assign key", tenant, executeSQL(ctx, conn, formatCall("assign_key", tenant, formatInteger(epoch))))
}

// WaitForSignUps returns when ListUnexpectedRoots sees every root row that can still commit under a key that
// is now in StateForeign. It waits only for transactions that are committing or prepared, or have run their deferred checks early.
func WaitForSignUps(ctx context.Context, conn *pgx.Conn) error {
	if err := waitForTransactions(ctx, conn, openTransactions, getLockHolderPredicate("to_regclass('cellshift.pending_sign_up')", "RowShareLock"), nil); err != nil {
		return fmt.Errorf("wait for committing sign-ups: %w", err)
	}
	return nil
}
