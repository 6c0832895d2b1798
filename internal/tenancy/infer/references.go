package infer

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// typeSampleRowCount bounds the rows that are read to find the values of a polymorphic type column.
const typeSampleRowCount = 100000

// guessByName is the evidence for a column that is named after its target.
const guessByName = "column name"

// guessByOption is the evidence for a column in Options.Columns.
const guessByOption = "--column"

// reference is a column that points to another table's row, by declaration or by convention.
type reference struct {
	column, key tenancy.Column
	target      *tenancy.UnboundTable
	// guess explains an undeclared reference. It is empty for a foreign key.
	guess    string
	onDelete tenancy.ReferentialAction
	// typeColumn has typeValue in the rows to which a polymorphic reference applies.
	typeColumn, typeValue string
}

// isMandatory is true if every row has the reference.
func (reference reference) isMandatory() bool {
	return reference.column.NotNull && reference.typeColumn == ""
}

// isIndirectGuess is true if neither a foreign key, the column's own name nor the operator gives the target.
func (reference reference) isIndirectGuess() bool {
	return reference.guess != "" && reference.guess != guessByName && reference.guess != guessByOption
}

// isWeak is true if the row outlives its target, which therefore does not own it.
func (reference reference) isWeak() bool {
	return reference.onDelete == tenancy.ActionSetNull || reference.onDelete == tenancy.ActionSetDefault
}

// referenceFinder finds the references of a catalog.
type referenceFinder struct {
	catalog *tenancy.UnboundCatalog
	// byWords indexes the tables by their name in snake case.
	byWords map[string][]*tenancy.UnboundTable
	// declaredTargets counts, for a column name, the foreign keys to each table.
	declaredTargets map[string]map[*tenancy.UnboundTable]int
	// subtypes indexes the classes of single-table inheritance by their name in snake case.
	subtypes map[string][]candidate
	// answers has the tables of Options.Columns, and nil for a column that is no reference.
	answers map[string]*tenancy.UnboundTable
}

func newReferenceFinder(catalog *tenancy.UnboundCatalog) *referenceFinder {
	finder := &referenceFinder{catalog: catalog, subtypes: map[string][]candidate{}, byWords: map[string][]*tenancy.UnboundTable{}, declaredTargets: map[string]map[*tenancy.UnboundTable]int{}}
	for _, current := range catalog.Tables {
		words := toSnakeCase(current.Name.Name)
		finder.byWords[words] = append(finder.byWords[words], current)
		for _, declared := range finder.listDeclared(current) {
			name := toSnakeCase(declared.column.Name)
			if finder.declaredTargets[name] == nil {
				finder.declaredTargets[name] = map[*tenancy.UnboundTable]int{}
			}
			finder.declaredTargets[name][declared.target]++
		}
	}
	return finder
}

// listDeclared returns one reference for each foreign key that a parent rule can express.
func (finder *referenceFinder) listDeclared(source *tenancy.UnboundTable) []reference {
	var references []reference
	for _, key := range source.ForeignKeys {
		target := finder.catalog.GetTable(key.Referenced.Name)
		for index, column := range key.Columns {
			declared := reference{column: column, key: key.ReferencedColumns[index], target: target, onDelete: key.OnDelete}
			isDuplicate := slices.ContainsFunc(references, func(other reference) bool { return other.column == column && other.target == target })
			if declared.isExpressible() && !isDuplicate {
				references = append(references, declared)
				break
			}
		}
	}
	return references
}

func (reference reference) isExpressible() bool {
	return reference.target.IsReferenceable(reference.key, reference.column)
}

// findReferences sets references and unresolved, and adds a note for each polymorphic column that it cannot resolve completely.
func (finder *referenceFinder) findReferences(ctx context.Context, querier pg.Querier, current *node) error {
	source := current.UnboundTable
	references := finder.listDeclared(source)
	for _, column := range source.Columns {
		stem, isIdentifier := strings.CutSuffix(toSnakeCase(column.Name), "_id")
		answer, isAnswered := finder.answers[column.Name]
		if !isIdentifier && !isAnswered || slices.ContainsFunc(source.ForeignKeys, func(key tenancy.ForeignKey) bool { return slices.Contains(key.Columns, column) }) {
			continue
		}
		if primary, _ := source.GetPrimaryColumn(); isAnswered {
			guessed := appendGuess(nil, reference{column: column, target: answer, guess: guessByOption})
			switch {
			case answer == nil:
				current.unrelated = append(current.unrelated, column)
			case answer == source && column == primary:
			case len(guessed) == 0:
				return fmt.Errorf("--column %s: its type in %s is %s, and %s has no primary key of one column of such a type", column.Name, source.Name, column.GetBaseType(), answer.Name)
			default:
				references = append(references, guessed...)
			}
			continue
		}
		typeIndex := slices.IndexFunc(source.Columns, func(other tenancy.Column) bool { return toSnakeCase(other.Name) == stem+"_type" })
		target, guess := finder.guessTarget(source, stem)
		if typeIndex < 0 || target != nil && finder.findTable(source, stem) == target {
			if primary, _ := source.GetPrimaryColumn(); column == primary && (target == nil || target == source) {
				continue
			}
			guessed, err := appendGuess(nil, reference{column: column, target: target, guess: guess}), error(nil)
			if len(guessed) == 0 {
				guessed, err = finder.guessByConvention(ctx, querier, source, column, stem)
			}
			if err != nil {
				return err
			} else if len(guessed) == 0 {
				current.unresolved = append(current.unresolved, column)
			}
			references = append(references, guessed...)
			continue
		}
		typeColumn := source.Columns[typeIndex]
		values, isComplete, err := sampleValues(ctx, querier, source, typeColumn)
		if err != nil {
			return err
		}
		var unknownValues []string
		for _, value := range values {
			target, _ := finder.guessTarget(source, toSnakeCase(value))
			count := len(references)
			references = appendGuess(references, reference{column: column, target: target, guess: "polymorphic", typeColumn: typeColumn.Name, typeValue: value})
			if len(references) == count {
				unknownValues = append(unknownValues, value)
			}
		}
		if len(values) == 0 || len(unknownValues) > 0 || !isComplete {
			current.unresolved = append(current.unresolved, column)
		}
		if pair := fmt.Sprintf("polymorphic pair (%s, %s)", typeColumn.Name, column.Name); len(values) == 0 {
			current.notes = append(current.notes, pair+" has no rows to show its types")
		} else if len(unknownValues) > 0 {
			current.notes = append(current.notes, fmt.Sprintf("%s has no table for %q", pair, unknownValues))
		} else if !isComplete {
			current.notes = append(current.notes, fmt.Sprintf("%s can have further types beyond its first %d rows", pair, typeSampleRowCount))
		}
	}
	current.references = references
	return nil
}

