package tenancy

import (
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// The top-level keys whose values are Patterns.
const (
	AllowedDifferencesKey   = "allowed_differences"
	UniquePerCellKey        = "unique_per_cell"
	AllowedLogicalSlotsKey  = "allowed_logical_slots"
	TrustedOwnersKey        = "trusted_owners"
	UnorderedSequencesKey   = "unordered_sequences"
	SignUpCellsKey          = "sign_up_cells"
	ServerLocalValuesKey    = "server_local_values"
	AllowedSequenceJumpsKey = "allowed_sequence_jumps"
)

// Patterns is a list of names in a tenancy file, in which * matches any text.
type Patterns []string

// Matches reports whether a pattern matches name, or the OBJECT of a name "OBJECT: PROPERTY".
func (patterns Patterns) Matches(name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matchesPattern(pattern, name) || matchesPattern(pattern+": *", name) })
}

func matchesPattern(pattern, name string) bool {
	parts := strings.Split(pattern, "*")
	if len(parts) == 1 {
		return name == pattern
	}
	rest, isMatch := strings.CutPrefix(name, parts[0])
	for index := 1; isMatch && index < len(parts)-1; index++ {
		_, rest, isMatch = strings.Cut(rest, parts[index])
	}
	return isMatch && strings.HasSuffix(rest, parts[len(parts)-1])
}

// CanMatchSeveral reports whether the patterns can match more than one name.
func (patterns Patterns) CanMatchSeveral() bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return pattern != patterns[0] || strings.Contains(pattern, "*") })
}

// FormatLikePatterns returns patterns in the syntax of SQL's LIKE.
func (patterns Patterns) FormatLikePatterns() []string {
	return sliceutil.Map(patterns, strings.NewReplacer(`\`, `\\`, "%", `\%`, "_", `\_`, "*", "%").Replace)
}

// Acknowledgements has the lists with which the operator accepts what Cellshift cannot verify.
type Acknowledgements struct {
	// AllowedDifferences matches the names of intended differences between cells.
	AllowedDifferences Patterns
	// UniquePerCell matches the names of ListUndeclaredUniqueKeys.
	UniquePerCell Patterns
	// AllowedLogicalSlots matches the replication slots whose consumers tolerate a mover's writes.
	AllowedLogicalSlots Patterns
	// TrustedOwners matches the roles that may obtain the privileges of Cellshift's role, and so of every table's owner.
	TrustedOwners Patterns
	// UnorderedSequences matches the sequences whose values may decrease after a move.
	UnorderedSequences Patterns
	// ServerLocalValues matches the sequences, columns and functions whose values need not continue after a move.
	ServerLocalValues Patterns
	// AllowedSequenceJumps matches the sequences whose dependent objects accept the values of any share.
	AllowedSequenceJumps Patterns
	// SignUpCells matches the cells that accept a new tenant whose key the application has chosen.
	SignUpCells Patterns
	// SequenceLockTimeout is the longest time for which an ordinary grant of a share may block nextval.
	SequenceLockTimeout time.Duration
}

func (parser *parser) parseAcknowledgements(file fields) Acknowledgements {
	return Acknowledgements{
		AllowedDifferences:   parser.parsePatterns(file, AllowedDifferencesKey, "table public.notes: owner"),
		UniquePerCell:        parser.parsePatterns(file, UniquePerCellKey, "public.projects (path)"),
		AllowedLogicalSlots:  parser.parsePatterns(file, AllowedLogicalSlotsKey, "warehouse"),
		TrustedOwners:        parser.parsePatterns(file, TrustedOwnersKey, "billing"),
		UnorderedSequences:   parser.parsePatterns(file, UnorderedSequencesKey, "public.labels_id_seq"),
		ServerLocalValues:    parser.parsePatterns(file, ServerLocalValuesKey, "column public.events.transaction_id"),
		AllowedSequenceJumps: parser.parsePatterns(file, AllowedSequenceJumpsKey, "public.invoices_id_seq"),
		SignUpCells:          parser.parsePatterns(file, SignUpCellsKey, "cell-1"),
		SequenceLockTimeout:  parser.parseSequenceLockTimeout(file[SequenceLockTimeoutKey]),
	}
}

func (parser *parser) parsePatterns(file fields, key, example string) (patterns Patterns) {
	if isNull(file[key]) {
		return nil
	}
	for _, item := range listItems(file[key]) {
		if item.Kind != yaml.ScalarNode || item.Value == "" {
			parser.addError(item.Line, "an entry of %s must be one quoted name, such as %q", key, example)
		}
		patterns = append(patterns, item.Value)
	}
	return patterns
}
