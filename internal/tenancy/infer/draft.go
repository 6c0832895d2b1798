package infer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Confidence says how much of a drafted rule the catalog proves.
type Confidence string

// The values of Confidence.
const (
	// ConfidenceDeclared rules follow the only foreign key on a NOT NULL column, or an option.
	ConfidenceDeclared Confidence = "declared"
	// ConfidenceGuessed rules depend on names or optional columns.
	ConfidenceGuessed Confidence = "guessed"
	// ConfidenceUnclassified tables have no rule.
	ConfidenceUnclassified Confidence = "unclassified"
)

// Draft is an inferred tenancy file.
type Draft struct {
	// File is YAML that Parse and LoadSchema accept. Comments mark what needs a review.
	File   string       `json:"file"`
	Tables []DraftTable `json:"tables"`
	// UnresolvedColumnCount is the number of entries under references that lack a table.
	UnresolvedColumnCount int `json:"unresolved_column_count"`
	// Sequences has the names and patterns of the sequences that need an entry under sequences.
	Sequences []string `json:"sequences,omitempty"`
	// UniqueKeys has the names that need an entry under unique_per_cell.
	UniqueKeys []string `json:"unique_keys,omitempty"`
	// Warnings describe tenant data that no tenancy file can cover.
	Warnings []string `json:"warnings,omitempty"`
}

// DraftTable is the outcome for one table.
type DraftTable struct {
	Name       string     `json:"name"`
	Confidence Confidence `json:"confidence"`
	Reason     string     `json:"reason,omitempty"`
}

// CountTables returns the number of tables that have confidence.
func (draft *Draft) CountTables(confidence Confidence) int {
	count := 0
	for _, table := range draft.Tables {
		if table.Confidence == confidence {
			count++
		}
	}
	return count
}

const draftHeader = `# A draft from "cellshift tenancy infer". Review each GUESSED rule.
# Each UNCLASSIFIED table or sequence, and each UNRESOLVED column, blocks every move until you answer it.
`

func (inference *inference) buildDraft(globalHome string, columns ColumnTargets) *Draft {
	draft := &Draft{Warnings: inference.listWarnings()}
	var file strings.Builder
	file.WriteString(draftHeader + columns.formatComments())
	for _, warning := range draft.Warnings {
		file.WriteString(formatComment("UNSUPPORTED", warning) + "\n")
	}
	fmt.Fprintf(&file, "version: %s\nroot: {table: %s, key: %s}\n", tenancy.FileVersion, tenancy.FormatScalar(inference.root.Name.String()), tenancy.FormatColumn(inference.rootKey.Name))
	if column := inference.chooseDefaultColumn(); column != "" {
		fmt.Fprintf(&file, "default_columns: [%s] # for tables that are added later\n", tenancy.FormatColumn(column))
	}
	if slices.ContainsFunc(inference.listNodes(), func(current *node) bool { return current.kind == tenancy.KindGlobal }) {
		fmt.Fprintf(&file, "global_home: %s # the name of this database in `cellshift cell add`\n", tenancy.FormatScalar(globalHome))
	}
	file.WriteString("tables:\n")
	for _, current := range inference.listNodes() {
		table, name := current.describeOutcome(), tenancy.FormatScalar(current.Name.String())
		draft.Tables = append(draft.Tables, table)
		comment := ""
		if table.Confidence != ConfidenceDeclared {
			comment = " " + formatComment(strings.ToUpper(string(table.Confidence)), table.Reason)
		}
		switch rules := inference.formatRules(current); {
		case !current.isClassified && current.isInTenantSchema: // The warning covers it.
		case current.isEmptyLookupTable:
			fmt.Fprintf(&file, "  # %s: %s%s\n", name, current.kind, comment)
		case !current.isClassified && len(current.unresolved) > 0:
			fmt.Fprintf(&file, "  # %s: {parent: {column: %s, table: TABLE}}%s\n", name, tenancy.FormatColumn(current.unresolved[0].Name), comment)
		case !current.isClassified:
			fmt.Fprintf(&file, "  # %s: local%s\n", name, comment)
		case current.kind != tenancy.KindOwned:
			fmt.Fprintf(&file, "  %s: %s%s\n", name, current.kind, comment)
		case len(rules) == 1:
			fmt.Fprintf(&file, "  %s: {%s}%s\n", name, strings.Join(rules[0], ", "), comment)
		default:
			fmt.Fprintf(&file, "  %s:%s\n    any_of:\n", name, comment)
			for _, rule := range rules {
				fmt.Fprintf(&file, "      - %s\n", strings.Join(rule, "\n        "))
			}
		}
	}
	draft.UnresolvedColumnCount = inference.writeReferences(&file)
	inference.writeSequences(&file, draft)
	draft.File = file.String()
	return draft
}

// formatComment escapes line breaks, which identifiers and sampled values can contain.
func formatComment(label, text string) string {
	escaped := strings.ReplaceAll(strconv.Quote(text), `\"`, `"`)
	return "# " + label + ": " + escaped[1:len(escaped)-1]
}

