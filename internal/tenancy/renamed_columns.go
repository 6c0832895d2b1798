package tenancy

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// formerNames maps the names that a table's columns and labels no longer have to their current names, or to "" after a drop.
type formerNames struct {
	columns map[string]string
	labels  map[columnLabel]string
}

// columnLabel is a label of the enum column whose current name is column.
type columnLabel struct{ column, label string }

// readFormerNames sets formerNames in the tables of catalog. It does nothing in a database without the fence.
func readFormerNames(ctx context.Context, querier pg.Querier, catalog *catalog) error {
	if hasRecords, err := hasFenceRelation(ctx, querier, "former_name"); err != nil || !hasRecords {
		return err
	}
	namesByOID := map[uint32]formerNames{}
	for _, relation := range catalog.relations {
		relation.formerNames = formerNames{map[string]string{}, map[columnLabel]string{}}
		namesByOID[relation.OID] = relation.formerNames
	}
	rows, _ := querier.Query(ctx, "SELECT relation, column_name, former_label, current_name FROM cellshift.former_name") // ForEachRow reports the error.
	var oid uint32
	var column, currentName string
	var label *string
	_, err := pgx.ForEachRow(rows, []any{&oid, &column, &label, &currentName}, func() error {
		if names, exists := namesByOID[oid]; exists && label == nil {
			names.columns[column] = currentName
		} else if exists {
			names.labels[columnLabel{column, *label}] = currentName
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("read the columns' earlier names: %w", err)
	}
	return nil
}

// followLabels returns values, which a `when` compares with column, without the dropped labels and with the current names of the others.
func (table *Table) followLabels(column string, values []string) (followed []string) {
	for _, value := range values {
		if current, isFormer := table.formerNames.labels[columnLabel{column, value}]; !isFormer {
			followed = append(followed, value)
		} else if current != "" {
			followed = append(followed, current)
		}
	}
	return followed
}

// columnFollower rewrites a file that a migration has outdated, as the fence's triggers do. An abort, a purge and a sign-up then need no new file.
type columnFollower struct {
	catalog *catalog
	// questions has an element for each part of the file that a drop has voided.
	questions []OpenQuestion
}

// followColumns returns a copy of config with the current names of columns and labels, and without the alternatives and references that
// read a dropped one. A rule that would lose all of its alternatives stays as it is, and fails to bind.
func (follower *columnFollower) followColumns(config *Config) *Config {
	followed := *config
	followed.tables, followed.references = map[TableName]*tableRule{}, nil
	follower.followColumn(config.root, &followed.rootKey)
	for _, name := range slices.SortedFunc(maps.Keys(config.tables), compareTableNames) {
		rule := *config.tables[name]
		var alternatives []alternativeRule
		for _, alternative := range rule.alternatives {
			if follower.followAlternative(name, &alternative) {
				alternatives = append(alternatives, alternative)
			}
		}
		if len(alternatives) > 0 {
			rule.alternatives = alternatives
		}
		followed.tables[name] = &rule
	}
	for _, reference := range config.references {
		if follower.followList(reference.child, &reference.columns) && follower.followConditions(reference.child, &reference.when) && follower.followList(reference.parent, &reference.key) {
			follower.followList(reference.parent, &reference.compared)
			followed.references = append(followed.references, reference)
		}
	}
	return &followed
}

// followAlternative, like the other methods that change their last argument, returns false if that reads a dropped column or only dropped labels.
func (follower *columnFollower) followAlternative(table TableName, alternative *alternativeRule) bool {
	if alternative.parent != nil {
		parent := *alternative.parent
		alternative.parent = &parent
		if !follower.followColumn(parent.table, &parent.key) {
			return false
		}
	}
	return follower.followColumn(table, &alternative.column) && follower.followConditions(table, &alternative.when)
}

func (follower *columnFollower) followColumn(table TableName, column *columnReference) bool {
	relation := follower.catalog.byName[table]
	if relation == nil {
		return true
	}
	currentName, isFormer := relation.formerNames.columns[column.name]
	if isFormer && currentName == "" {
		follower.addQuestion(column.line, fmt.Sprintf("column %s of table %s", formatIdentifier(column.name), table))
		return false
	} else if isFormer {
		column.name = currentName
	}
	return true
}

// followList removes the dropped columns. A nil list stays nil.
func (follower *columnFollower) followList(table TableName, columns *[]columnReference) bool {
	original := *columns
	*columns = original[:0:0]
	for _, column := range original {
		if follower.followColumn(table, &column) {
			*columns = append(*columns, column)
		}
	}
	return len(*columns) == len(original)
}

func (follower *columnFollower) followConditions(table TableName, rules *[]conditionRule) bool {
	relation := follower.catalog.byName[table]
	*rules = slices.Clone(*rules)
	for index := 0; relation != nil && index < len(*rules); index++ {
		rule := &(*rules)[index]
		if !follower.followColumn(table, &rule.column) {
			return false
		}
		values := relation.followLabels(rule.column.name, rule.values)
		if len(values) < len(rule.values) {
			follower.addQuestion(rule.column.line, fmt.Sprintf("a label of column %s of table %s", formatIdentifier(rule.column.name), table))
		}
		if rule.values = values; len(values) == 0 && !rule.matchesNull {
			return false
		}
	}
	return true
}

func (follower *columnFollower) addQuestion(line int, subject string) {
	follower.questions = append(follower.questions, OpenQuestion{
		Description: fmt.Sprintf("line %d of the tenancy file names %s, which a migration has dropped", line, subject),
		Remedy:      "correct or remove that part of the line, and run `cellshift tenancy apply`",
	})
}

// findDefaultColumn returns the current name of the relation's column that has, or had, the name of one of defaults.
func (relation *relation) findDefaultColumn(name string, defaults []columnReference) (string, bool) {
	if _, found := relation.GetColumn(name); found {
		return name, true
	}
	currentName := relation.formerNames.columns[name]
	return currentName, currentName != "" && !slices.ContainsFunc(defaults, func(other columnReference) bool { return other.name == currentName })
}
