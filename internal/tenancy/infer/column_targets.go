package infer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	noTable = "none"
	// columnCommentPrefix starts a line with which a draft records one entry of Options.Columns.
	columnCommentPrefix = "# --column "
)

// ColumnTargets maps the name of a column, without quoting, to the table that it references. The zero table means that it is no reference.
type ColumnTargets map[string]tenancy.TableName

// Add parses COLUMN=TABLE or COLUMN=none.
func (targets ColumnTargets) Add(text string) (err error) {
	column, table, _ := strings.Cut(text, "=")
	column, table = strings.TrimSpace(column), strings.TrimSpace(table)
	_, isRepeated := targets[column]
	switch {
	case isRepeated:
		err = fmt.Errorf("--column names %q twice", column)
	case column == "" || table == "" || strings.ContainsAny(text, "\r\n"):
		err = fmt.Errorf("--column is %q, expected COLUMN=TABLE or COLUMN=%s", text, noTable)
	case table == noTable:
		targets[column] = tenancy.TableName{}
	default:
		targets[column], err = tenancy.ParseTableName(table)
	}
	return err
}

func (targets ColumnTargets) findTables(catalog *tenancy.UnboundCatalog) (map[string]*tenancy.UnboundTable, error) {
	tables := map[string]*tenancy.UnboundTable{}
	for column, name := range targets {
		if !slices.ContainsFunc(catalog.Tables, func(table *tenancy.UnboundTable) bool { _, found := table.GetColumn(column); return found }) {
			return nil, fmt.Errorf("--column names %q, which no table has", column)
		}
		if tables[column] = catalog.GetTable(name); tables[column] == nil && name != (tenancy.TableName{}) {
			return nil, fmt.Errorf("--column %s names table %s, which does not exist", column, name)
		}
	}
	return tables, nil
}

func (targets ColumnTargets) formatComments() (lines string) {
	for _, column := range slices.Sorted(maps.Keys(targets)) {
		table := noTable
		if name := targets[column]; name != (tenancy.TableName{}) {
			table = name.String()
		}
		lines += columnCommentPrefix + column + "=" + table + "\n"
	}
	return lines
}

// readColumnComments returns the targets that formatComments has written into file.
func readColumnComments(file string) (ColumnTargets, error) {
	targets := ColumnTargets{}
	for line := range strings.Lines(file) {
		if text, isTarget := strings.CutPrefix(strings.TrimSpace(line), columnCommentPrefix); isTarget {
			if err := targets.Add(text); err != nil {
				return nil, err
			}
		}
	}
	return targets, nil
}
