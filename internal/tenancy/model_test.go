package tenancy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// The model is a random schema with data, and an oracle that shares no code with the package.
// Values are small integers, which each column stores in its own type. Zero is NULL.

const (
	modelRowCount   = 12
	modelKeyCount   = 14 // above modelRowCount, so that some parents are absent
	modelTenantKeys = 4
)

type modelTable struct {
	name                  string
	isRoot, isKeyless     bool
	isPartitioned         bool
	idType, secondaryType string
	rules                 []modelRule
	rows                  []*modelRow
}

type modelRule struct {
	columnType       string
	parent           *modelTable
	usesSecondaryKey bool
	usesOwnID        bool
	kinds            []int // the `when` values, if any
}

type modelRow struct {
	id, secondaryID, kind int
	values                []int // by rule index
}

type detachedKey struct {
	table       *modelTable
	isSecondary bool
	key         int
}

func pickItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

func generateModel(random *rand.Rand) []*modelTable {
	pickType := func() string {
		return pickItem(random, "smallint", "integer", "bigint", "bigint", "text", "varchar(9)", "char(5)", `text COLLATE "C"`, `text COLLATE "POSIX"`, "extensions.citext", "public.identifier")
	}
	tables := make([]*modelTable, 2+random.IntN(4))
	for index := range tables {
		tables[index] = &modelTable{
			name:   fmt.Sprintf(pickItem(random, "public.t%d", `"Other Schema"."T'$$%d"`), index),
			isRoot: index == 0, isPartitioned: random.IntN(4) == 0, idType: pickType(), secondaryType: pickType(),
		}
	}
	parents := tables[:len(tables)-1]
	tables[len(parents)].isKeyless = random.IntN(2) == 0
	for index, table := range tables {
		ruleCount := 1 + random.IntN(3)
		if table.isRoot {
			ruleCount = random.IntN(2)
		}
		for range ruleCount {
			rule := modelRule{columnType: pickType(), usesSecondaryKey: random.IntN(4) == 0}
			switch choice := random.IntN(6); {
			case choice == 0 || table.isRoot:
				rule.parent = pickItem(random, parents...) // can form a cycle
			case choice < 4:
				rule.parent = pickItem(random, tables[:index]...)
			}
			if random.IntN(3) == 0 {
				rule.kinds = random.Perm(3)[:1+random.IntN(2)]
			}
			table.rules = append(table.rules, rule)
		}
		if table.isRoot {
			table.rules = append(table.rules, modelRule{usesOwnID: true, columnType: "integer"})
		}
		table.generateRows(random)
	}
	return tables
}

func (table *modelTable) generateRows(random *rand.Rand) {
	secondaryIDs := random.Perm(modelKeyCount)
	for index, id := range random.Perm(modelKeyCount)[:modelRowCount] {
		row := &modelRow{id: id + 1, secondaryID: secondaryIDs[index], kind: random.IntN(3)}
		for _, rule := range table.rules {
			value := 1 + random.IntN(modelTenantKeys)
			if rule.parent != nil {
				value = 1 + random.IntN(modelKeyCount)
			}
			row.values = append(row.values, pickItem(random, 0, value, value))
		}
		table.rows = append(table.rows, row)
	}
}

func formatValue(value int) string {
	if value == 0 {
		return "NULL"
	}
	return "'" + strconv.Itoa(value) + "'"
}

func (table *modelTable) formatDDL(index int) string {
	ddl := fmt.Sprintf("CREATE TABLE %s (n integer, id %s, secondary_id %s, kind integer", table.name, table.idType, table.secondaryType)
	for ruleIndex, rule := range table.rules {
		ddl += fmt.Sprintf(", c%d %s", ruleIndex, rule.columnType)
	}
	switch {
	case table.isKeyless:
	case table.isPartitioned:
		ddl += ", PRIMARY KEY (id, n), UNIQUE (secondary_id, n)"
	default:
		ddl += ", PRIMARY KEY (id), UNIQUE (secondary_id)"
	}
	ddl += ")"
	if table.isPartitioned {
		ddl += fmt.Sprintf(` PARTITION BY RANGE (n); CREATE TABLE public.low_%[1]d PARTITION OF %[2]s FOR VALUES FROM (0) TO (7);
			CREATE TABLE public.high_%[1]d PARTITION OF %[2]s DEFAULT`, index, table.name)
	}
	var tuples []string
	for _, row := range table.rows {
		var values []string
		for _, value := range append([]int{row.id, row.id, row.secondaryID, row.kind}, row.values...) {
			values = append(values, formatValue(value))
		}
		tuples = append(tuples, "("+strings.Join(values, ", ")+")")
	}
	return ddl + "; INSERT INTO " + table.name + " VALUES " + strings.Join(tuples, ", ") + ";"
}

func (table *modelTable) formatRules() string {
	text := fmt.Sprintf("  %q:\n    any_of:\n", table.name)
	for index, rule := range table.rules {
		switch {
		case rule.usesOwnID:
			text += "      - column: id\n"
		case rule.parent == nil:
			text += fmt.Sprintf("      - column: c%d\n", index)
		default:
			text += fmt.Sprintf("      - parent: {column: c%d, table: %q, key: %s}\n", index, rule.parent.name, getKeyName(rule.usesSecondaryKey))
		}
		if rule.kinds != nil {
			var values []string
			for _, kind := range rule.kinds {
				values = append(values, formatValue(kind))
			}
			text += "        when: {kind: [" + strings.Join(values, ", ") + "]}\n"
		}
	}
	return text
}

func getKeyName(isSecondary bool) string {
	if isSecondary {
		return "secondary_id"
	}
	return "id"
}

func (rule modelRule) matchesKind(row *modelRow) bool {
	return rule.kinds == nil || slices.Contains(rule.kinds, row.kind)
}

func (rule modelRule) findParent(value int) *modelRow {
	for _, row := range rule.parent.rows {
		if rule.usesSecondaryKey && row.secondaryID == value || !rule.usesSecondaryKey && row.id == value {
			return row
		}
	}
	return nil
}

// oracle walks from a row to its ancestors. Keys in detached resolve to detachedTenant.
type oracle struct {
	detached       []detachedKey
	detachedTenant int
	foundAbsence   bool
	visited        []*modelRow
}

func (oracle *oracle) findOwner(table *modelTable, row *modelRow) int {
	if slices.Contains(oracle.visited, row) {
		return 0
	}
	oracle.visited = append(oracle.visited, row)
	namesParent := false
	for index, rule := range table.rules {
		value := row.values[index]
		switch {
		case rule.usesOwnID:
			if !namesParent {
				return row.id
			}
		case value == 0 || !rule.matchesKind(row):
		case rule.parent == nil:
			return value
		default:
			parent := rule.findParent(value)
			namesParent = namesParent || parent != row
			if parent == nil {
				oracle.foundAbsence = true
			} else if owner := oracle.findOwner(rule.parent, parent); owner != 0 {
				return owner
			}
			if parent != row && slices.Contains(oracle.detached, detachedKey{rule.parent, rule.usesSecondaryKey, value}) {
				return oracle.detachedTenant
			}
		}
	}
	return 0
}

func (table *modelTable) listRows(matches func(*modelRow) bool) []string {
	var numbers []string
	for _, row := range table.rows {
		if matches(row) {
			numbers = append(numbers, strconv.Itoa(row.id))
		}
	}
	return numbers
}
