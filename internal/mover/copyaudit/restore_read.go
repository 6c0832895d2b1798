package copyaudit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const alias = transfer.Alias

// readCandidates returns the undecided keys that have preserved rows, with parent tables before their children.
func (restoration *Restoration) readCandidates(ctx context.Context) (pages []page, err error) {
	lease, byTable := restoration.Applier.Lease, map[string][]*candidate{}
	err = restoration.Applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, "SELECT "+preservedKeySQL+`, is_missing, NOT is_explained FROM cellshift.copy_audit_difference
			WHERE tenant = $1 AND epoch = $2 AND restore_request < $3 AND old_rows IS NOT NULL AND restore_state NOT IN ('restored', 'superseded')`,
			lease.Tenant, lease.Epoch, restoration.Request) // ForEachRow reports the error.
		var row candidate
		_, err := pgx.ForEachRow(rows, []any{&row.ID, &row.Table, &row.Key, &row.Description, &row.State, &row.Reason, nil, &row.OwnerRows, &row.wasMissing, &row.isLogComplete}, func() error {
			current := row
			current.refusal = restoration.refusals[row.ID]
			current.isLogComplete = row.isLogComplete && restoration.ContinuousTables[row.Table] != nil && restoration.pendingTryCount < maxPendingTryCount
			current.wasShownUnchanged = current.Reason == unchangedKeyReason
			current.isConfirmed = slices.ContainsFunc(restoration.Confirmed, row.isSelectedBy)
			byTable[row.Table] = append(byTable[row.Table], &current)
			return nil
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read cellshift.copy_audit_difference: %w", err)
	}
	for _, table := range slices.Concat(restoration.Applier.Catalog.Shared, restoration.Applier.Catalog.Owned) {
		for candidates := range slices.Chunk(byTable[table.GetName()], restorePageSize) {
			for _, candidate := range candidates {
				candidate.table = table
			}
			current := page{table: table, candidates: candidates}
			for _, read := range []func(context.Context, page) error{restoration.readOldCopy, restoration.readPreservedRows, restoration.readOwner} {
				if err := read(ctx, current); err != nil {
					return nil, fmt.Errorf("table %s: %w", table.GetName(), err)
				}
			}
			pages = append(pages, current)
		}
	}
	return pages, nil
}

func (page page) listKeys() []changelog.Key {
	return sliceutil.Map(page.candidates, (*candidate).getKey)
}

// visitRows runs a query whose first column is a key of the page, and whose other columns are scanned into destinations.
func (page page) visitRows(ctx context.Context, querier pg.Querier, query string, destinations []any, visit func(*candidate)) error {
	byKey := map[changelog.Key]*candidate{}
	for _, candidate := range page.candidates {
		byKey[candidate.getKey()] = candidate
	}
	var key []string
	rows, _ := querier.Query(ctx, query, pgx.QueryExecModeExec) // ForEachRow reports the error.
	_, err := pgx.ForEachRow(rows, append([]any{&key}, destinations...), func() error {
		// A key's text can differ from that of an equal key, such as 1.0 from 1.00. The write of such a row then fails.
		if candidate := byKey[changelog.NewKey(key...)]; candidate != nil {
			visit(candidate)
		}
		return nil
	})
	return err
}

func listStoredColumns(table *transfer.Table) []tenancy.Column {
	return slices.DeleteFunc(slices.Clone(table.Source.Columns), func(column tenancy.Column) bool { return column.Generated })
}

// getValuesSQL returns the rowValues of the selected row.
func getValuesSQL(table *transfer.Table, side transfer.Side) string {
	return "ARRAY[" + transfer.JoinColumns(listStoredColumns(table), func(column tenancy.Column) string {
		return side.GetSourceValueSQL(column) + `::text COLLATE "C"`
	}) + "]::text[]"
}

// readOldCopy sets the oldCopyEvidence. An unchanged row replaces its stored text, because it has followed the migrations since.
func (restoration *Restoration) readOldCopy(ctx context.Context, current page) error {
	side := current.table.Target
	areParentsUnchanged := "true"
	for _, reference := range side.References {
		if parent := reference.Parent; parent.Kind == tenancy.KindOwned && parent != restoration.RootTable && !reference.AllowsDangling {
			areParentsUnchanged += fmt.Sprintf(" AND ((%s) IS NOT TRUE OR EXISTS (SELECT FROM %s p WHERE %s AND %s))",
				reference.GetNamingPredicate(alias), parent.GetRelation(), reference.GetJoinCondition(alias, "p"), fence.GetPrecedesSealPredicate(side.Tenant, "p"))
		}
	}
	query := fmt.Sprintf("SELECT %s, %s, %s %s AND %s AND %s", side.GetKeySQL(side.Key), getValuesSQL(current.table, side), areParentsUnchanged,
		side.GetKeysSQL(current.listKeys()), side.GetCopiedPredicate(), fence.GetPrecedesSealPredicate(side.Tenant, alias))
	for _, candidate := range current.candidates {
		candidate.oldCopyEvidence = oldCopyEvidence{}
	}
	var values rowValues
	var hasUnchangedParents bool
	return restoration.Applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		return current.visitRows(ctx, conn, query, []any{&values, &hasUnchangedParents}, func(candidate *candidate) {
			if !candidate.isUnchanged {
				candidate.preserved, candidate.oldCopyEvidence = nil, oldCopyEvidence{isUnchanged: true, areParentsUnchanged: true}
			}
			candidate.preserved = append(candidate.preserved, values)
			candidate.areParentsUnchanged = candidate.areParentsUnchanged && hasUnchangedParents
		})
	})
}