// appendGuess appends guessed if its target has a primary key of the same kind of type.
func appendGuess(references []reference, guessed reference) []reference {
	if guessed.target == nil {
		return references
	}
	key, found := guessed.target.GetPrimaryColumn()
	guessed.key = key
	// A text column with a key's name is usually another system's identifier.
	if !found || !guessed.isExpressible() || guessed.typeColumn == "" && guessed.column.IsString() != key.IsString() {
		return references
	}
	return append(references, guessed)
}

// guessTarget returns the table that a column called stem_id points to, and the evidence.
func (finder *referenceFinder) guessTarget(source *tenancy.UnboundTable, stem string) (*tenancy.UnboundTable, string) {
	if stem == "parent" {
		return source, guessByName
	}
	// A role can precede the table's name, as in target_project_id.
	for found := true; found; _, stem, found = strings.Cut(stem, "_") {
		if target := finder.findTable(source, stem); target != nil {
			return target, guessByName
		}
		if targets := slices.Collect(maps.Keys(finder.declaredTargets[stem+"_id"])); len(targets) == 1 {
			return targets[0], "foreign keys of other tables' " + stem + "_id"
		}
	}
	return nil, ""
}

// findTable returns the table named after noun, or else after a prefix of source's name and noun. It prefers source's schema.
func (finder *referenceFinder) findTable(source *tenancy.UnboundTable, noun string) *tenancy.UnboundTable {
	words := strings.Split(toSnakeCase(source.Name.Name), "_")
	for prefixLength := range words {
		name := strings.Join(append(slices.Clone(words[:prefixLength]), noun), "_")
		for _, form := range []string{name + "s", name + "es", strings.TrimSuffix(name, "y") + "ies", name} {
			matches := slices.DeleteFunc(slices.Clone(finder.byWords[form]), func(match *tenancy.UnboundTable) bool { return match == source && prefixLength > 0 })
			if index := slices.IndexFunc(matches, func(match *tenancy.UnboundTable) bool { return match.Name.Schema == source.Name.Schema }); index >= 0 {
				return matches[index]
			}
			if len(matches) == 1 {
				return matches[0]
			}
		}
	}
	return nil
}

// sampleValues returns the distinct values of column in the table's first rows and in the planner's statistics. isComplete is false if there are further rows.
func sampleValues(ctx context.Context, querier pg.Querier, source *tenancy.UnboundTable, column tenancy.Column) (values []string, isComplete bool, err error) {
	if labels := column.ListEnumLabels(); len(labels) > 0 {
		return labels, true, nil
	}
	query := fmt.Sprintf(`WITH sampled(value) AS (SELECT %s FROM %s AS sample WHERE %s IS NOT NULL LIMIT $4)
		SELECT ARRAY(TABLE sampled UNION SELECT unnest(most_common_vals::text::text[]) FROM pg_catalog.pg_stats WHERE (schemaname, tablename, attname) = ($1, $2, $3) ORDER BY 1),
			(SELECT count(*) FROM sampled) < $4`, column.GetText("sample"), source.GetRelation(), "sample."+column.Quote())
	if err := querier.QueryRow(ctx, query, source.Name.Schema, source.Name.Name, column.Name, typeSampleRowCount).Scan(&values, &isComplete); err != nil {
		return nil, false, fmt.Errorf("sample column %s of table %s: %w", column.Name, source.Name, err)
	}
	return values, isComplete, nil
}

var (
	wordBoundaryPattern = regexp.MustCompile(`([a-z0-9])([A-Z])`)
	separatorPattern    = regexp.MustCompile(`[^\pL\pN]+`)
)

// toSnakeCase converts a name such as organizationId or Ci::Build.
func toSnakeCase(name string) string {
	return strings.ToLower(separatorPattern.ReplaceAllString(wordBoundaryPattern.ReplaceAllString(name, "${1}_${2}"), "_"))
}
