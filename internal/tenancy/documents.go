package tenancy

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"go.yaml.in/yaml/v3"
)

// DecodeFile returns the YAML documents of file as one. A later document adds to the sections of the earlier ones,
// so that missing declarations can be appended to a file without editing it.
func DecodeFile(file []byte) (*yaml.Node, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(file))
	var merged *yaml.Node
	for {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && merged == nil:
			return nil, &RuleError{Line: 1, Cause: "the file is empty: expected root, default_columns and tables"}
		case errors.Is(err, io.EOF):
			return merged, nil
		case err != nil:
			return nil, describeSyntaxError(file, err)
		case isNull(document.Content[0]):
		case document.Content[0].Kind != yaml.MappingNode:
			return nil, &RuleError{Line: document.Content[0].Line, Cause: "the file must be a mapping (key: value)"}
		case merged == nil:
			merged = document.Content[0]
			merged.HeadComment, merged.FootComment = document.HeadComment, document.FootComment
		default:
			addSections(merged, document.Content[0])
		}
	}
}

// addSections adds the keys of document to merged. A key whose two values cannot be joined is repeated, which the parser reports.
func addSections(merged, document *yaml.Node) {
	indexes := map[string]int{}
	for index := 0; index < len(merged.Content); index += 2 {
		indexes[merged.Content[index].Value] = index + 1
	}
	for pair := range slices.Chunk(document.Content, 2) {
		if index, exists := indexes[pair[0].Value]; exists {
			if joined := joinSections(resolveAlias(merged.Content[index]), resolveAlias(pair[1])); joined != nil {
				merged.Content[index] = joined
				continue
			}
		}
		merged.Content = append(merged.Content, pair...)
	}
}

// joinSections returns nil unless both are mappings, or lists. A single value beside a list counts as a list.
// It changes neither node, because an alias may name it.
func joinSections(first, second *yaml.Node) *yaml.Node {
	switch {
	case isNull(first):
		return second
	case isNull(second):
		return first
	case first.Kind == yaml.MappingNode && second.Kind == yaml.MappingNode:
		return &yaml.Node{Kind: yaml.MappingNode, Line: first.Line, Content: slices.Concat(first.Content, second.Content)}
	case first.Kind == yaml.MappingNode || second.Kind == yaml.MappingNode:
		return nil
	case first.Kind == yaml.SequenceNode || second.Kind == yaml.SequenceNode:
		return &yaml.Node{Kind: yaml.SequenceNode, Line: first.Line, Content: slices.Concat(listItems(first), listItems(second))}
	default:
		return nil
	}
}
