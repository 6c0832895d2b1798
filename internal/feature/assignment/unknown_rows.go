package assignment

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// Only its owner knows which shared rows a tenant has taken from a restored cell. Until that has answered, a record of
// cellshift.departed_row with an empty key stands for all shared rows, and so makes them read-only.
const isUnknownRowsRecord = "key = '{}'"

// FenceUnknownRows makes all shared rows of conn read-only, until Rebuild has found those that tenants have taken.
// It revokes the admissions, because a write that waits for the server's confirmation can have a plan without the lookup.
func FenceUnknownRows(ctx context.Context, conn *pgx.Conn, tenants ...domain.TenantKey) error {
	if err := executeSQL(ctx, conn, getUnknownRowsSQL(tenants...)+"; SELECT cellshift.refresh_assignment_flag(), cellshift.revoke_admissions(NULL)"); err != nil {
		return fmt.Errorf("make the shared rows read-only: %w", err)
	}
	return nil
}

func getUnknownRowsSQL(tenants ...domain.TenantKey) string {
	return fmt.Sprintf("INSERT INTO cellshift.departed_row SELECT '{}', 0, unnest(%s::text[]) ON CONFLICT DO NOTHING", pg.QuoteArray(tenants))
}

// ListTenantsWithUnknownRows returns the tenants for which FenceUnknownRows still applies.
func ListTenantsWithUnknownRows(ctx context.Context, conn *pgx.Conn) ([]domain.TenantKey, error) {
	rows, _ := conn.Query(ctx, "SELECT tenant FROM cellshift.departed_row WHERE "+isUnknownRowsRecord, pgx.QueryExecModeExec) // CollectRows reports the error.
	return pgx.CollectRows(rows, pgx.RowTo[domain.TenantKey])
}

// ReleaseUnknownRows undoes FenceUnknownRows for tenant.
func ReleaseUnknownRows(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	return executeSQL(ctx, conn, "DELETE FROM cellshift.departed_row WHERE tenant = "+pg.QuoteLiteral(tenant)+" AND "+isUnknownRowsRecord)
}

// FindUnknownRows replaces the effect of FenceUnknownRows with records of the rows that the owner names. It follows the tenant's seal.
func (rebuild Rebuild) FindUnknownRows(ctx context.Context, conn *pgx.Conn) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: beginSQL}, func(pgx.Tx) error {
		if err := rebuild.askOwner(ctx, conn, false); err != nil {
			return err
		}
		return ReleaseUnknownRows(ctx, conn, rebuild.Tenant)
	})
}

// requireKnownRows keeps a move from taking the outdated version of a row that has left the cell.
func requireKnownRows(ctx context.Context, conn *pgx.Conn) error {
	tenants, err := ListTenantsWithUnknownRows(ctx, conn)
	if len(tenants) > 0 {
		return fmt.Errorf("the cell was restored, and the owner of tenant %q has not yet named the shared rows that have left: see `cellshift cell list`", tenants[0])
	}
	return err
}
