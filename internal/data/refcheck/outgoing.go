package refcheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// listOutgoingReferences returns the references through which a moved row of table can name a row that does not move with it.
// A global row needs no check: it has one version, and the cutover waits until the target has it.
func (checker *Checker) listOutgoingReferences(table *tenancy.Table) []*tenancy.Reference {
	return slices.DeleteFunc(slices.Clone(table.References), func(reference *tenancy.Reference) bool {
		return reference.AllowsDangling || reference.IsOwnerPreserving() || reference.Parent.IsAssigned && reference.IsValidated() ||
			reference.Parent.Kind == tenancy.KindGlobal || checker.isEqual[reference.Parent.Name] && table.Kind == tenancy.KindOwned
	})
}

// selection is one reference of some moved rows.
type selection struct {
	reference *tenancy.Reference
	// fromSQL has the FROM and WHERE clauses of the rows, called alias.
	fromSQL string
}

func (checker *Checker) selectForReferences(table *tenancy.Table, fromSQL string) (selections []selection) {
	for _, reference := range checker.listOutgoingReferences(table) {
		selections = append(selections, selection{reference: reference, fromSQL: fromSQL})
	}
	return selections
}

// externalKey is a referenced key whose row, if there is one, does not belong to the tenant.
type externalKey struct {
	sourceValues, targetValues []string
	// hashes has one hash for each compared column of the source's row. It is empty if the source has no such row.
	hashes string
	// owner is the row's tenant, or empty.
	owner string
}

func (key externalKey) identify(reference *tenancy.Reference) resolvedKey {
	return resolvedKey{reference, strings.Join(key.sourceValues, "\x00"), key.hashes}
}

// outgoingCheck is one call of checkSelections.
type outgoingCheck struct {
	*Checker
	snapshot pg.SnapshotID
	findings *Findings
	// copiedKeys name shared rows that the move copies. They are resolved only if the references of those rows are.
	copiedKeys []resolvedKey
}

// checkSelections looks the external keys of selections up on the target. A shared row is copied
// if the target lacks it, so its own references are checked in turn.
func (checker *Checker) checkSelections(ctx context.Context, snapshot pg.SnapshotID, selections []selection, findings *Findings) error {
	check := &outgoingCheck{Checker: checker, snapshot: snapshot, findings: &Findings{}}
	visited := map[resolvedKey]bool{}
	for len(selections) > 0 {
		external, err := check.listExternalKeys(ctx, selections, visited)
		if err != nil {
			return err
		}
		var lookups []string
		var lookedUp []int
		for index, keys := range external {
			if len(keys) > 0 {
				lookups, lookedUp = append(lookups, check.getTargetSQL(selections[index].reference, keys)), append(lookedUp, index)
			}
		}
		results, err := check.Target.runScript(ctx, "", lookups)
		if err != nil {
			return err
		}
		var next []selection
		for resultIndex, index := range lookedUp {
			next = append(next, check.compareRows(selections[index].reference, external[index], results[resultIndex])...)
		}
		selections = next
	}
	if !findings.Merge(check.findings) {
		checker.resolved.addCopiedKeys(check.copiedKeys)
	}
	return nil
}

// listExternalKeys returns, for each selection, the external keys that are neither resolved nor in visited, and adds them to visited.
func (check *outgoingCheck) listExternalKeys(ctx context.Context, selections []selection, visited map[resolvedKey]bool) ([][]externalKey, error) {
	statements := make([]string, len(selections))
	for index, current := range selections {
		statements[index] = check.getSourceSQL(current)
	}
	results, err := check.Source.runScript(ctx, check.snapshot, statements)
	external := make([][]externalKey, len(results))
	for index, rows := range results {
		reference := selections[index].reference
		if len(rows) > 0 {
			check.resolved.addChild(reference.Child)
		}
		for _, row := range rows {
			key := externalKey{hashes: string(row[0]), owner: string(row[1])}
			for pair := range slices.Chunk(row[2:], 2) {
				key.sourceValues, key.targetValues = append(key.sourceValues, string(pair[0])), append(key.targetValues, string(pair[1]))
			}
			if identity := key.identify(reference); !visited[identity] && !check.resolved.contains(identity) {
				visited[identity], external[index] = true, append(external[index], key)
			}
		}
	}
	return external, err
}

