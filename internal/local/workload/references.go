package workload

import (
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/local/history"
)

const (
	// referencedRowOffset is the index, in each block of seeded rows, of the row that foreign keys name. No client writes or
	// locks that row, so the key-share lock of a long writer's insert delays no request and causes no deadlock.
	referencedRowOffset = stableRowsPerBlock
	// childrenPerReference consecutive rows name the same row.
	childrenPerReference = 4

	membersTableName     = "members"
	membersTableFraction = 0.002
)

// referenceRule describes a nullable, indexed foreign key that decides no ownership.
type referenceRule struct {
	column, tableName, onDelete string
	// Only the rows whose number has this remainder and modulus have a value.
	remainder, modulus int
}

var (
	authorRule       = referenceRule{"author_id", membersTableName, "NO ACTION", 0, 1}
	issueRule        = referenceRule{"issue_id", "issues", "CASCADE", 0, 2}
	mergeRequestRule = referenceRule{"merge_request_id", "merge_requests", "CASCADE", 1, 2}
	milestoneRule    = referenceRule{"milestone_id", "milestones", "SET NULL", 0, 3}
	commitRule       = referenceRule{"commit_id", "commits", "NO ACTION", 0, 1}
	buildRule        = referenceRule{"build_id", "builds", "CASCADE", 0, 1}
)

// referenceRules has the foreign keys of Options.ForeignKeys for each of tableNames. They form no cycle.
var referenceRules = map[string][]referenceRule{
	"notes":          {authorRule, issueRule, mergeRequestRule},
	"events":         {authorRule},
	"issues":         {authorRule, milestoneRule},
	"builds":         {commitRule},
	"merge_requests": {authorRule, milestoneRule, commitRule},
	"commits":        {authorRule},
	"deployments":    {authorRule, buildRule},
	"todos":          {authorRule, issueRule, mergeRequestRule},
	"releases":       {authorRule, commitRule},
	"artifacts":      {buildRule},
	"snippets":       {authorRule},
	"packages":       {buildRule},
}

// reference is a referenceRule with its referenced table.
type reference struct {
	referenceRule
	table *table
}

// addReferences links each table to members, and to the tables whose names have the same numeric suffix.
func addReferences(tables []*table) {
	tablesByName := map[string]*table{}
	for _, table := range tables {
		tablesByName[table.name] = table
	}
	for _, table := range tables {
		baseName := strings.TrimRight(table.name, "_0123456789")
		for _, rule := range referenceRules[baseName] {
			referenced := tablesByName[rule.tableName+strings.TrimPrefix(table.name, baseName)]
			if rule.tableName == membersTableName {
				referenced = tablesByName[membersTableName]
			}
			if referenced != nil {
				table.references, referenced.isReferenced = append(table.references, reference{rule, referenced}), true
			}
		}
	}
}

// getReferenceDepth returns the length of the longest chain of references that starts at the table.
func (table *table) getReferenceDepth() (depth int) {
	for _, reference := range table.references {
		depth = max(depth, 1+reference.table.getReferenceDepth())
	}
	return depth
}

// isDeletable reports whether clients may delete a seeded row.
func (row rowReference) isDeletable() bool {
	offset := row.number % rowsPerBlock
	return offset >= stableRowsPerBlock && !row.table.isPermanent && (offset != referencedRowOffset || !row.table.isReferenced)
}

// countReferencedRows returns how many of a tenant's rows a reference can name.
func (dataset *Dataset) countReferencedRows(reference reference, tenant history.TenantID) int32 {
	return (dataset.GetSeededRowCount(reference.table.index, tenant) + rowsPerBlock - 1 - referencedRowOffset) / rowsPerBlock
}

// listReferenceArguments returns an SQL argument for each of the table's references: an array
// of countReferencedRows, whose subscript is the tenant.
func (dataset *Dataset) listReferenceArguments(table *table) (arguments []any) {
	for _, reference := range table.references {
		counts := make([]int32, len(dataset.tenants))
		for index := range counts {
			counts[index] = dataset.countReferencedRows(reference, history.TenantID(index+1))
		}
		arguments = append(arguments, counts)
	}
	return arguments
}

// getNumberSQL returns the number of the row that the row with number names, or NULL. count is countReferencedRows.
func (reference reference) getNumberSQL(number, count string) string {
	return fmt.Sprintf("(CASE WHEN %s %% %d = %d THEN %s / %d %% nullif(%s, 0) * %d + %d END)",
		number, reference.modulus, reference.remainder, number, childrenPerReference, count, rowsPerBlock, referencedRowOffset)
}

// getReferenceSQL returns the columns of the table's references and their values for the row with number, each after a
// comma. getCount returns countReferencedRows of the reference with an index, and getOwner the owner column of a referenced row.
func (table *table) getReferenceSQL(number string, getCount func(index int) string, getOwner func(reference, string) string) (columns, values string) {
	for index, reference := range table.references {
		referencedNumber := reference.getNumberSQL(number, getCount(index))
		columns += ", " + reference.column
		values += fmt.Sprintf(", (SELECT id FROM %s WHERE %s = %s AND number = %s)",
			reference.table.name, reference.table.ownerColumn, getOwner(reference, referencedNumber), referencedNumber)
	}
	return columns, values
}

// getReferenceCheckSQL returns joins and conditions which test that each reference of the row t names the expected row,
// whose position encodes its tenant and its number. The parameters are those of listReferenceArguments.
func (table *table) getReferenceCheckSQL(tenant string) (joins, conditions string) {
	for index, reference := range table.references {
		expectedNumber := reference.getNumberSQL("t.number", fmt.Sprintf("($%d::integer[])[%s]", index+1, tenant))
		replacer := strings.NewReplacer("TABLE", reference.table.name, "COLUMN", reference.column, "EXPECTED_NUMBER", expectedNumber,
			"EXPECTED_POSITION", getPositionSQL(tenant, expectedNumber), "IS_REFERENCED", fmt.Sprintf("number %% %d = %d", rowsPerBlock, referencedRowOffset))
		joins += replacer.Replace(" LEFT JOIN TABLE ON TABLE.id = t.COLUMN AND TABLE.IS_REFERENCED")
		conditions += replacer.Replace(" AND (TABLE.position = EXPECTED_POSITION OR t.COLUMN IS NULL AND EXPECTED_NUMBER IS NULL)")
	}
	return joins, conditions
}
