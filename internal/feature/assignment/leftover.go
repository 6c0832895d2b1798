package assignment

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Departure describes a cell that lost a tenant without assigning its shared rows: by a cutover in format version 2, or by a forced
// seal after a restore. Those rows stayed behind. One that nothing has changed since is an earlier version of the tenant's row with its key.
type Departure struct {
	tenant      domain.TenantKey
	hasOccurred bool
}

// ReadDeparture returns the zero value unless the tenant has left conn's cell in that way.
func ReadDeparture(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) (Departure, error) {
	departure := Departure{tenant: tenant}
	// Every cutover that assigns rows is announced.
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.ownership WHERE tenant = $1 AND has_departed AND cellshift.find_seal_xid(tenant) IS NOT NULL
		AND NOT EXISTS (SELECT FROM cellshift.cutover_announcement WHERE tenant = $1))`, pgx.QueryExecModeExec, tenant).Scan(&departure.hasOccurred)
	if err != nil {
		return Departure{}, fmt.Errorf("read the departure of tenant %s: %w", tenant, err)
	}
	return departure, nil
}

// HasOccurred reports whether the cell can have rows that the tenant has left behind.
func (departure Departure) HasOccurred() bool { return departure.hasOccurred }

// GetUnchangedPredicate is true for a row, called alias, that was last written before the departure.
func (departure Departure) GetUnchangedPredicate(alias string) string {
	if !departure.HasOccurred() {
		return "false"
	}
	return fence.GetPrecedesSealPredicate(departure.tenant, alias)
}

// GetUnusedPredicate is true for a row of table, called alias, that no other tenant's row references, directly or through
// shared rows. It ignores the references from ignoredTables, and is false without a departure.
func (departure Departure) GetUnusedPredicate(table *tenancy.Table, alias string, ignoredTables ...*tenancy.Table) string {
	if !departure.HasOccurred() {
		return "false"
	}
	predicate := "true"
	referrer, ignoredTables := alias+"r", append(slices.Clone(ignoredTables), table)
	for _, reference := range table.ReferencedBy {
		child, search := reference.Child, tenancy.ReferrerSearch{Reference: reference, Tenant: departure.tenant, Alias: referrer}
		if reference.AllowsDangling || slices.Contains(ignoredTables, child) {
			continue
		}
		if child.IsAssigned {
			search.Condition = "NOT " + departure.GetUnusedPredicate(child, referrer, ignoredTables...)
		}
		predicate += " AND NOT " + search.GetExistsPredicate(alias)
	}
	return "(" + predicate + ")"
}
