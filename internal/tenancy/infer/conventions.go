package infer

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// evidenceSampleRowCount bounds the values with which a convention is tested.
const evidenceSampleRowCount = 1000

const minAbbreviationLength = 3

var (
	personPattern    = regexp.MustCompile(`(^|_)(author|assignee|assigned_to|creator|editor|reviewer|approver|reporter|sender|recipient|actor|inviter|[a-z]+ed_by)$`)
	directionPattern = regexp.MustCompile(`(_from|_to|_a|_b|_?[0-9])$`)
	classNamePattern = regexp.MustCompile(`^[A-Z][a-z]`)
)

// candidate is a table that a column may reference. If subtype is set, so does only a row with that value in its column `type`.
type candidate struct {
	table   *tenancy.UnboundTable
	subtype string
}

// findSubtypes indexes the classes of single-table inheritance: the values of the columns called `type`.
func (finder *referenceFinder) findSubtypes(ctx context.Context, querier pg.Querier) error {
	for _, table := range finder.catalog.Tables {
		column, found := table.GetColumn("type")
		if !found || !column.IsString() {
			continue
		}
		values, _, err := sampleValues(ctx, querier, table, column)
		if err != nil {
			return err
		}
		for _, value := range values {
			if classNamePattern.MatchString(value) {
				finder.subtypes[toSnakeCase(value)] = append(finder.subtypes[toSnakeCase(value)], candidate{table, value})
			}
		}
	}
	return nil
}

// guessByConvention returns the first candidate for a column called stem_id that its values do not refute, or nil.
func (finder *referenceFinder) guessByConvention(ctx context.Context, querier pg.Querier, source *tenancy.UnboundTable, column tenancy.Column, stem string) ([]reference, error) {
	for _, current := range finder.listCandidates(source, stem) {
		guessed := appendGuess(nil, reference{column: column, target: current.table, guess: guessByName})
		if len(guessed) == 0 {
			continue
		}
		isRefuted, err := isRefutedByValues(ctx, querier, source, guessed[0], current.subtype)
		if err != nil || !isRefuted {
			return guessed, err
		}
	}
	return nil, nil
}

// listCandidates returns the tables that naming conventions suggest, the most specific first.
func (finder *referenceFinder) listCandidates(source *tenancy.UnboundTable, stem string) (candidates []candidate) {
	addNoun := func(noun string) {
		if table := finder.findTable(source, noun); table != nil {
			candidates = append(candidates, candidate{table: table})
		} else if len(finder.subtypes[noun]) == 1 {
			candidates = append(candidates, finder.subtypes[noun][0])
		}
	}
	name := toSnakeCase(source.Name.Name)
	// issues.status_id names issue_statuses, or the class IssueStatus.
	for _, singular := range listSingularForms(name) {
		addNoun(singular + "_" + stem)
	}
	addNoun(stem)
	addNoun(directionPattern.ReplaceAllString(stem, ""))
	if owner, isJoinTable := strings.CutSuffix(name, "_"+stem+"s"); isJoinTable && stem == "parent" {
		addNoun(owner)
	}
	if stem == "root" {
		candidates = append(candidates, candidate{table: source})
	}
	if personPattern.MatchString(stem) {
		for _, noun := range userTableNames {
			addNoun(noun)
		}
	}
	noun := stem[strings.LastIndex(stem, "_")+1:]
	addOnlyMatch := func(isMatch func(singular string) bool) {
		// A table that has such a column itself, as team_repo has repo_id, joins the target to something else.
		matches := slices.DeleteFunc(slices.Clone(finder.catalog.Tables), func(table *tenancy.UnboundTable) bool {
			primary, _ := table.GetPrimaryColumn()
			return !slices.ContainsFunc(listSingularForms(toSnakeCase(table.Name.Name)), isMatch) ||
				slices.ContainsFunc(table.Columns, func(column tenancy.Column) bool { return column != primary && toSnakeCase(column.Name) == noun+"_id" })
		})
		if len(matches) == 1 {
			candidates = append(candidates, candidate{table: matches[0]})
		}
	}
	// repo_id names the only table whose name is one word that starts with repo.
	addOnlyMatch(func(singular string) bool {
		return len(noun) >= minAbbreviationLength && strings.HasPrefix(singular, noun) && !strings.Contains(singular, "_")
	})
	// default_status_id names the only table whose name ends in statuses.
	addOnlyMatch(func(singular string) bool { return strings.HasSuffix(singular, "_"+noun) })
	return candidates
}

// listSingularForms returns name, and every word of which it can be the plural.
func listSingularForms(name string) []string {
	forms := []string{name}
	for _, ending := range [][2]string{{"s", ""}, {"es", ""}, {"ies", "y"}} {
		if stem, found := strings.CutSuffix(name, ending[0]); found {
			forms = append(forms, stem+ending[1])
		}
	}
	return forms
}

// isRefutedByValues is true if over a tenth of some distinct values name no row. Without a foreign key, a few can dangle, and 0 can stand for NULL.
func isRefutedByValues(ctx context.Context, querier pg.Querier, source *tenancy.UnboundTable, guessed reference, subtype string) (isRefuted bool, err error) {
	if guessed.column.GetBaseType() != guessed.key.GetBaseType() && (!guessed.column.IsInteger() || !guessed.key.IsInteger()) && (!guessed.column.IsString() || !guessed.key.IsString()) {
		return true, nil
	}
	match := guessed.key.Qualify("parent") + " " + guessed.key.GetOperator("=") + " sample.value"
	if guessed.key.IsString() {
		match = guessed.key.GetText("parent") + ` = sample.value::text COLLATE "C"`
	}
	if subtype != "" {
		match += ` AND parent."type"::text = ` + pg.QuoteLiteral(subtype)
	}
	query := strings.NewReplacer("@value@", guessed.column.Qualify("child"), "@child@", source.GetRelation(), "@parent@", guessed.target.GetRelation(), "@match@", match).Replace(`
		SELECT 10 * count(*) FILTER (WHERE NOT EXISTS (SELECT FROM @parent@ parent WHERE @match@)) > count(*)
		FROM (SELECT DISTINCT value FROM (SELECT @value@ FROM @child@ child LIMIT $1) rows(value) WHERE value::text NOT IN ('', '0')) sample`)
	if err := querier.QueryRow(ctx, query, evidenceSampleRowCount).Scan(&isRefuted); err != nil {
		return false, fmt.Errorf("compare column %s of table %s with the keys of table %s: %w", guessed.column.Name, source.Name, guessed.target.Name, err)
	}
	return isRefuted, nil
}
