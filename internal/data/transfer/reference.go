package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// reference leads from a moved table to its parent, or to a shared table.
// The target's sessions check no foreign keys, so each transfer checks these.
type reference struct {
	child, parent          *Table
	columns, parentColumns []tenancy.Column
	// link is nil, and origin is set, for a reference to a shared table.
	link       *tenancy.ParentLink
	origin     *tenancy.Reference
	isRequired bool
	// isSkipped selects the keys for which link yields no tenant, instead of those of the tenant's parents.
	isSkipped bool
	// acceptedKeys ends a cycle of present rows within one call of SettleReferences.
	acceptedKeys map[changelog.Key]bool
}

func (catalog *Catalog) addReferences(table *Table) {
	for _, link := range table.Source.Parents {
		table.references = append(table.references, &reference{
			child: table, parent: catalog.byOID[link.Parent.OID], link: link,
			columns: []tenancy.Column{link.Column}, parentColumns: []tenancy.Column{link.ParentColumn},
		})
		if link.HasFallback() {
			table.references = append(table.references, &reference{child: table, link: link, isSkipped: true})
		}
	}
	for _, origin := range table.Source.References {
		if origin.Parent.Kind == tenancy.KindShared {
			added := &reference{child: table, parent: catalog.byOID[origin.Parent.OID], columns: origin.Columns, parentColumns: origin.ParentColumns,
				origin: origin, isRequired: origin.ForeignKey != nil && origin.ForeignKey.Validated && !origin.AllowsDangling}
			table.references = append(table.references, added)
			catalog.references = append(catalog.references, added)
		}
	}
}

// getColumnName returns the reference's parent_column in cellshift.detached_parent.
func (reference *reference) getColumnName() string {
	return JoinColumns(reference.parentColumns, func(column tenancy.Column) string { return column.Name })
}

// getValuesSQL returns a source query for the distinct keys that the selected rows
// reference: plain text for a parent, and the text of an array otherwise.
func (reference *reference) getValuesSQL(sourceSQL string) string {
	link := reference.link
	switch {
	case reference.isSkipped:
		return reference.child.Source.getSkippedKeysSQL(link, sourceSQL)
	case link == nil:
		return fmt.Sprintf("SELECT ARRAY[(%s)::text]::text FROM (SELECT DISTINCT %s %s AND %s) %s;", strings.Join(reference.origin.GetParentValues(Alias), ")::text, ("),
			JoinColumns(reference.columns, qualifyColumn), sourceSQL, reference.origin.GetNamingPredicate(Alias), Alias)
	case len(link.Child.OwnerColumns) == 1 && len(link.Child.Parents) == 1 && link.Column.Type == link.ParentColumn.Type && link.Column.NotNull:
		// Every selected row is the tenant's through this parent.
		return fmt.Sprintf("SELECT value::text FROM (SELECT DISTINCT %s %s) k(value);", reference.child.Source.GetValueSQL(link.Column), sourceSQL)
	}
	parent := reference.parent.Source
	return fmt.Sprintf("SELECT %s::text FROM (SELECT DISTINCT %s %s AND %s) c JOIN %s %s ON %s WHERE %s = %s;",
		parent.GetValueSQL(link.ParentColumn), qualifyColumn(link.Column), sourceSQL, link.GetCondition(Alias),
		parent.GetRelation(), Alias, link.GetJoinCondition("c", Alias), parent.GetOwnerExpression(Alias), pg.QuoteLiteral(parent.Tenant))
}

// getMatchSQL returns the condition that columns of the selected row equal keySQL, which
// has the form that getValuesSQL yields.
func (reference *reference) getMatchSQL(columns []tenancy.Column, keySQL string) string {
	terms := make([]string, len(columns))
	for index, column := range columns {
		value := keySQL
		if reference.link == nil {
			value = fmt.Sprintf("(%s::text[])[%d]", keySQL, index+1)
		}
		terms[index] = column.GetBaseValue(Alias) + " " + reference.parentColumns[index].GetOperator("=") + " " + value + "::" + reference.parentColumns[index].GetBaseType()
	}
	return strings.Join(terms, " AND ")
}

// CheckRangeReferences does for rows that are already on the target what a transfer does
// for those it writes: it records the shared rows that they need and the target lacks.
func (applier *Applier) CheckRangeReferences(ctx context.Context, table *Table, keyRange Range) error {
	if !table.referencesSharedTable() {
		return nil
	}
	return applier.checkSharedReferences(ctx, table, table.Source.GetRangeSQL(keyRange))
}

