package move_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	boundaryTableCount = 7
	rowsPerGroup       = 4
)

type tableKind int

const (
	kindColumn tableKind = iota
	kindChild
	kindShared
	// The rows of the following kinds belong to no tenant.
	kindImmutable
	kindReference
	kindLocal
)

type linkStyle int

const (
	linkForeignKey linkStyle = iota
	linkDeclared
	linkUndeclared
)

// boundaryTable has a column link_id, which decides no ownership, and may have org or parent_id.
type boundaryTable struct {
	name           string
	kind           tableKind
	parent, linked *boundaryTable
	style          linkStyle
}

func (table *boundaryTable) hasTenantRows() bool { return table.kind < kindImmutable }

// group says whose rows are meant: those of the moving tenant, of its neighbour on the source, or of a resident of the target.
type group int

const (
	groupMoving group = iota
	groupNeighbour
	groupResident
	// groupUnowned rows are on the source.
	groupUnowned
	// groupGlobal rows are those of immutable, reference and local tables.
	groupGlobal
)

// boundaryRow is identified by its label, because a remap changes id.
type boundaryRow struct {
	table          *boundaryTable
	group          group
	id, version    int
	parent, linked *boundaryRow
}

func (row *boundaryRow) getLabel() string {
	if row == nil {
		return ""
	}
	return fmt.Sprintf("%s/%d/%d", row.table.name, row.group, row.id)
}

// boundaryModel is the oracle: it knows the true owner of every row, without any code of the product.
type boundaryModel struct {
	random *rand.Rand
	seed   int
	// isRemapped gives both cells the same IDs, except in shared tables.
	isRemapped bool
	tables     []*boundaryTable
	rows       []*boundaryRow
}

func getBoundaryTenant(seed int, owner group) int { return 100 + 10*seed + int(owner) }

func generateBoundaryModel(seed int) *boundaryModel {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	model := &boundaryModel{random: random, seed: seed, isRemapped: random.IntN(3) == 0}
	for index := range boundaryTableCount {
		table := &boundaryTable{name: fmt.Sprintf("s%d_t%d", seed, index), kind: choose(random, kindColumn, kindColumn, kindChild, kindChild, kindShared, kindShared, kindImmutable, kindReference, kindLocal)}
		if parents := model.listTables((*boundaryTable).hasTenantRows); table.kind == kindChild && len(parents) > 0 {
			table.parent = choose(random, parents...)
		} else if table.kind == kindChild || index == boundaryTableCount-1 {
			table.kind = kindColumn
		}
		table.linked = choose(random, append(model.listTables(func(other *boundaryTable) bool {
			return other.kind != kindLocal && (table.hasTenantRows() || other.kind == kindReference || other.kind == table.kind)
		}), table)...)
		table.style = choose(random, linkForeignKey, linkDeclared)
		if table.linked.hasTenantRows() && random.IntN(8) == 0 {
			table.style = linkUndeclared
		}
		model.tables = append(model.tables, table)
		groups := []group{groupGlobal}
		if table.hasTenantRows() {
			groups = []group{groupMoving, groupNeighbour, groupResident}
		}
		for _, owner := range groups {
			for range rowsPerGroup {
				model.addRow(table, owner)
			}
		}
	}
	return model
}

func (model *boundaryModel) listTables(isSelected func(*boundaryTable) bool) []*boundaryTable {
	return slices.DeleteFunc(slices.Clone(model.tables), func(table *boundaryTable) bool { return !isSelected(table) })
}

func (model *boundaryModel) listRows(table *boundaryTable, owner group) []*boundaryRow {
	if !table.hasTenantRows() {
		owner = groupGlobal
	}
	return slices.DeleteFunc(slices.Clone(model.rows), func(row *boundaryRow) bool { return row.table != table || row.group != owner })
}

// addRow gives the n-th row of a group a link to the n-th row of the linked table, or to the previous row of its own.
// The first global row is the moving tenant's alone: the target lacks it if it is immutable, and a fault can change it.
func (model *boundaryModel) addRow(table *boundaryTable, owner group) *boundaryRow {
	index := len(model.listRows(table, owner))
	row := &boundaryRow{table: table, group: owner, id: 100*int(owner) + index + 1}
	if owner == groupResident && model.isRemapped && table.kind != kindShared {
		row.id = index + 1
	}
	if table.parent != nil {
		row.parent = choose(model.random, model.listRows(table.parent, owner)...)
	}
	switch linked := model.listRows(table.linked, owner); {
	case table.linked != table && (index > 0 || owner != groupResident) && len(linked) > 0:
		row.linked = linked[min(index, len(linked)-1)]
	case table.linked == table && index > 1:
		row.linked = linked[index-1]
	}
	model.rows = append(model.rows, row)
	return row
}

func (model *boundaryModel) getDDL() (ddl string) {
	for _, table := range model.tables {
		columns := "id bigint PRIMARY KEY, label text, version int, link_id bigint"
		if table.style == linkForeignKey {
			columns += " REFERENCES " + table.linked.name
		}
		if table.kind == kindColumn {
			columns += ", org int REFERENCES organizations"
		} else if table.parent != nil {
			columns += ", parent_id bigint REFERENCES " + table.parent.name
		}
		ddl += fmt.Sprintf("CREATE TABLE %s (%s);\n", table.name, columns)
		if table.kind == kindShared {
			ddl += fmt.Sprintf("CREATE TABLE %s_members (org int REFERENCES organizations, member bigint REFERENCES %[1]s);\n", table.name)
		}
	}
	return ddl
}

func (model *boundaryModel) getDropSQL() (script string) {
	for _, table := range model.tables {
		script += fmt.Sprintf("DROP TABLE IF EXISTS %s, %[1]s_members CASCADE;", table.name)
	}
	return script
}

