package tenancy

import (
	"context"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// LoadSchema binds config to the catalog of the database behind querier, and reads the table sizes. Rules follow renamed tables, columns and labels.
// If a rule contradicts the catalog, the error wraps a *RuleError for each mistake.
func LoadSchema(ctx context.Context, querier pg.Querier, config *Config) (*Schema, error) {
	catalog, err := loadCatalog(ctx, querier)
	if err != nil {
		return nil, err
	}
	renames, err := readTableRenames(ctx, querier, catalog)
	if err != nil {
		return nil, err
	}
	if err := readFormerNames(ctx, querier, catalog); err != nil {
		return nil, err
	}
	follower := &columnFollower{catalog: catalog}
	config = follower.followColumns(renames.renameTables(config))
	schema, err := bindSchema(ctx, querier, config, catalog)
	if err != nil {
		return nil, err
	}
	schema.OpenQuestions = append(schema.OpenQuestions, follower.questions...)
	return schema, schema.ReadSizes(ctx, querier)
}

// LoadDraftSchema is LoadSchema for a file with the current names, and without the sizes. It needs no privilege in the schema cellshift.
func LoadDraftSchema(ctx context.Context, querier pg.Querier, config *Config) (*Schema, error) {
	catalog, err := loadCatalog(ctx, querier)
	if err != nil {
		return nil, err
	}
	return bindSchema(ctx, querier, config, catalog)
}

func bindSchema(ctx context.Context, querier pg.Querier, config *Config, catalog *catalog) (*Schema, error) {
	binder := &binder{config: config, catalog: catalog, schema: &Schema{tablesByName: map[TableName]*Table{}, MissingRules: map[string][]OwnerAlternative{}}}
	binder.schema.DefaultColumns = sliceutil.Map(config.defaultColumns, func(column columnReference) string { return column.name })
	binder.schema.Acknowledgements, binder.schema.GlobalHome = config.acknowledgements, config.globalHome
	binder.schema.Roles = config.roles
	if binder.bindRoot() {
		binder.bindTables()
		binder.checkAssignedParents()
		binder.bindReferences()
	}
	if err := binder.joinErrors(); err != nil {
		return nil, err
	}
	binder.completeTables()
	extensionQuestions, err := binder.listExtensionQuestions(ctx, querier)
	if err != nil {
		return nil, err
	}
	binder.schema.OpenQuestions = slices.Concat(binder.listOpenQuestions(), extensionQuestions)
	binder.schema.Sequences = newSequenceRules(config.sequences, binder.schema.RootKey)
	return binder.schema, nil
}

// alternative is an alternativeRule bound to a table. That of an assigned table has no field set.
type alternative struct {
	column     Column
	conditions conditions
	link       *ParentLink // nil for a column rule
	// precedingLinks is set for the root table's own key: a row that names a parent
	// is not a tenant, even while that parent is absent from the cell.
	precedingLinks []*ParentLink
	// opaqueConditions has the `when` of each entry with `to: none` for column.
	opaqueConditions []conditions
}

type binder struct {
	errorList
	config  *Config
	catalog *catalog
	schema  *Schema
}

func (binder *binder) bindRoot() bool {
	line := binder.config.rootKey.line
	root := binder.findAncestor(binder.config.root, "root", line)
	if root == nil {
		return false
	}
	key, found := binder.findColumn(root, binder.config.rootKey)
	if !found {
		return false
	}
	if class := key.dataType.getClass(); !class.isIdentifier() || class == classNumeric {
		binder.addError(line, "root key %s has type %s: expected an integer, uuid or text type", key.Name, key.Type)
		return false
	}
	if key.nondeterministic {
		binder.addError(line, "root key %s has the nondeterministic collation %s, so a tenant has no canonical key", key.Name, key.Collation)
		return false
	}
	binder.schema.Root, binder.schema.RootKey, root.IsRoot = root.Table, key, true
	return true
}

// findAncestor returns a table that can be the root or a parent.
func (binder *binder) findAncestor(name TableName, role string, line int) *relation {
	found := binder.catalog.byName[name]
	switch root, isPartition := binder.catalog.partitionRoots[name]; {
	case isPartition:
		binder.addError(line, "%s table %s is a partition: name its root table %s", role, name, root)
	case found == nil:
		binder.addError(line, "%s table %s does not exist", role, name)
	case found.isInherited:
		binder.addError(line, "%s table %s has inheritance children, so its key does not identify one row: use column rules, or name each child table in any_of", role, name)
	default:
		return found
	}
	return nil
}

func (binder *binder) findColumn(relation *relation, reference columnReference) (Column, bool) {
	column, found := relation.GetColumn(reference.name)
	if column.virtual {
		binder.addError(reference.line, "column %s of table %s is a virtual generated column, which triggers cannot read", column.Name, relation.Name)
		return Column{}, false
	}
	if !found {
		hint := ""
		for _, other := range relation.Columns {
			if strings.EqualFold(other.Name, reference.name) {
				hint = ": unquoted names fold to lower case, so write '" + other.Quote() + "'"
			}
		}
		binder.addError(reference.line, "table %s has no column %s%s", relation.Name, formatIdentifier(reference.name), hint)
	}
	return column, found
}

func (binder *binder) bindTables() {
	schema := binder.schema
	for name, rule := range binder.config.tables {
		if root, isPartition := binder.catalog.partitionRoots[name]; isPartition {
			binder.addError(rule.line, "table %s is a partition, and follows its root table %s: remove this rule", name, root)
		} else if binder.catalog.byName[name] == nil {
			schema.Missing = append(schema.Missing, name)
			schema.addMissingRule(name, rule)
			binder.checkTableCase(name, rule.line)
		}
	}
	slices.SortFunc(schema.Missing, compareTableNames)
	for _, relation := range binder.catalog.relations {
		if rule := binder.findRule(relation); rule != nil && binder.bindTable(relation, rule) {
			schema.Tables = append(schema.Tables, relation.Table)
			schema.tablesByName[relation.Name] = relation.Table
		} else {
			relation.Kind = KindLocal
			schema.Unclassified = append(schema.Unclassified, relation.Name)
		}
	}
}

// findRule returns the table's entry, or else that of an inheritance ancestor, or else its default rule, or nil.
func (binder *binder) findRule(relation *relation) *tableRule {
	listed := binder.findListedRule(relation)
	if listed != nil && (listed.kind != KindOwned || len(listed.alternatives) > 0) {
		return listed
	}
	columns := binder.config.defaultColumns
	if relation.Table == binder.schema.Root {
		columns = []columnReference{binder.config.rootKey}
	}
	rule := &tableRule{remap: listed != nil && listed.remap, hidesUnowned: listed != nil && listed.hidesUnowned}
	for _, column := range columns {
		if name, found := relation.findDefaultColumn(column.name, columns); found {
			rule.line = column.line
			rule.alternatives = append(rule.alternatives, alternativeRule{column: columnReference{column.line, name}})
		}
	}
	if len(rule.alternatives) > 0 {
		return rule
	}
	if listed != nil {
		binder.addError(listed.line, "table %s has none of default_columns: add column, parent or any_of to its rule", relation.Name)
	}
	return nil
}

func (binder *binder) findListedRule(relation *relation) *tableRule {
	rule := binder.config.tables[relation.Name]
	for _, ancestor := range relation.inherits {
		if rule == nil {
			rule = binder.findListedRule(ancestor)
		}
	}
	return rule
}

// bindTable reports whether the rule classifies the table on this cell.
func (binder *binder) bindTable(relation *relation, rule *tableRule) bool {
	relation.Kind, relation.Remap, relation.Sharing, relation.rootKey = rule.kind, rule.remap, rule.sharing, binder.schema.RootKey
	relation.SharedOptions = rule.options
	if relation.hasForeignPartition && (rule.kind == KindOwned || rule.kind == KindShared || rule.kind == KindGlobal) {
		binder.addError(rule.line, "table %s has a foreign table as a partition, whose writes cannot be fenced", relation.Name)
	}
	if rule.isAssigned() {
		relation.Kind, relation.IsAssigned, relation.alternatives = KindOwned, true, []*alternative{{}}
	}
	for _, alternativeRule := range rule.alternatives {
		if parent := alternativeRule.parent; parent != nil && slices.Contains(binder.schema.Missing, parent.table) {
			continue // A later migration creates the parent; until then it has no rows.
		}
		if bound := binder.bindAlternative(relation, alternativeRule); bound != nil {
			relation.alternatives = append(relation.alternatives, bound)
		}
	}
	relation.HidesUnowned = rule.hidesUnowned
	if rule.hidesUnowned && len(relation.Parents) > 0 {
		binder.addError(rule.line, "table %s has hide_unowned and a parent rule: a policy needs the tenant's key in a column of the table", relation.Name)
	}
	return rule.kind != KindOwned || len(relation.alternatives) > 0
}

func (binder *binder) bindAlternative(relation *relation, rule alternativeRule) *alternative {
	column, found := binder.findColumn(relation, rule.column)
	if !found {
		return nil
	}
	bound := &alternative{column: column, conditions: binder.bindConditions(relation, rule.when)}
	if rule.parent != nil {
		bound.link = binder.bindLink(relation, bound, rule.parent)
		if bound.link == nil {
			return nil
		}
		relation.Parents = append(relation.Parents, bound.link)
		return bound
	}
	if rootKey := binder.schema.RootKey; !areComparable(column, rootKey) {
		binder.addError(rule.column.line, "column %s of table %s has type %s, which cannot hold a tenant key of type %s", column.Name, relation.Name, column.Type, rootKey.Type)
	} else if relation.Table == binder.schema.Root && column == rootKey && len(rule.when) == 0 {
		bound.precedingLinks = slices.Clone(relation.Parents)
	}
	return bound
}

func (binder *binder) bindLink(child *relation, bound *alternative, rule *parentRule) *ParentLink {
	parent := binder.findAncestor(rule.table, "parent", rule.line)
	if parent == nil {
		return nil
	}
	if parentRule := binder.findRule(parent); parentRule != nil && parentRule.kind == KindShared && !parentRule.isAssigned() {
		binder.addError(rule.line, "parent table %s is immutable or synchronized, so its rows have no single tenant: give table %s the same rule", parent.Name, child.Name)
		return nil
	} else if parentRule == nil || parentRule.kind != KindOwned && parentRule.kind != KindShared {
		binder.addError(rule.line, "parent table %s has no rule that yields a tenant", parent.Name)
		return nil
	}
	parentColumn, found := parent.getPrimaryColumn()
	if rule.key.name != "" {
		parentColumn, found = binder.findColumn(parent, rule.key)
	} else if !found {
		binder.addError(rule.line, "parent table %s has no single-column primary key: name the referenced column with key", parent.Name)
	}
	if !found {
		return nil
	}
	key, found := parent.findLookupKey(parentColumn.Name)
	if !found {
		binder.addError(rule.key.line, "column %s of parent table %s has no unique index, so it does not identify one row", parentColumn.Name, parent.Name)
		return nil
	}
	if !binder.checkComparable(rule.line, child, bound.column, parent, parentColumn) {
		return nil
	}
	link := &ParentLink{
		Child: child.Table, Parent: parent.Table, Column: bound.column, ParentColumn: parentColumn,
		conditions: bound.conditions, operator: key.Operators[0], parentIsUnique: len(key.columns) == 1 && !key.Deferrable,
	}
	link.Enforced = link.hasForeignKey()
	return link
}

// checkComparable reports whether a value of column can name a value of parentColumn.
func (binder *binder) checkComparable(line int, child *relation, column Column, parent *relation, parentColumn Column) bool {
	isComparable := areComparable(column, parentColumn)
	if !isComparable {
		binder.addError(line, "column %s of table %s has type %s, which cannot reference %s.%s of type %s",
			column.Name, child.Name, column.Type, parent.Name, parentColumn.Name, parentColumn.Type)
	}
	return isComparable
}

// completeTables sets the fields that depend on other tables.
func (binder *binder) completeTables() {
	schema := binder.schema
	for _, table := range schema.Tables {
		for _, link := range table.Parents {
			link.Parent.Children = append(link.Parent.Children, link)
		}
	}
	components := sortComponents(schema.Tables)
	schema.Tables = nil
	for _, component := range components {
		if cycle := newCycle(component, schema.Root); cycle != nil {
			schema.functions = append(schema.functions, cycle.defineFunctions()...)
		}
		for _, table := range component {
			if schema.GetTable(table.Name) != nil {
				schema.Tables = append(schema.Tables, table)
			}
		}
	}
	for _, table := range schema.Tables {
		for _, alternative := range table.alternatives {
			if !table.IsAssigned {
				table.OwnerColumns = sliceutil.AppendDistinct(table.OwnerColumns, alternative.column)
			}
			for _, condition := range alternative.conditions {
				table.OwnerColumns = sliceutil.AppendDistinct(table.OwnerColumns, condition.column)
			}
		}
		if table.cycle != nil {
			table.OwnerColumns = sliceutil.AppendDistinct(table.OwnerColumns, table.cycle.getKeyColumns(table)...)
		}
		table.ForeignKeys = slices.DeleteFunc(table.ForeignKeys, func(key ForeignKey) bool { return schema.GetTable(key.Referenced.Name) == nil })
		binder.catalog.byName[table.Name].chooseKey()
	}
}