// checkSharedReferences is CheckRangeReferences for the source's rows of sourceSQL.
func (applier *Applier) checkSharedReferences(ctx context.Context, table *Table, sourceSQL string) error {
	values := make([][]string, len(table.references))
	err := applier.Source.Use(ctx, func(conn *pgx.Conn) (err error) {
		for index, reference := range table.references {
			if reference.link == nil && err == nil {
				rows, _ := conn.Query(ctx, reference.getValuesSQL(sourceSQL), pgx.QueryExecModeExec)
				values[index], err = pgx.CollectRows(rows, pgx.RowTo[string])
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	checks := &referenceChecks{claimed: newClaims()}
	checks.addItems([]item{{table: table}}, []copyOutput{{results: values}})
	err = applier.UseTarget(ctx, func(conn *pgx.Conn) error { return checks.executeAll(ctx, conn) })
	if checks.hasMissingReference {
		applier.referencesAreSettled.Store(false)
	}
	return err
}

// getCheckStatement returns a statement that records the values which the target lacks. Unless all are usable, it
// yields a key whose row is not the tenant's, and the keys that it has recorded.
func (reference *reference) getCheckStatement(values []string) checkStatement {
	parent, isUsable, needsAction, edgeRecords := reference.parent.Target, "true", "bool_or(is_usable IS NULL)", ""
	lockClause := " FOR KEY SHARE" // As a foreign key's check does, for DeleteUnreferencedRows of another move.
	if reference.link != nil {
		lockClause = ""
		isUsable, needsAction = "coalesce("+parent.getImportedPredicate()+", false)", "bool_or(NOT is_usable) OR EXISTS (TABLE detached)"
		edgeRecords = ", absent AS (" + parent.getEdgeRecordSQL(reference.getColumnName(), "referenced d WHERE is_usable IS NULL", true) + ")"
	} else if reference.parent.referencesSharedTable() {
		isUsable = "CASE WHEN NOT " + parent.getOtherImportPredicate() + " THEN true END"
	}
	return checkStatement{
		withSQL: fmt.Sprintf(`WITH referenced AS MATERIALIZED (SELECT k.key, (SELECT %s %s LIMIT 1%s) AS is_usable FROM unnest(%s::text[]) k(key)), detached AS (%s RETURNING key)%s `,
			isUsable, parent.getFromSQL(reference.getMatchSQL(reference.parentColumns, "k.key")), lockClause, pg.QuoteArray(values),
			parent.getDetachSQL(reference.getColumnName(), "SELECT key FROM referenced WHERE is_usable IS NULL", fence.GetClaimValuesSQL), edgeRecords),
		sql: "SELECT min(key) FILTER (WHERE NOT is_usable), (SELECT array_agg(key) FROM detached) FROM referenced HAVING " + needsAction,
	}
}

// referenceChecks records each referenced key that the target lacks. A parent that exists must be the tenant's.
type referenceChecks struct {
	// pending has the statements of the next pass. Their results can add to it.
	pending checkScript
	// claimed receives the parent keys that are recorded.
	claimed claims
	// hasMissingReference is true if the target lacks a referenced row of a shared table.
	hasMissingReference bool
}

func (checks *referenceChecks) addItems(items []item, sent []copyOutput) {
	for itemIndex, item := range items {
		for index, reference := range item.table.references {
			switch values := sent[itemIndex].results[index]; {
			case len(values) == 0:
			case reference.isSkipped:
				checks.claimed.skipped.addConstant(item.table.Target.Parents[slices.Index(item.table.Source.Parents, reference.link)], pg.QuoteArray(values))
			default:
				checks.addCheck(reference, reference.getCheckStatement(values), true)
			}
		}
	}
}

func (checks *referenceChecks) addCheck(reference *reference, statement checkStatement, isFirstPass bool) {
	statement.handleRow = func(row [][]byte) error {
		switch foreignKey, recordedKeys := row[0], row[1]; {
		case reference.link == nil:
			checks.hasMissingReference = true
		case recordedKeys != nil || isFirstPass:
			// Recording a key waits for a neighbour that is inserting it, whose row only a later snapshot shows.
			// And a parent from this transaction is the tenant's only once its own parent is recorded.
			checks.claimed.addKeys(reference.parent, reference.link.ParentColumn, recordedKeys)
			checks.addCheck(reference, statement, false)
		default:
			return newParentCollisionError(reference.parent, reference.link, foreignKey)
		}
		return nil
	}
	checks.pending = append(checks.pending, statement)
}

func (checks *referenceChecks) takePending() (script checkScript) {
	script, checks.pending = checks.pending, nil
	return script
}

func (checks *referenceChecks) executeAll(ctx context.Context, target *pgx.Conn) error {
	for len(checks.pending) > 0 {
		if err := checks.takePending().executeStatements(ctx, target); err != nil {
			return err
		}
	}
	return nil
}

// getConstraintLabel names the table, and its unique constraint on column if there is one.
func (table *Table) getConstraintLabel(column tenancy.Column) string {
	for _, index := range table.Target.UniqueIndexes {
		if len(index.Expressions) == 1 && (index.Expressions[0] == column.Name || index.Expressions[0] == column.Quote()) {
			return fmt.Sprintf("constraint %s of %s", index.Name, table.GetName())
		}
	}
	return table.GetName()
}