// writeReferences declares the references that neither a foreign key nor a rule states.
func (inference *inference) writeReferences(file *strings.Builder) (unresolvedCount int) {
	var lines []string
	for _, current := range inference.listNodes() {
		// An unclassified table keeps its questions for the rule that it will get.
		if !current.isClassified && current.isInTenantSchema || current.kind == tenancy.KindLocal {
			continue
		}
		formatStart := func(column tenancy.Column) string {
			return fmt.Sprintf("- {from: %s, column: %s, to: ", tenancy.FormatScalar(current.Name.String()), tenancy.FormatColumn(column.Name))
		}
		for _, guessed := range current.references {
			if guessed.guess == "" || slices.Contains(current.parents, guessed) {
				continue
			}
			fields := append([]string{tenancy.FormatScalar(guessed.target.Name.String())}, guessed.formatCondition()...)
			lines = append(lines, formatStart(guessed.column)+strings.Join(fields, ", ")+"} "+formatComment("GUESSED", guessed.guess))
		}
		for _, column := range current.unrelated {
			lines = append(lines, formatStart(column)+noTable+"}")
		}
		unresolvedCount += len(current.unresolved)
		for _, column := range current.unresolved {
			lines = append(lines, formatStart(column)+tenancy.UnresolvedTable+"} # name the table of this column, or none")
		}
	}
	if len(lines) > 0 {
		file.WriteString("references:\n  " + strings.Join(lines, "\n  ") + "\n")
	}
	return unresolvedCount
}

// formatCondition returns the `when` field of a polymorphic reference, or nothing.
func (reference reference) formatCondition() []string {
	if reference.typeColumn == "" {
		return nil
	}
	return []string{fmt.Sprintf("when: {%s: %s}", tenancy.FormatColumn(reference.typeColumn), tenancy.FormatScalar(reference.typeValue))}
}

func (node *node) describeOutcome() DraftTable {
	table := DraftTable{Name: node.Name.String(), Confidence: ConfidenceDeclared}
	switch {
	case !node.isClassified && node.isInTenantSchema:
		table.Confidence, table.Reason = ConfidenceUnclassified, "its schema appears to belong to one tenant"
	case node.isEmptyLookupTable:
		table.Confidence, table.Reason = ConfidenceUnclassified, strings.Join(append([]string{"it is empty, so it may hold tenants' rows later; " + node.guess}, node.notes...), "; ")
	case !node.isClassified:
		reason := "no reference leads to the root"
		if len(node.references) > 0 {
			targets := sliceutil.Map(node.references, func(reference reference) string { return reference.target.Name.String() })
			reason = "references " + strings.Join(sliceutil.AppendDistinct(nil, targets...), ", ") + ", but nothing that owns it"
		}
		table.Confidence, table.Reason = ConfidenceUnclassified, strings.Join(append([]string{reason}, node.notes...), "; ")
	case node.guess != "":
		table.Confidence, table.Reason = ConfidenceGuessed, strings.Join(append([]string{node.guess}, node.notes...), "; ")
	}
	return table
}

// holdsTenantKey is true if the reference needs no lookup. In a tree, most root rows are not tenants.
func (inference *inference) holdsTenantKey(reference reference) bool {
	return reference.target == inference.root && reference.key == inference.rootKey && len(inference.nodes[inference.root].parents) == 0
}

// formatRules returns the YAML fields of each alternative.
func (inference *inference) formatRules(current *node) [][]string {
	rules := sliceutil.Map(current.parents, func(parent reference) []string {
		fields := []string{"column: " + tenancy.FormatColumn(parent.column.Name)}
		if !inference.holdsTenantKey(parent) {
			key := ""
			if primary, _ := parent.target.GetPrimaryColumn(); primary != parent.key {
				key = ", key: " + tenancy.FormatColumn(parent.key.Name)
			}
			fields[0] = fmt.Sprintf("parent: {%s, table: %s%s}", fields[0], tenancy.FormatScalar(parent.target.Name.String()), key)
		}
		return append(fields, parent.formatCondition()...)
	})
	if current.UnboundTable == inference.root {
		rules = append(rules, []string{"column: " + tenancy.FormatColumn(inference.rootKey.Name)})
	}
	return rules
}

// chooseDefaultColumn returns the most frequent tenant column, unless it would give an unclassified table a rule.
func (inference *inference) chooseDefaultColumn() string {
	counts, best := map[string]int{}, ""
	for _, current := range inference.listNodes() {
		for _, parent := range current.parents {
			if name := parent.column.Name; inference.holdsTenantKey(parent) && parent.typeColumn == "" && name != "id" {
				counts[name]++
				if counts[name] > counts[best] {
					best = name
				}
			}
		}
	}
	if slices.ContainsFunc(inference.listNodes(), func(current *node) bool {
		_, found := current.GetColumn(best)
		return found && (!current.isClassified || current.isEmptyLookupTable)
	}) {
		return ""
	}
	return best
}
