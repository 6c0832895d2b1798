package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A frozen row keeps its 32-bit xmin, so after a wraparound it can have the ID of a transfer's transaction, and no SQL
// tells it from a row of that transaction. Therefore xmin identifies a written row only among the rows that an item
// selects, and the transaction first asserts that none of those has its ID. Otherwise it is repeated with another ID.
// getUnusedIDAssertionSQL names the one selection that it omits.

// maxSkippedTransactionIDs bounds one call of skipTransactionIDs.
const maxSkippedTransactionIDs = 1 << 16

func getXminPredicate(alias string) string { return alias + ".xmin = pg_current_xact_id()::xid" }

// hasSentKeys reports whether the item selects the target's rows by the unique keys of the rows that were sent.
func (item item) hasSentKeys() bool { return item.keyRange.Pages != nil || item.spilled != nil }

// getInsertedPredicate is true for the item's target rows that the current transaction has written.
// A caller that does more than compare these rows with the source's needs getUnusedIDAssertionSQL to cover the item.
func (item item) getInsertedPredicate() string {
	side := item.table.Target
	selection := item.keyRange.GetPredicate(side, Alias)
	if item.keys != nil {
		selection = side.getKeyPredicate(side.Key, item.keys)
	} else if item.hasSentKeys() {
		selection = side.getKeyPredicate(side.Key, item.loadedKeys)
	}
	return selection + " AND " + getXminPredicate(Alias)
}

// newOlderRowPredicate returns the predicate for the rows that a transaction with items has not written.
func newOlderRowPredicate(items []item) tenancy.OlderRowPredicate {
	return func(table *tenancy.Table, alias string) string {
		var selections []string
		for _, item := range items {
			switch side := item.table.Target; {
			case side.Name != table.Name:
			case item.keys == nil && !item.hasSentKeys():
				selections = append(selections, item.keyRange.GetPredicate(side, alias))
			default:
				selections = append(selections, pg.FormatSQL("(@row@.tableoid, @row@.ctid) IN (SELECT @alias@.tableoid, @alias@.ctid @inserted@)", pg.Operands{
					"row": alias, "alias": Alias, "inserted": side.getFromSQL(item.getInsertedPredicate()),
				}))
			}
		}
		if len(selections) == 0 {
			return "true"
		}
		return fmt.Sprintf("(%s AND (%s)) IS NOT TRUE", getXminPredicate(alias), strings.Join(selections, " OR "))
	}
}

// getUnusedIDAssertionSQL returns statements that precede the writes of items. They fail with fence.FailedCheckSQL
// if a later check could take an existing row for a written one. They read no row before the cell's first wraparound.
func getUnusedIDAssertionSQL(items []item) string {
	var script strings.Builder
	addAssertion := func(item item, condition string) {
		fmt.Fprintf(&script, "SELECT %s %s AND pg_current_xact_id() >= '4294967296' AND %s;", fence.FailedCheckSQL, item.table.Target.getFromSQL(item.getInsertedPredicate()), condition)
	}
	for _, checked := range items {
		side := checked.table.Target
		switch {
		case checked.hasSentKeys():
		case side.IsAssigned, slices.ContainsFunc(side.Children, func(link *tenancy.ParentLink) bool {
			return !link.HasUniqueParent() || checked.table.canAdoptChildren(link)
		}),
			// For a range of children this would add a scan of the residents' rows, to find the one dangling row in 2^32 that has this ID.
			checked.keys != nil && checked.table.canNameMissingRows():
			addAssertion(checked, "true")
		default: // Only getInsertedKeyScripts reads these rows, with a predicate that usually saves the scan.
			for _, column := range side.getParentColumns() {
				addAssertion(checked, side.listChildLinks(column)[0].GetContestedPredicate(Alias, side.Tenant, newOlderRowPredicate(items)))
			}
		}
	}
	return script.String()
}

// canNameMissingRows reports whether a transfer can search the table for older rows that name an inserted or recorded key.
func (table *Table) canNameMissingRows() bool {
	return slices.ContainsFunc(table.Target.Parents, table.canAdoptChildren) ||
		slices.ContainsFunc(table.Target.References, func(reference *tenancy.Reference) bool {
			return reference.Parent.IsAssigned && table.isUnenforced(reference)
		})
}

// skipTransactionIDs consumes count transaction IDs of the target. Rows with adjacent keys often have consecutive IDs.
func (applier *Applier) skipTransactionIDs(ctx context.Context, count int) error {
	return applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.PgConn().Exec(ctx, fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$", count)).ReadAll(); err != nil {
			return fmt.Errorf("skip %d transaction IDs on the target: %w", count, err)
		}
		return nil
	})
}
