package global

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// alterForeignKeySQL yields the statement that gives a foreign key an action, and keeps its other properties.
const alterForeignKeySQL = `(SELECT format('ALTER TABLE %s DROP CONSTRAINT %2$I, ADD CONSTRAINT %2$I %s;', conrelid::regclass, conname, regexp_replace(pg_get_constraintdef(oid),
            '( ON DELETE (?:RESTRICT|SET NULL|SET DEFAULT)( [(][^)]*[)])?)?(( DEFERRABLE)?( INITIALLY DEFERRED)?( NOT VALID)?)$', E' ON DELETE @action@\\3'))
            FROM pg_constraint WHERE conrelid = to_regclass(@table@) AND conname = @name@)`

// listDeletionBlockers returns those of references, and of the references that a cascade reaches, whose action can fail or
// leave a dangling row. It also follows the cascades that getRequiredAction asks for, so that one remedy suffices.
func listDeletionBlockers(references []*tenancy.Reference) (blockers []*tenancy.Reference) {
	for index := 0; index < len(references); index++ {
		current := references[index]
		if current.ForeignKey == nil || current.Child.Sharing == tenancy.SharingImmutable {
			blockers = append(blockers, current)
			continue
		}
		action := getRequiredAction(current)
		if action != current.ForeignKey.OnDelete {
			blockers = append(blockers, current)
		}
		if action == tenancy.ActionCascade {
			references = sliceutil.AppendDistinct(references, slices.DeleteFunc(slices.Clone(current.Child.ReferencedBy), func(next *tenancy.Reference) bool { return next.ForeignKey == nil })...)
		}
	}
	return blockers
}

// getRequiredAction returns an action that cannot fail: the foreign key's own, or else the one that deletes the fewest rows.
func getRequiredAction(origin *tenancy.Reference) tenancy.ReferentialAction {
	isNotNull := slices.ContainsFunc(origin.Columns, func(column tenancy.Column) bool { return column.NotNull })
	// A row without the parent of its rule would lose its tenant.
	if isNotNull || origin.ForeignKey.OnDelete == tenancy.ActionCascade || origin.Link != nil && origin.ForeignKey.OnDelete != tenancy.ActionSetNull {
		return tenancy.ActionCascade
	}
	return tenancy.ActionSetNull
}

// formatDeletionRemedy returns an SQL expression for the hint of a refused deletion.
func formatDeletionRemedy(blockers []*tenancy.Reference) string {
	var statements, entries, immutableTables []string
	for _, blocker := range blockers {
		switch {
		case blocker.ForeignKey == nil:
			entries = append(entries, "`"+blocker.FormatEntry("dangling: true")+"`")
		case blocker.Child.Sharing == tenancy.SharingImmutable:
			immutableTables = sliceutil.AppendDistinct(immutableTables, blocker.Child.Name.String())
		default:
			statements = append(statements, formatSQL(alterForeignKeySQL, operands{
				"action": string(getRequiredAction(blocker)), "table": pg.QuoteLiteral(blocker.Child.Name.Quote()), "name": pg.QuoteLiteral(blocker.ForeignKey.Name),
			}))
		}
	}
	lines := []string{pg.QuoteLiteral("Mark the row as inactive instead, or make deletions possible:")}
	if len(immutableTables) > 0 {
		lines = append(lines, pg.QuoteLiteral("Remove `immutable` from "+strings.Join(immutableTables, ", ")+" in the tenancy file."))
	}
	if len(entries) > 0 {
		lines = append(lines, pg.QuoteLiteral("If the application removes or tolerates such references, write under references in the tenancy file: "+strings.Join(entries, ", ")))
	}
	if len(statements) > 0 {
		lines = append(lines, pg.QuoteLiteral("Leave the referencing rows to the database (Django: on_delete=DO_NOTHING; Rails: no `dependent`), "+
			"and run this on every cell, with `cellshift migrate`. CASCADE deletes those rows:"))
	}
	return "concat_ws(chr(10), VARIADIC ARRAY[" + strings.Join(append(lines, statements...), ",\n            ") + "])"
}
