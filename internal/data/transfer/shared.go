package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const sharedPageSize = 10_000

// ListCopiedKeys returns those changed keys of a shared table, or all if changed is nil, that this move inserted on the target.
func (applier *Applier) ListCopiedKeys(ctx context.Context, table *Table, changed []changelog.Key) ([]changelog.Key, error) {
	restriction := ""
	if changed != nil {
		restriction = fmt.Sprintf(" AND i.key IN (SELECT %s FROM %s)", table.Target.GetKeySQL(table.Target.Key), GetKeyRelationSQL(table.Target.Key, changed))
	}
	return queryKeys(ctx, applier.Target, "SELECT i.key FROM cellshift.imported_shared_row i WHERE "+table.Target.getCheckpointPredicate("i")+restriction)
}

// RefreshSharedRows copies again the rows of a result of ListCopiedKeys. Rows that the target had before are never changed.
func (applier *Applier) RefreshSharedRows(ctx context.Context, table *Table, imported []changelog.Key) error {
	for page := range slices.Chunk(imported, sharedPageSize) {
		existing, err := queryKeys(ctx, applier.Source, "SELECT "+table.Source.GetKeySQL(table.Source.Key)+" "+table.Source.getOwnedKeysSQL(page))
		if err != nil {
			return err
		}
		if len(existing) < len(page) {
			// A row that the source has deleted stays while anything on the target references it.
			err = applier.UseTarget(ctx, func(conn *pgx.Conn) error {
				_, err := DeleteUnreferencedRows(ctx, conn, table.Target,
					table.Target.getKeyPredicate(table.Target.Key, page)+" AND NOT "+table.Target.getKeyPredicate(table.Target.Key, existing))
				return err
			})
		}
		if err == nil && len(existing) > 0 {
			err = applier.runResolvingConflicts(ctx, transfer{items: []item{{table: table, keys: existing}}, updates: true})
		}
		if err != nil {
			return fmt.Errorf("refresh shared rows of %s: %w", table.GetName(), err)
		}
	}
	return nil
}

// ReleaseKeptRows makes the immutable rows that an abort has left the cell's own, if the tenant has had another owner since.
// That owner can have other rows with their keys.
func ReleaseKeptRows(ctx context.Context, conn *pgx.Conn, lease fence.Lease) error {
	if _, err := conn.Exec(ctx, "DELETE FROM cellshift.imported_shared_row WHERE tenant = $1 AND kept_epoch <> $2", lease.Tenant, lease.Epoch); err != nil {
		return fmt.Errorf("release the immutable rows of an earlier move: %w", err)
	}
	return nil
}

// ConvertAssignments records, as copies of this import, the rows that it has assigned in tables which the tenancy file
// has since declared immutable or synchronized. The rows of a former owner are no copies, and stay.
func ConvertAssignments(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, tenant domain.TenantKey) error {
	var script strings.Builder
	for _, table := range schema.Tables {
		if table.Kind != tenancy.KindShared {
			continue
		}
		side := Side{Table: table, Tenant: tenant}
		script.WriteString(pg.FormatSQL(`WITH former AS (DELETE FROM cellshift.row_assignment WHERE tenant = @tenant@ AND relation = @assignment_relation@
				AND NOT EXISTS (SELECT FROM cellshift.lease WHERE tenant = @tenant@ AND has_retained_rows) RETURNING key, is_adopted)
			INSERT INTO cellshift.imported_shared_row SELECT @tenant@, @relation@, @key@ FROM former JOIN @table@ @alias@ ON @is_match@ WHERE NOT former.is_adopted ON CONFLICT DO NOTHING;`, pg.Operands{
			"tenant": pg.QuoteLiteral(tenant), "assignment_relation": table.GetAssignmentRelation(), "relation": pg.QuoteLiteral(table.Name.String()),
			"key": side.GetKeySQL(table.Key), "table": table.GetRelation(), "alias": Alias, "is_match": table.GetAssignmentKeyMatch(Alias, "former.key"),
		}))
	}
	if script.Len() == 0 {
		return nil
	}
	if _, err := conn.Exec(ctx, script.String()); err != nil {
		return fmt.Errorf("convert the assignments of immutable and synchronized tables: %w", err)
	}
	return nil
}

// DeleteUnreferencedRows deletes the rows of a shared table that satisfy predicate, were
// inserted by the tenant's import, and are referenced by no row. conn must be in a transaction.
func DeleteUnreferencedRows(ctx context.Context, conn *pgx.Conn, table Side, predicate string) (rowCount int64, err error) {
	predicate += " AND " + table.getCopiedPredicate(Alias)
	// The row locks wait for, and then exclude, transactions that add a reference.
	script := "SELECT count(*) FROM (SELECT " + table.getFromSQL(predicate) + " FOR UPDATE) locked;"
	for _, reference := range table.ReferencedBy {
		predicate += " AND NOT " + tenancy.ReferrerSearch{Reference: reference}.GetExistsPredicate(Alias)
	}
	tag, err := conn.Exec(ctx, script+fmt.Sprintf(`WITH deleted AS (DELETE %s RETURNING %s AS key)
		DELETE FROM cellshift.imported_shared_row i USING deleted WHERE %s AND i.key = deleted.key`,
		table.getFromSQL(predicate), table.GetKeySQL(table.Key), table.getCheckpointPredicate("i")))
	if err == nil {
		err = table.CheckDeletionTriggers(ctx, conn)
	}
	return tag.RowsAffected(), err
}

// AreReferencesSettled reports whether SettleReferences has nothing to do for the transfers that have ended.
func (applier *Applier) AreReferencesSettled() bool { return applier.referencesAreSettled.Load() }