// getSourceSQL returns a query for the fields of externalKey. Its scalar subqueries make the planner use the parent's unique index.
func (check *outgoingCheck) getSourceSQL(current selection) string {
	reference, parent := current.reference, current.reference.Parent
	var values, sourceTexts, outputs []string
	for index, sourceValue := range reference.GetParentValues(alias) {
		targetValue := sourceValue
		if column := reference.Columns[index]; check.Mapping.IsShifted(reference.Child.Name, column) {
			targetValue = check.Mapping.GetTargetSQL(reference.Child.Name, column, alias)
		}
		values = append(values, fmt.Sprintf("%s AS source_%d, %s AS target_%d", sourceValue, index, targetValue, index))
		sourceTexts = append(sourceTexts, fmt.Sprintf("k.source_%d::text", index))
		outputs = append(outputs, pg.FormatSQL("k.source_@index@::text, k.target_@index@::text", pg.Operands{"index": fmt.Sprint(index)}))
	}
	selectFromParent := func(value string) string {
		return fmt.Sprintf("(SELECT %s FROM %s %s WHERE %s LIMIT 1)", value, parent.GetRelation(), alias, reference.GetLookupCondition(alias, sourceTexts))
	}
	owner, isExternal := "NULL", "true"
	if parent.IsAssigned { // Package assignment makes an existing row travel, or fails the move.
		isExternal = selectFromParent("true") + " IS NULL"
	} else if parent.Kind == tenancy.KindOwned {
		owner = selectFromParent(parent.GetOwnerExpression(alias))
		isExternal = owner + " IS DISTINCT FROM " + pg.QuoteLiteral(check.Tenant)
	}
	return fmt.Sprintf("SELECT %s, %s, %s FROM (SELECT DISTINCT %s %s AND %s OFFSET 0) k WHERE %s",
		selectFromParent(getHashesSQL(reference.ComparedColumns, parent)), owner, strings.Join(outputs, ", "),
		strings.Join(values, ", "), current.fromSQL, reference.GetNamingPredicate(alias), isExternal)
}

// getHashesSQL returns the text of an array with one element for each of columns, in the row of table called alias.
func getHashesSQL(columns []tenancy.Column, table *tenancy.Table) string {
	return "ARRAY[" + transfer.JoinColumns(columns, func(column tenancy.Column) string {
		if _, exists := table.GetColumn(column.Name); !exists {
			return "0" // A local table can have other columns on the target.
		}
		return fmt.Sprintf(`hashtextextended(%s.%s::text COLLATE "C", 0)`, alias, column.Quote())
	}) + "]::bigint[]::text"
}

// getTargetSQL returns a query with one row for each of keys: the hashes of the target's row, or NULL. The tenant's
// own copy does not count, since it follows the source. The second column is false for a row of a tenant that lives elsewhere.
func (checker *Checker) getTargetSQL(reference *tenancy.Reference, keys []externalKey) string {
	parent := checker.Target.Schema.GetTable(reference.Parent.Name)
	if parent == nil || slices.ContainsFunc(reference.ParentColumns, func(column tenancy.Column) bool {
		counterpart, _ := parent.GetColumn(column.Name)
		return counterpart.Type != column.Type
	}) {
		return fmt.Sprintf("SELECT NULL, NULL FROM generate_series(1, %d)", len(keys))
	}
	condition, isOwnedHere := "true", "true"
	if parent.Kind == tenancy.KindOwned || parent.Kind == tenancy.KindShared {
		condition = "NOT " + transfer.Side{Table: parent, Tenant: checker.Tenant}.GetCopiedPredicate()
	}
	if parent.Kind == tenancy.KindOwned {
		isOwnedHere = "cellshift.is_owned(" + parent.GetClaimantExpression(alias) + ")"
	}
	relation, texts := formatKeyRelation(keys, func(key externalKey) []string { return key.targetValues })
	return fmt.Sprintf("SELECT found.* FROM %s LEFT JOIN LATERAL (SELECT %s, %s FROM %s %s WHERE %s AND %s LIMIT 1) found ON true ORDER BY k.ordinal",
		relation, getHashesSQL(reference.ComparedColumns, parent), isOwnedHere, parent.GetRelation(), alias, reference.GetLookupCondition(alias, texts), condition)
}