func formatID(row *boundaryRow) string {
	if row == nil {
		return "NULL"
	}
	return fmt.Sprint(row.id)
}

// getInsertSQL makes a shared row private to its group's tenant.
func (model *boundaryModel) getInsertSQL(row *boundaryRow) string {
	values, org := fmt.Sprintf("%d, '%s', %d, %s", row.id, row.getLabel(), row.version, formatID(row.linked)), fmt.Sprint(getBoundaryTenant(model.seed, row.group))
	if row.group == groupUnowned {
		org = "NULL"
	}
	switch row.table.kind {
	case kindColumn:
		values += ", " + org
	case kindChild:
		values += ", " + formatID(row.parent)
	case kindShared:
		return fmt.Sprintf("INSERT INTO %s VALUES (%s); INSERT INTO %[1]s_members VALUES (%[3]s, %[4]d);", row.table.name, values, org, row.id)
	default:
	}
	return fmt.Sprintf("INSERT INTO %s VALUES (%s);", row.table.name, values)
}

func (model *boundaryModel) getSeedSQL(isTarget bool) (script string) {
	for _, row := range model.rows {
		isOnlyOnSource := row.table.kind == kindImmutable && row == model.listRows(row.table, groupGlobal)[0]
		if row.group == groupGlobal && (!isTarget || !isOnlyOnSource) || row.group != groupGlobal && (row.group == groupResident) == isTarget {
			script += model.getInsertSQL(row)
		}
	}
	return script
}

// getTenancyFile returns the true rules, except for those in wrongRules. An undeclared link is omitted unless isComplete.
func (model *boundaryModel) getTenancyFile(wrongRules map[*boundaryTable]string, isComplete bool) string {
	file, references := "root: {table: organizations, key: id}\ndefault_columns: [org]\ntables:\n", "references:\n"
	for _, table := range model.tables {
		rule := map[tableKind]string{kindColumn: "{remap: true}", kindShared: "{kind: shared, unreferenced: stay}",
			kindImmutable: "{kind: shared, immutable: true}", kindReference: "reference", kindLocal: "local"}[table.kind]
		if table.parent != nil {
			rule = formatParentRule(table.parent)
		}
		if wrongRule, isWrong := wrongRules[table]; isWrong {
			rule = wrongRule
		}
		file += fmt.Sprintf("  %s: %s\n", table.name, rule)
		// Only such a table can get a row without an owner from injectFault.
		if table.kind == kindColumn && table.style != linkUndeclared && table.linked.hasTenantRows() {
			references += fmt.Sprintf("  - {from: %s, column: org, to: none}\n", table.name)
		}
		if table.style == linkDeclared || table.style == linkUndeclared && isComplete {
			references += fmt.Sprintf("  - {from: %s, column: link_id, to: %s}\n", table.name, table.linked.name)
		}
	}
	return file + references
}

func formatParentRule(parent *boundaryTable) string {
	return "{parent: {column: parent_id, table: " + parent.name + "}, remap: true}"
}

// chooseWrongRule declares a table of tenant rows local, or gives it another parent than its foreign key.
func (model *boundaryModel) chooseWrongRule() map[*boundaryTable]string {
	table := choose(model.random, model.listTables(func(table *boundaryTable) bool { return table.kind <= kindChild })...)
	others := model.listTables(func(other *boundaryTable) bool { return other.kind == kindColumn && other != table.parent })
	if table.parent != nil && len(others) > 0 && model.random.IntN(3) > 0 {
		return map[*boundaryTable]string{table: formatParentRule(choose(model.random, others...))}
	}
	return map[*boundaryTable]string{table: "local"}
}

// getContentSQL returns a query for each row of a tenant's table, with the labels of the rows that it references.
// A reference that dangles, or names another row, shows as another label.
func (model *boundaryModel) getContentSQL() string {
	var queries []string
	getLabel := func(column string, table *boundaryTable) string {
		if table == nil {
			return "''"
		}
		return fmt.Sprintf("CASE WHEN t.%s IS NULL THEN '' ELSE coalesce((SELECT label FROM %s WHERE id = t.%[1]s), 'dangling') END", column, table.name)
	}
	for _, table := range model.listTables((*boundaryTable).hasTenantRows) {
		queries = append(queries, fmt.Sprintf("SELECT concat_ws(' ', label, version, %s, %s) FROM %s t", getLabel("parent_id", table.parent), getLabel("link_id", table.linked), table.name))
		if table.kind == kindShared {
			queries = append(queries, fmt.Sprintf("SELECT concat_ws(' ', 'member', org, %s) FROM %s_members t", getLabel("member", table), table.name))
		}
	}
	for _, table := range model.listTables(func(table *boundaryTable) bool { return !table.hasTenantRows() }) {
		queries = append(queries, fmt.Sprintf("SELECT label || ' dangles' FROM %s t WHERE %s = 'dangling'", table.name, getLabel("link_id", table.linked)))
	}
	return "SELECT ARRAY(" + strings.Join(queries, " UNION ALL ") + ")"
}

// listContent returns what getContentSQL must yield on a cell that holds groups.
func (model *boundaryModel) listContent(groups ...group) (content []string) {
	for _, row := range model.rows {
		if !slices.Contains(groups, row.group) {
			continue
		}
		content = append(content, fmt.Sprintf("%s %d %s %s", row.getLabel(), row.version, row.parent.getLabel(), row.linked.getLabel()))
		if row.table.kind == kindShared {
			content = append(content, fmt.Sprintf("member %d %s", getBoundaryTenant(model.seed, row.group), row.getLabel()))
		}
	}
	return content
}
