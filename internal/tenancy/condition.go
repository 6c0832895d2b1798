package tenancy

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// condition is a conditionRule bound to a column. Its values are in canonical form.
type condition struct {
	column      Column
	values      []string
	matchesNull bool
}

// conditions is a `when` mapping. All of its elements must hold.
type conditions []condition

func (binder *binder) bindConditions(relation *relation, rules []conditionRule) conditions {
	var bound conditions
	for _, rule := range rules {
		column, found := binder.findColumn(relation, rule.column)
		if !found {
			continue
		}
		current := condition{column: column, matchesNull: rule.matchesNull}
		for _, value := range rule.values {
			// An invalid constant would make the fence trigger fail every write to the table.
			canonical, err := normalizeConstant(column, value)
			if err != nil {
				binder.addError(rule.column.line, "when: invalid value %q for column %s of table %s: %v", value, column.Name, relation.Name, err)
			}
			current.values = append(current.values, canonical)
		}
		bound = append(bound, current)
	}
	return bound
}

func normalizeConstant(column Column, value string) (string, error) {
	switch class := column.dataType.getClass(); {
	case class.isString():
		return value, nil
	case class == classInteger || class == classNumeric:
		if number, err := strconv.ParseInt(value, 10, 64); err == nil {
			return strconv.FormatInt(number, 10), nil
		}
	case class == classBoolean:
		if truth, err := strconv.ParseBool(value); err == nil {
			return strconv.FormatBool(truth), nil
		}
	case class == classUUID:
		if folded := strings.ToLower(value); uuidPattern.MatchString(folded) {
			return folded, nil
		}
	case class == classEnum:
		if !slices.Contains(column.dataType.base.Labels, value) {
			return "", fmt.Errorf("expected one of %q", column.dataType.base.Labels)
		}
		return value, nil
	default:
		return "", fmt.Errorf("a column of type %s can only be compared with null", column.Type)
	}
	return "", fmt.Errorf("expected a value of type %s", column.Type)
}

// getPredicate returns "true" if there are no conditions.
func (conditions conditions) getPredicate(alias string) string {
	return joinAnd(sliceutil.Map(conditions, func(condition condition) string {
		terms := sliceutil.Map(condition.values, func(value string) string { return compareWithConstant(condition.column, alias, value) })
		if condition.matchesNull {
			terms = append(terms, condition.column.Qualify(alias)+" IS NULL")
		}
		return joinOr(terms...)
	})...)
}

// excludes is true only if no row can satisfy both.
func (conditions conditions) excludes(others conditions) bool {
	for _, left := range conditions {
		class := left.column.dataType.getClass()
		if class == classCitext || class == classPadded || left.column.nondeterministic {
			continue // Different constants can be equal.
		}
		for _, right := range others {
			sharesValue := slices.ContainsFunc(left.values, func(value string) bool { return slices.Contains(right.values, value) })
			if left.column == right.column && !sharesValue && (!left.matchesNull || !right.matchesNull) {
				return true
			}
		}
	}
	return false
}

// compareWithConstant returns an equality that an index on column can serve. The value must be valid.
func compareWithConstant(column Column, alias, value string) string {
	operator, constantType := "=", column.GetBaseType()
	switch column.dataType.getClass() {
	case classInteger:
		constantType = "bigint" // The value may not fit the column.
	case classText:
		constantType = "pg_catalog.text"
	case classCitext:
		operator = "OPERATOR(" + column.dataType.base.Schema + ".=)"
	default:
	}
	return fmt.Sprintf("%s %s %s::%s", getBaseValue(column, alias), operator, pg.QuoteLiteral(value), constantType)
}

// joinAnd returns the conjunction of terms, as an operand of any operator.
func joinAnd(terms ...string) string { return joinTerms(terms, " AND ", "true") }

// joinOr returns the disjunction of terms, as an operand of any operator.
func joinOr(terms ...string) string { return joinTerms(terms, " OR ", "false") }

func joinTerms(terms []string, operator, identity string) string {
	terms = slices.DeleteFunc(slices.Clone(terms), func(term string) bool { return term == identity })
	if len(terms) == 0 {
		return identity
	}
	return "(" + strings.Join(terms, operator) + ")"
}

// restrictValue returns value if predicate holds, and otherwise NULL.
func restrictValue(predicate, value string) string {
	if predicate == "true" {
		return value
	}
	return "CASE WHEN " + predicate + " THEN " + value + " END"
}

func coalesceValues(values ...string) string {
	values = slices.DeleteFunc(slices.Clone(values), func(value string) bool { return value == nullText })
	switch len(values) {
	case 0:
		return nullText
	case 1:
		return values[0]
	default:
		return "COALESCE(" + strings.Join(values, ", ") + ")"
	}
}
