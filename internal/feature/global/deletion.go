package global

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// alterForeignKeySQL yields the statement that gives a foreign key an action, and keeps its other properties.
const alterForeignKeySQL = `(SELECT format('ALTER TABLE %s DROP CONSTRAINT %2$I, ADD CONSTRAINT %2$I %s;', conrelid::regclass, conname, regexp_replace(pg_get_constraintdef(oid),
            '( ON DELETE (?:RESTRICT|SET NULL|SET DEFAULT)( [(][^)]*[)])?)?(( DEFERRABLE)?( INITIALLY DEFERRED)?( NOT VALID)?)$', E' ON DELETE @action@\\3'))
            FROM pg_constraint WHERE conrelid = to_regclass(@table@) AND conname = @name@)`

// strictColumnsSQL selects the foreign key columns in which a NULL can be refused: by NOT NULL, a check, a domain, a
// generated column, a partition key, or a unique index that treats NULL as a value. A partition's count for its root.
const strictColumnsSQL = `
	SELECT json_object_agg(root, names) FROM (
		SELECT coalesce(pg_partition_root(attrelid), attrelid)::oid AS root, array_agg(DISTINCT attname::text) AS names
		FROM pg_constraint foreign_key JOIN pg_attribute ON attrelid = foreign_key.conrelid AND attnum = ANY (foreign_key.conkey)
		WHERE foreign_key.contype = 'f' AND (attnotnull
			OR EXISTS (SELECT FROM pg_type own LEFT JOIN pg_type base ON base.oid = own.typbasetype WHERE own.oid = atttypid
				AND (own.typnotnull OR base.typtype = 'd' OR EXISTS (SELECT FROM pg_constraint WHERE contypid = own.oid)))
			OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'c' AND attnum = ANY (conkey))
			OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND (objid, objsubid, refobjid, deptype) = (attrelid, attnum, attrelid, 'i'))
			OR EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indnullsnotdistinct AND attnum = ANY (indkey))
			OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND (refobjid, refobjsubid) = (attrelid, attnum) AND (
				classid = 'pg_attrdef'::regclass AND deptype = 'n' OR classid = 'pg_class'::regclass AND EXISTS (SELECT FROM pg_index WHERE indexrelid = objid
					AND (indisunique OR indisexclusion) AND (indexprs IS NOT NULL OR indpred IS NOT NULL AND attnum <> ALL (indkey))))))
		GROUP BY 1) tables`

// strictColumns has the result of strictColumnsSQL: the names of columns, by the OID of their table.
type strictColumns map[uint32][]string

// listDeletionBlockers returns those of references, and of the references that a cascade reaches, whose action can fail or
// leave a dangling row. It also follows the cascades that getRequiredAction asks for, so that one remedy suffices.
func (strict strictColumns) listDeletionBlockers(references []*tenancy.Reference) (blockers []*tenancy.Reference) {
	for index := 0; index < len(references); index++ {
		current := references[index]
		if current.ForeignKey == nil || current.Child.Sharing == tenancy.SharingImmutable {
			blockers = append(blockers, current)
			continue
		}
		action := strict.getRequiredAction(current)
		if action != current.ForeignKey.OnDelete {
			blockers = append(blockers, current)
		}
		if action == tenancy.ActionCascade && !strict.wouldDeleteTenant(current) {
			references = sliceutil.AppendDistinct(references, slices.DeleteFunc(slices.Clone(current.Child.ReferencedBy), func(next *tenancy.Reference) bool { return next.ForeignKey == nil })...)
		}
	}
	return blockers
}

// listReachedTables returns the tables on which a deletion runs action, through references or the cascades that follow them.
func listReachedTables(references []*tenancy.Reference, action tenancy.ReferentialAction) (tables []*tenancy.Table) {
	references = slices.Clone(references)
	for index := 0; index < len(references); index++ {
		current := references[index]
		if current.ForeignKey == nil {
			continue
		}
		if current.ForeignKey.OnDelete == action {
			tables = sliceutil.AppendDistinct(tables, current.Child)
		}
		if current.ForeignKey.OnDelete == tenancy.ActionCascade {
			references = sliceutil.AppendDistinct(references, current.Child.ReferencedBy...)
		}
	}
	return tables
}

