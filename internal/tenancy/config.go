package tenancy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
)

// Config is a parsed tenancy file. It is immutable.
type Config struct {
	root             TableName
	rootKey          columnReference
	defaultColumns   []columnReference
	tables           map[TableName]*tableRule
	references       []referenceRule
	acknowledgements Acknowledgements
	globalHome       domain.CellName
	sequences        []sequenceRule
	roles            Roles
	// unresolvedKeys and unconfirmedGuesses are the open questions of a draft.
	unresolvedKeys     []unresolvedKey
	unconfirmedGuesses []unconfirmedGuess
}

// GetRootTable returns the name of the table whose key identifies a tenant.
func (config *Config) GetRootTable() TableName { return config.root }

// GetRuleCount returns the number of entries under `tables`.
func (config *Config) GetRuleCount() int { return len(config.tables) }

// tableRule is one entry under `tables`. An owned table with no alternatives
// uses the rule that it would have if it were unlisted.
type tableRule struct {
	line         int
	kind         Kind
	remap        bool
	hidesUnowned bool
	sharing      Sharing
	options      SharedOptions
	isolation    IsolationRule
	alternatives []alternativeRule
}

// alternativeRule is a `column` rule, or a `parent` rule if parent is set.
type alternativeRule struct {
	column columnReference
	parent *parentRule
	when   []conditionRule
}

type parentRule struct {
	line  int
	table TableName
	key   columnReference // the name is empty for the primary key
}

// referenceRule is one entry under `references`.
type referenceRule struct {
	line    int
	child   TableName
	columns []columnReference
	// parent is the zero TableName for `to: none`.
	parent TableName
	key    []columnReference // empty for the primary key
	when   []conditionRule
	// compared is nil without `compare`, and empty for `compare: []`.
	compared       []columnReference
	allowsDangling bool
}

// conditionRule holds if column has one of values, or is NULL and matchesNull is set.
type conditionRule struct {
	column      columnReference
	values      []string
	matchesNull bool
}

type columnReference struct {
	line int
	name string
}

// RuleError is a mistake in a tenancy file. Parse and LoadSchema join all that they find.
type RuleError struct {
	Line  int
	Cause string
}

func (err *RuleError) Error() string { return fmt.Sprintf("line %d: %s", err.Line, err.Cause) }

const maxReportedErrors = 100

// errorList collects the mistakes of one file.
type errorList []RuleError

func (list *errorList) addError(line int, format string, arguments ...any) {
	*list = append(*list, RuleError{Line: line, Cause: fmt.Sprintf(format, arguments...)})
}

// joinErrors returns nil, or the distinct errors in line order.
func (list *errorList) joinErrors() error {
	slices.SortFunc(*list, func(left, right RuleError) int {
		return cmp.Or(cmp.Compare(left.Line, right.Line), cmp.Compare(left.Cause, right.Cause))
	})
	var joined []error
	distinct := slices.Compact(*list)
	for _, ruleError := range distinct[:min(len(distinct), maxReportedErrors)] {
		joined = append(joined, &ruleError)
	}
	if omittedCount := len(distinct) - len(joined); omittedCount > 0 {
		joined = append(joined, fmt.Errorf("and %d more mistakes", omittedCount))
	}
	return errors.Join(joined...)
}

// GetSignUpCells returns the patterns of sign_up_cells.
func (config *Config) GetSignUpCells() Patterns { return config.acknowledgements.SignUpCells }
