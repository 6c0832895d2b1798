package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A shared row on the target need not be the one that the tenant requires. Someone else can have inserted it after
// the move found it missing. And another move commits a row before the shared rows that it references.

func (table *Table) referencesSharedTable() bool {
	return slices.ContainsFunc(table.references, func(reference *reference) bool { return reference.link == nil })
}

// getOtherImportPredicate is true if another tenant's import, which has not ended, has copied the selected row.
func (side Side) getOtherImportPredicate() string {
	return fmt.Sprintf(`EXISTS (SELECT FROM cellshift.imported_shared_row i WHERE i.relation = %s AND i.key = %s
		AND i.tenant = ANY (ARRAY(SELECT tenant COLLATE "default" FROM cellshift.ownership WHERE state = 'importing' AND tenant <> %s)) OFFSET 0)`,
		pg.QuoteLiteral(side.Name.String()), side.getCheckpointKeySQL(Alias), pg.QuoteLiteral(side.Tenant))
}

// acceptPresentRows requires that the target's immutable rows whose columns have values equal the source's, and records the shared rows that they lack.
func (applier *Applier) acceptPresentRows(ctx context.Context, table *Table, columns []tenancy.Column, values []changelog.Key) error {
	source := table.Source
	// The source can have deleted a row since, or never have had it.
	values, err := queryKeys(ctx, applier.Source, "SELECT "+source.GetKeySQL(columns)+" "+source.getFromSQL(source.getKeyPredicate(columns, values)))
	if err != nil || len(values) == 0 {
		return err
	}
	if source.Sharing == tenancy.SharingImmutable {
		if err := applier.requireEqualRows(ctx, table, columns, values); err != nil {
			return err
		}
	}
	if !table.referencesSharedTable() {
		return nil
	}
	target := table.Target
	foreign, err := queryKeys(ctx, applier.Target, "SELECT "+target.GetKeySQL(columns)+" "+target.getFromSQL(target.getKeyPredicate(columns, values)+" AND NOT "+target.getCopiedPredicate(Alias)))
	if err != nil || len(foreign) == 0 {
		return err
	}
	return applier.checkSharedReferences(ctx, table, source.getFromSQL(source.getKeyPredicate(columns, foreign)))
}

// settlePresentKeys accepts the rows of the records of recordsSQL, which the target has, and deletes those records.
func (applier *Applier) settlePresentKeys(ctx context.Context, first *reference, recordsSQL string, present []changelog.Key) error {
	for page := range slices.Chunk(present, sharedPageSize) {
		if unaccepted := slices.DeleteFunc(slices.Clone(page), func(key changelog.Key) bool { return first.acceptedKeys[key] }); len(unaccepted) > 0 {
			if err := applier.acceptPresentRows(ctx, first.parent, first.parentColumns, unaccepted); err != nil {
				return err
			}
		}
		for _, key := range page {
			first.acceptedKeys[key] = true
		}
		if err := applier.UseTarget(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "DELETE "+recordsSQL+first.getRecordRestriction(page))
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// getRecordRestriction returns a further condition for the records of cellshift.detached_parent, called d, with keys.
func (reference *reference) getRecordRestriction(keys []changelog.Key) string {
	return fmt.Sprintf(" AND d.key::text[] IN (SELECT %s FROM %s)", reference.parent.Target.GetKeySQL(reference.parentColumns), GetKeyRelationSQL(reference.parentColumns, keys))
}