// formatReachedTables returns an SQL array with the quoted names of the tables of kind among listReachedTables.
func formatReachedTables(references []*tenancy.Reference, action tenancy.ReferentialAction, kind tenancy.Kind) string {
	var names []string
	for _, table := range listReachedTables(references, action) {
		if table.Kind == kind {
			names = append(names, table.Name.Quote())
		}
	}
	return pg.QuoteArray(names)
}

// listCascadedChildren returns the quoted names of the tables that the cascades of references reach, and whose ownership rule has a parent among them.
func listCascadedChildren(references []*tenancy.Reference) (names []string) {
	tables := listReachedTables(references, tenancy.ActionCascade)
	for _, table := range tables {
		if slices.ContainsFunc(table.Parents, func(link *tenancy.ParentLink) bool { return slices.Contains(tables, link.Parent) }) {
			names = append(names, table.Name.Quote())
		}
	}
	return names
}

// getRequiredAction returns an action that cannot fail: the foreign key's own, or else the one that deletes the fewest rows.
func (strict strictColumns) getRequiredAction(origin *tenancy.Reference) tenancy.ReferentialAction {
	isNotNull := slices.ContainsFunc(origin.Columns, func(column tenancy.Column) bool { return slices.Contains(strict[origin.Child.OID], column.Name) })
	// A row without the parent of its rule would lose its tenant.
	if isNotNull || origin.ForeignKey.OnDelete == tenancy.ActionCascade || origin.Link != nil && origin.ForeignKey.OnDelete != tenancy.ActionSetNull {
		return tenancy.ActionCascade
	}
	return tenancy.ActionSetNull
}

// wouldDeleteTenant is true if the only action that cannot fail is a new cascade into the root table, which no remedy proposes.
func (strict strictColumns) wouldDeleteTenant(origin *tenancy.Reference) bool {
	return origin.Child.IsRoot && origin.ForeignKey.OnDelete != tenancy.ActionCascade && strict.getRequiredAction(origin) == tenancy.ActionCascade
}

// formatDeletionRemedy returns an SQL expression for the hint of a refused deletion.
func (strict strictColumns) formatDeletionRemedy(blockers []*tenancy.Reference) string {
	var statements, entries, immutableTables, rootKeys []string
	for _, blocker := range blockers {
		switch {
		case blocker.ForeignKey == nil:
			entries = append(entries, "`"+blocker.FormatEntry("dangling: true")+"`")
		case blocker.Child.Sharing == tenancy.SharingImmutable:
			immutableTables = sliceutil.AppendDistinct(immutableTables, blocker.Child.Name.String())
		case strict.wouldDeleteTenant(blocker):
			rootKeys = append(rootKeys, blocker.String())
		default:
			statements = append(statements, pg.FormatSQL(alterForeignKeySQL, pg.Operands{
				"action": string(strict.getRequiredAction(blocker)), "table": pg.QuoteLiteral(blocker.Child.Name.Quote()), "name": pg.QuoteLiteral(blocker.ForeignKey.Name),
			}))
		}
	}
	lines := []string{pg.QuoteLiteral("Mark the row as inactive instead, or make deletions possible:")}
	if len(immutableTables) > 0 {
		lines = append(lines, pg.QuoteLiteral("Remove `immutable` from "+strings.Join(immutableTables, ", ")+" in the tenancy file."))
	}
	if len(rootKeys) > 0 {
		lines = append(lines, pg.QuoteLiteral("Let the columns of "+strings.Join(rootKeys, " and ")+" be NULL, and give it ON DELETE SET NULL. A cascade would delete the tenant."))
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