// SettleReferences copies the shared rows that imported rows reference and the target
// lacks. It returns a description of a referenced row that is still missing, or "".
func (applier *Applier) SettleReferences(ctx context.Context) (missing string, err error) {
	for _, reference := range applier.Catalog.references {
		reference.acceptedKeys = map[changelog.Key]bool{}
	}
	// Copied shared rows can reference further ones.
	for !applier.referencesAreSettled.Swap(true) {
		groups := map[string][]*reference{}
		for _, reference := range applier.Catalog.references {
			name := reference.parent.GetName() + " (" + reference.getColumnName() + ")"
			groups[name] = append(groups[name], reference)
		}
		for name, group := range groups {
			missingKeys, err := applier.settleReferenceGroup(ctx, group)
			if err != nil {
				applier.referencesAreSettled.Store(false)
				return "", fmt.Errorf("settle references to %s: %w", name, err)
			}
			if len(missingKeys) > 0 {
				missing = fmt.Sprintf("%d rows of %s that the tenant references to exist on the target, such as %s", len(missingKeys), name, missingKeys[0])
			}
		}
		if missing != "" {
			applier.referencesAreSettled.Store(false)
			break
		}
	}
	return missing, nil
}

// settleReferenceGroup handles the references to one key of one table.
func (applier *Applier) settleReferenceGroup(ctx context.Context, group []*reference) (missing []changelog.Key, err error) {
	first := group[0]
	table := first.parent
	pendingSQL := fmt.Sprintf("FROM cellshift.detached_parent d WHERE %s AND d.parent_column = %s", table.Target.getCheckpointPredicate("d"), pg.QuoteLiteral(first.getColumnName()))
	isAbsent := "NOT EXISTS (SELECT " + table.Target.getFromSQL(first.getMatchSQL(first.parentColumns, "d.key")) + ")"
	// One snapshot divides the records, so that a row which appears meanwhile is in one of the parts.
	records, err := queryKeys(ctx, applier.Target, "SELECT DISTINCT ("+isAbsent+")::text || d.key::text[] "+pendingSQL)
	if err != nil {
		return nil, err
	}
	var pending, present []changelog.Key
	for _, record := range records {
		if values := record.GetValues(); values[0] == "true" {
			pending = append(pending, changelog.NewKey(values[1:]...))
		} else {
			present = append(present, changelog.NewKey(values[1:]...))
		}
	}
	if err := applier.settlePresentKeys(ctx, first, pendingSQL+" AND NOT "+isAbsent, present); err != nil || len(pending) == 0 {
		return nil, err
	}
	for page := range slices.Chunk(pending, sharedPageSize) {
		if err := applier.insertSharedRows(ctx, table, first.parentColumns, page); err != nil {
			return nil, err
		}
	}
	isRequired := []string{"false"}
	for _, reference := range group {
		if reference.isRequired {
			isRequired = append(isRequired, "EXISTS (SELECT "+reference.child.Target.getFromSQL(reference.getMatchSQL(reference.columns, "d.key"))+")")
		}
	}
	// Only keys that this call has tried to copy are settled; a concurrent chunk may add others.
	err = applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		attempted := first.getRecordRestriction(pending)
		deferSQL := ""
		if slices.ContainsFunc(group, func(reference *reference) bool { return !reference.isRequired }) {
			deferSQL = first.getDeferSQL(pendingSQL+attempted+" AND "+isAbsent) + ";"
		}
		if _, err := conn.Exec(ctx, deferSQL+fmt.Sprintf("DELETE %s%s AND CASE WHEN %s THEN NOT (%s) ELSE true END", pendingSQL, attempted, isAbsent, strings.Join(isRequired, " OR "))); err != nil {
			return err
		}
		missing, err = collectKeys(ctx, conn, "SELECT DISTINCT d.key::text[] "+pendingSQL+attempted)
		return err
	})
	return missing, err
}

// insertSharedRows copies the source rows whose columns have the given values.
func (applier *Applier) insertSharedRows(ctx context.Context, table *Table, columns []tenancy.Column, values []changelog.Key) error {
	source := table.Source
	keys, err := queryKeys(ctx, applier.Source, "SELECT "+source.GetKeySQL(source.Key)+" "+source.getFromSQL(source.getKeyPredicate(columns, values)))
	if err != nil || len(keys) == 0 {
		return err
	}
	recordSQL := fmt.Sprintf("INSERT INTO cellshift.imported_shared_row SELECT %s, %s, %s FROM %s ON CONFLICT DO NOTHING",
		pg.QuoteLiteral(source.Tenant), pg.QuoteLiteral(table.GetName()), table.Target.GetKeySQL(source.Key), GetKeyRelationSQL(source.Key, keys))
	err = applier.runResolvingConflicts(ctx, transfer{items: []item{{table: table, keys: keys}}, getEpilogue: func(int, Volume) string { return recordSQL }})
	if err != nil {
		// A concurrent move of another tenant may have inserted the same row.
		present, queryErr := queryKeys(ctx, applier.Target, "SELECT "+table.Target.GetKeySQL(columns)+" "+table.Target.getFromSQL(table.Target.getKeyPredicate(columns, values)))
		if queryErr == nil && len(present) > 0 {
			remaining := slices.DeleteFunc(slices.Clone(values), func(key changelog.Key) bool { return slices.Contains(present, key) })
			if len(remaining) < len(values) {
				if err := applier.acceptPresentRows(ctx, table, columns, present); err != nil {
					return err
				}
				return applier.insertSharedRows(ctx, table, columns, remaining)
			}
		}
	}
	return err
}

func queryKeys(ctx context.Context, pool *pg.Pool, query string) (keys []changelog.Key, err error) {
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		keys, err = collectKeys(ctx, conn, query)
		return err
	})
	return keys, err
}
