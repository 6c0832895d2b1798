package refcheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// removalBeginSQL bounds the wait of a cutover's pause, and keeps a standby from delaying the commit.
const removalBeginSQL = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL lock_timeout = '100ms'; SET LOCAL synchronous_commit = off;"

func isEnforcedForTenant(reference *tenancy.Reference) bool {
	return reference.ForeignKey != nil && !reference.AllowsDangling && (reference.Child.Kind == tenancy.KindOwned || reference.Child.Kind == tenancy.KindShared)
}

// HasReferenceTableKeys reports whether a moved table has a foreign key to a reference table.
func (checker *Checker) HasReferenceTableKeys() bool {
	return slices.ContainsFunc(checker.Target.Schema.Tables, func(table *tenancy.Table) bool {
		return table.Kind == tenancy.KindReference && slices.ContainsFunc(table.ReferencedBy, isEnforcedForTenant)
	})
}

// listUnfencedSelections returns the FROM and WHERE clauses for the target's local and built-in rows that the tenant's foreign keys can name.
func (checker *Checker) listUnfencedSelections() (selections []string) {
	for reference, keys := range checker.resolved.getEqualKeys() {
		parent := checker.Target.Schema.GetTable(reference.Parent.Name)
		if parent != nil && isEnforcedForTenant(reference) && hasUnfencedRows(parent) {
			relation, texts := formatKeyRelation(keys, func(key externalKey) []string { return key.targetValues })
			selections = append(selections, fmt.Sprintf("FROM %s %s, %s WHERE %s", parent.GetRelation(), alias, relation, reference.GetLookupCondition(alias, texts)))
		}
	}
	return selections
}

// HasUnfencedRows reports whether WaitForRemovals has a row to lock.
func (checker *Checker) HasUnfencedRows() bool { return len(checker.listUnfencedSelections()) > 0 }

// WaitForRemovals waits briefly for the target's open transactions that have deleted a referenced local or built-in row, or changed its key.
// Their foreign key checks can have preceded the tenant's rows.
func (checker *Checker) WaitForRemovals(ctx context.Context) error {
	var script strings.Builder
	for _, fromSQL := range checker.listUnfencedSelections() {
		fmt.Fprintf(&script, "SELECT count(*) FROM (SELECT %s FOR KEY SHARE OF %s) locked;", fromSQL, alias)
	}
	if script.Len() == 0 {
		return nil
	}
	return checker.Target.Pool.Use(ctx, func(conn *pgx.Conn) error {
		return conn.PgConn().Exec(ctx, removalBeginSQL+script.String()+"COMMIT").Close()
	})
}
