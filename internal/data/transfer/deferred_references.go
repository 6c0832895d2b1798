package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Without a foreign key, an imported row can name a shared row that the source gets only later. The record of such a key in
// cellshift.detached_parent is deferred: it has another parent_column, so that SettleReferences ignores it until the row is logged.

// getDeferredName returns the parent_column of deferred records. It has the types, because a key can be invalid in a later one.
func (reference *reference) getDeferredName() string {
	return "deferred " + reference.getColumnName() + ": " + JoinColumns(reference.parentColumns, tenancy.Column.GetBaseType)
}

// getDeferSQL returns a statement that adds a deferred record for each of fromSQL's records, which are called d.
func (reference *reference) getDeferSQL(fromSQL string) string {
	return reference.parent.Target.getDetachSQL(reference.getDeferredName(), "SELECT DISTINCT d.key "+fromSQL, nil)
}

// ResumeReferences makes SettleReferences copy those of a shared table's changed rows that a deferred record names.
func (applier *Applier) ResumeReferences(ctx context.Context, table *Table, changed []changelog.Key) error {
	for _, reference := range applier.Catalog.listDeferrableReferences(table) {
		columns := reference.parentColumns
		values := changed
		if !slices.Equal(columns, table.Source.Key) {
			var err error
			values, err = queryKeys(ctx, applier.Source, fmt.Sprintf("SELECT %s %s AND num_nulls(%s) = 0",
				table.Source.GetKeySQL(columns), table.Source.GetKeysSQL(changed), JoinColumns(columns, qualifyColumn)))
			if err != nil {
				return fmt.Errorf("read the changed rows of %s: %w", table.GetName(), err)
			}
		}
		isChanged := fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s)", GetKeyRelationSQL(columns, values), reference.getMatchSQL(columns, "d.key"))
		if err := applier.resumeRecords(ctx, reference, isChanged); err != nil {
			return err
		}
	}
	return nil
}

// ResumeAllReferences is ResumeReferences for when changes may have been missed.
func (applier *Applier) ResumeAllReferences(ctx context.Context, table *Table) error {
	for _, reference := range applier.Catalog.listDeferrableReferences(table) {
		if err := applier.resumeRecords(ctx, reference, "true"); err != nil {
			return err
		}
	}
	return nil
}

// resumeRecords ends the deferral of the reference's records, called d, that satisfy predicate.
func (applier *Applier) resumeRecords(ctx context.Context, reference *reference, predicate string) error {
	// OFFSET keeps predicate from converting the keys of other records.
	statement := pg.FormatSQL(`UPDATE cellshift.detached_parent SET parent_column = @name@ WHERE ctid = ANY (ARRAY(SELECT d.location
		FROM (SELECT d.ctid AS location, d.key FROM cellshift.detached_parent d WHERE @is_recorded@ AND d.parent_column = @deferred_name@ OFFSET 0) d WHERE @predicate@))`, pg.Operands{
		"name": pg.QuoteLiteral(reference.getColumnName()), "deferred_name": pg.QuoteLiteral(reference.getDeferredName()),
		"is_recorded": reference.parent.Target.getCheckpointPredicate("d"), "predicate": predicate,
	})
	return applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		// One query string is one transaction, and one round trip of the pause.
		tag, err := conn.Exec(ctx, fence.GetLeaseCheckSQL(applier.Lease)+";"+statement)
		if err != nil {
			return fmt.Errorf("resume the references to %s: %w", reference.parent.GetName(), err)
		}
		if tag.RowsAffected() > 0 {
			applier.referencesAreSettled.Store(false)
		}
		return nil
	})
}

// listDeferrableReferences returns, by getColumnName, one reference for each key of parent that a row can name in vain.
func (catalog *Catalog) listDeferrableReferences(parent *Table) map[string]*reference {
	references := map[string]*reference{}
	for _, reference := range catalog.references {
		if reference.parent == parent && !reference.isRequired {
			references[reference.getColumnName()] = reference
		}
	}
	return references
}

// HasDeferrableReference reports whether a row of the table can name a shared row that does not exist.
func (table *Table) HasDeferrableReference() bool {
	return slices.ContainsFunc(table.references, func(reference *reference) bool { return reference.link == nil && !reference.isRequired })
}