// formatKeyRelation returns a FROM item called k with one row for each of keys, and its text columns.
func formatKeyRelation[Key any](keys []Key, getValues func(Key) []string) (relation string, texts []string) {
	var arrays, names []string
	for index := range getValues(keys[0]) {
		values := make([]string, len(keys))
		for keyIndex, key := range keys {
			values[keyIndex] = getValues(key)[index]
		}
		name := fmt.Sprintf("value_%d", index)
		arrays, names, texts = append(arrays, pg.QuoteArray(values)+"::text[]"), append(names, name), append(texts, "k."+name)
	}
	return fmt.Sprintf("unnest(%s) WITH ORDINALITY k(%s, ordinal)", strings.Join(arrays, ", "), strings.Join(names, ", ")), texts
}

// compareRows records the violations among keys, and returns the selections of the shared rows that the move copies.
func (check *outgoingCheck) compareRows(reference *tenancy.Reference, keys []externalKey, targetRows []resultRow) []selection {
	var copied []externalKey
	for index, key := range keys {
		targetHashes, isOwnedHere := string(targetRows[index][0]), string(targetRows[index][1]) == "t"
		switch {
		case key.hashes == "" && targetHashes != "":
			check.findings.addKey(reference, causeCaptured, key, nil)
		case key.hashes == "":
			// The tenant may yet insert an owned row with the key, and a move copies a shared one.
			check.resolveKey(reference, key, reference.Parent.Kind == tenancy.KindReference || reference.Parent.Kind == tenancy.KindLocal)
		case targetHashes == "" && reference.Parent.Kind == tenancy.KindShared:
			copied, check.copiedKeys = append(copied, key), append(check.copiedKeys, key.identify(reference))
		case key.hashes == targetHashes && isOwnedHere:
			check.resolveKey(reference, key, true)
		case key.owner != "":
			check.findings.addKey(reference, causeOtherTenant, key, nil)
		case !isOwnedHere:
			check.findings.addKey(reference, causeMissing, key, nil)
		default:
			check.findings.addKey(reference, causeDifferent, key, listDifferentColumns(reference, key.hashes, targetHashes))
		}
	}
	if len(copied) == 0 {
		return nil
	}
	relation, texts := formatKeyRelation(copied, func(key externalKey) []string { return key.sourceValues })
	return check.selectForReferences(reference.Parent, fmt.Sprintf("FROM %s %s WHERE EXISTS (SELECT FROM %s WHERE %s)",
		reference.Parent.GetRelation(), alias, relation, reference.GetLookupCondition(alias, texts)))
}

// resolveKey takes the arguments of resolvedKeys.add.
func (check *outgoingCheck) resolveKey(reference *tenancy.Reference, key externalKey, isEqual bool) {
	if !check.resolved.add(reference, key, isEqual) {
		check.findings.addKey(reference, causeTooManyKeys, key, nil)
	}
}

func listDifferentColumns(reference *tenancy.Reference, sourceHashes, targetHashes string) (columns []tenancy.Column) {
	source, target := strings.Split(sourceHashes, ","), strings.Split(targetHashes, ",")
	for index, column := range reference.ComparedColumns {
		if source[index] != target[index] {
			columns = append(columns, column)
		}
	}
	return columns
}
