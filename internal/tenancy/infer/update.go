package infer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// UpdateDraft is CreateDraft, but keeps what the operator has changed in previous, an earlier draft. An edit is a difference
// from the draft that the earlier ColumnTargets give today, so an entry whose inference has changed since then is kept too.
func UpdateDraft(ctx context.Context, querier pg.Querier, options Options, previous []byte) (*Draft, error) {
	edited, err := tenancy.DecodeFile(previous)
	if err != nil {
		return nil, err
	}
	editedText, err := encodeDocument(edited)
	if err != nil {
		return nil, err
	}
	baseOptions := options
	if baseOptions.Columns, err = readColumnComments(editedText); err != nil {
		return nil, err
	}
	base, err := CreateDraft(ctx, querier, baseOptions)
	if err != nil {
		return nil, err
	}
	maps.Copy(baseOptions.Columns, options.Columns)
	draft, err := CreateDraft(ctx, querier, baseOptions)
	if err != nil {
		return nil, err
	}
	return draft, draft.applyEdits(base.File, edited, editedText)
}

// entryKey identifies one table's rule, one reference, or another top-level key with its whole value.
type entryKey struct{ section, table, detail string }

// entry has a key and its value, or one item of a list.
type entry struct {
	key   entryKey
	nodes []*yaml.Node
}

const tablesKey, referencesKey = "tables", "references"

func listEntries(file *yaml.Node) (entries []entry) {
	normalizeName := func(text string) string {
		name, _ := tenancy.ParseTableName(text) // An invalid name stays distinct.
		return cmp.Or(name.String(), text)
	}
	for section := range slices.Chunk(file.Content, 2) {
		switch name, value := section[0].Value, section[1]; name {
		case tablesKey:
			for rule := range slices.Chunk(value.Content, 2) {
				entries = append(entries, entry{entryKey{name, normalizeName(rule[0].Value), ""}, rule})
			}
		case referencesKey:
			for _, item := range value.Content {
				var reference struct {
					From, Column string
					When         map[string]yaml.Node
				}
				_ = item.Decode(&reference) // `tenancy apply` reports an invalid one.
				detail := reference.Column
				for _, column := range slices.Sorted(maps.Keys(reference.When)) {
					detail += " " + column + formatValue(new(reference.When[column]))
				}
				entries = append(entries, entry{entryKey{name, normalizeName(reference.From), detail}, []*yaml.Node{item}})
			}
		default:
			entries = append(entries, entry{entryKey{section: name}, section})
		}
	}
	return entries
}

// formatValue ignores comments and styles.
func formatValue(node *yaml.Node) string {
	return node.Value + fmt.Sprintf("%q", sliceutil.Map(node.Content, formatValue))
}

func indexValues(entries []entry) map[entryKey]string {
	values := map[entryKey]string{}
	for _, current := range entries {
		values[current.key] += formatValue(current.nodes[len(current.nodes)-1])
	}
	return values
}

// applyEdits changes draft.File as edited differs from baseFile.
func (draft *Draft) applyEdits(baseFile string, edited *yaml.Node, editedText string) error {
	base, err := tenancy.DecodeFile([]byte(baseFile))
	if err != nil {
		return err
	}
	editedEntries := listEntries(edited)
	baseValues, editedValues := indexValues(listEntries(base)), indexValues(editedEntries)
	// An entry of a table that the previous file never names is new, and not deleted.
	isNamed := func(table string) bool {
		return table == "" || editedValues[entryKey{tablesKey, table, ""}] != "" || strings.Contains(editedText, "# "+tenancy.FormatScalar(table)+":")
	}
	isEdited := func(key entryKey) bool {
		return baseValues[key] != editedValues[key] && (editedValues[key] != "" || isNamed(key.table))
	}
	for index, table := range draft.Tables {
		if key := (entryKey{tablesKey, table.Name, ""}); isEdited(key) && editedValues[key] != "" {
			draft.File = regexp.MustCompile(`(?m)^  # `+regexp.QuoteMeta(tenancy.FormatScalar(table.Name))+`: .*\n`).ReplaceAllString(draft.File, "")
			draft.Tables[index] = DraftTable{Name: table.Name, Confidence: ConfidenceDeclared}
		}
	}
	merged, err := tenancy.DecodeFile([]byte(draft.File))
	if err != nil {
		return err
	}
	for _, current := range listEntries(merged) {
		if isEdited(current.key) {
			removeEntry(merged, current)
		}
	}
	for _, current := range editedEntries {
		if isEdited(current.key) {
			container := findContainer(merged, current.key)
			container.Content = append(container.Content, current.nodes...)
		}
	}
	draft.File, err = encodeDocument(merged)
	draft.UnresolvedColumnCount = strings.Count(draft.File, "to: "+tenancy.UnresolvedTable)
	return err
}

// findContainer returns the node of file that holds the entry with key. It creates a section that is absent or empty.
func findContainer(file *yaml.Node, key entryKey) *yaml.Node {
	kind, isSection := map[string]yaml.Kind{tablesKey: yaml.MappingNode, referencesKey: yaml.SequenceNode}[key.section]
	if !isSection {
		return file
	}
	for section := range slices.Chunk(file.Content, 2) {
		if section[0].Value == key.section {
			section[1].Kind, section[1].Tag = kind, ""
			return section[1]
		}
	}
	file.Content = append(file.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key.section}, &yaml.Node{Kind: kind})
	return file.Content[len(file.Content)-1]
}

// removeEntry keeps the comment lines around the entry, which can be the suggestions for other tables.
func removeEntry(file *yaml.Node, removed entry) {
	container := findContainer(file, removed.key)
	for _, node := range removed.nodes {
		file.FootComment = strings.TrimSpace(file.FootComment + "\n" + node.HeadComment + "\n" + node.FootComment)
	}
	container.Content = slices.DeleteFunc(slices.Clone(container.Content), func(node *yaml.Node) bool { return slices.Contains(removed.nodes, node) })
}

func encodeDocument(file *yaml.Node) (string, error) {
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := cmp.Or(encoder.Encode(file), encoder.Close())
	return text.String(), err
}