// readPreservedRows parses the stored text of the rows that the old copy no longer has.
func (restoration *Restoration) readPreservedRows(ctx context.Context, current page) error {
	current = current.filterCandidates(func(candidate *candidate) bool { return !candidate.isUnchanged })
	if len(current.candidates) == 0 {
		return nil
	}
	lease, keys, side := restoration.Applier.Lease, differencePage{keys: current.listKeys()}, current.table.Target
	recordsSQL := fmt.Sprintf(`SELECT stored.key, old_rows, old_layout, %s AS is_current FROM cellshift.copy_audit_difference stored JOIN %s USING (key_digest)
		WHERE stored.tenant = %s AND stored.epoch = %d AND stored.relation = %s`,
		side.GetLayoutMatchSQL("old_layout"), keys.getKeysSQL(), pg.QuoteLiteral(lease.Tenant), lease.Epoch, pg.QuoteLiteral(current.table.GetName()))
	query := fmt.Sprintf(`SELECT stored.key, %s FROM (%s) stored, unnest(CASE WHEN is_current THEN old_rows END::%s[]) %s`,
		getValuesSQL(current.table, side), recordsSQL, side.Name.Quote(), alias)
	var values rowValues
	var storedColumns string
	err := restoration.Applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		outdatedSQL := "SELECT key, coalesce(old_layout ->> 'names', 'unknown') FROM (" + recordsSQL + ") stored WHERE NOT is_current"
		if err := current.visitRows(ctx, conn, outdatedSQL, []any{&storedColumns}, func(candidate *candidate) {
			candidate.refusal = "the stored rows do not fit the table's current columns: theirs are " + storedColumns
		}); err != nil {
			return err
		}
		return current.visitRows(ctx, conn, query, []any{&values}, func(candidate *candidate) { candidate.preserved = append(candidate.preserved, values) })
	})
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError || !transfer.IsDataError(err) {
		return err
	}
	for _, candidate := range current.candidates {
		candidate.refusal = "the stored rows do not fit the table's current columns: " + serverError.Message
	}
	return nil
}

// readOwner reads the owner's rows, and withdraws the confirmation of those that have changed since they were shown.
func (restoration *Restoration) readOwner(ctx context.Context, current page) error {
	side, shownRows := current.table.Source, map[*candidate][]string{}
	for _, candidate := range current.candidates {
		shownRows[candidate], candidate.OwnerRows = candidate.OwnerRows, nil
	}
	isOfTenantSQL := "true" // An immutable row is every tenant's.
	if side.Kind != tenancy.KindShared {
		isOfTenantSQL = fmt.Sprintf("coalesce(%s = %s, false)", side.GetOwnerExpression(alias), pg.QuoteLiteral(side.Tenant))
	}
	query := fmt.Sprintf(`SELECT %s, %s, %s::text COLLATE "C", %s,
		format('tableoid = %%L AND ctid = %%L AND xmin = %%L', `+alias+`.tableoid, `+alias+`.ctid, `+alias+`.xmin) %s ORDER BY 3`,
		side.GetKeySQL(side.Key), getValuesSQL(current.table, side), side.GetStoredRowSQL(alias), isOfTenantSQL, side.GetKeysSQL(current.listKeys()))
	var values rowValues
	var text, version string
	var isOfTenant bool
	err := restoration.Applier.Source.Use(ctx, func(conn *pgx.Conn) error {
		return current.visitRows(ctx, conn, query, []any{&values, &text, &isOfTenant, &version}, func(candidate *candidate) {
			if isOfTenant {
				candidate.owned, candidate.OwnerRows, candidate.ownerVersion = append(candidate.owned, values), append(candidate.OwnerRows, text), version
			} else if side.KeyIsUnique {
				candidate.refusal = "the owner's row with this key is not the tenant's"
			}
		})
	})
	for _, candidate := range current.candidates {
		candidate.isConfirmed = candidate.isConfirmed && slices.Equal(shownRows[candidate], candidate.OwnerRows)
	}
	return err
}
