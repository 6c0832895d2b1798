package tenancy

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	nullText         = "NULL::pg_catalog.text"
	defaultCollation = `pg_catalog."default"`
)

var uuidPattern = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)

// NormalizeTenantKey returns text in the form that owner expressions yield: an integer
// without leading zeros, a uuid or citext in lower case, a char(n) without padding.
func (schema *Schema) NormalizeTenantKey(ctx context.Context, querier pg.Querier, text string) (domain.TenantKey, error) {
	key := schema.RootKey
	query := fmt.Sprintf("SELECT %s FROM (SELECT $1::pg_catalog.text::%s AS %s) AS root", getTenantText(key, key, "root"), key.GetBaseType(), key.Quote())
	var canonical string
	if err := querier.QueryRow(ctx, query, text).Scan(&canonical); err != nil {
		return "", fmt.Errorf("convert tenant key %q to %s, the type of %s.%s: %w", text, key.Type, schema.Root.Name, key.Name, err)
	}
	if canonical == "" {
		return "", errors.New("tenant key is empty")
	}
	return domain.TenantKey(canonical), nil
}

// areComparable reports whether a value of column can name a value of key.
func areComparable(column, key Column) bool {
	from, to := column.dataType.getClass(), key.dataType.getClass()
	if column.dataType.base == key.dataType.base {
		return true
	}
	return from.isIdentifier() && to.isIdentifier() && (from.isString() || to.isString() || (from == classUUID) == (to == classUUID))
}

// getBaseValue strips domains, because no operator accepts a domain over an enum.
func getBaseValue(column Column, alias string) string {
	if column.dataType.Kind == "d" {
		return column.Qualify(alias) + "::" + column.GetBaseType()
	}
	return column.Qualify(alias)
}

// getText returns column as text in the default collation.
func getText(column Column, alias string) string {
	switch {
	case column.dataType.getClass() == classNumeric:
		return "pg_catalog.trim_scale(" + column.Qualify(alias) + ")::pg_catalog.text"
	case column.Collation != "":
		return "(" + column.Qualify(alias) + "::pg_catalog.text COLLATE " + defaultCollation + ")"
	default:
		return column.Qualify(alias) + "::pg_catalog.text"
	}
}

// getFoldFunction returns the function that makes column's text canonical for rootKey, or "".
func getFoldFunction(column, rootKey Column) string {
	from, to := column.dataType.getClass(), rootKey.dataType.getClass()
	switch {
	case from.isString() && (to == classCitext || to == classUUID):
		return "pg_catalog.lower"
	case from.isString() && from != classPadded && to == classPadded:
		return "pg_catalog.rtrim"
	default:
		return ""
	}
}

// getTenantText returns the canonical tenant key that column holds.
func getTenantText(column, rootKey Column, alias string) string {
	if function := getFoldFunction(column, rootKey); function != "" {
		return function + "(" + getText(column, alias) + ")"
	}
	return getText(column, alias)
}

// compareWithTenant is equivalent to getTenantText = tenant, and uses an index on column where the types allow it.
func compareWithTenant(column, rootKey Column, alias string, tenant domain.TenantKey) string {
	key := string(tenant)
	exact := getTenantText(column, rootKey, alias) + " = " + pg.QuoteLiteral(key)
	indexable := compareWithConstant(column, alias, key)
	switch class, fold := column.dataType.getClass(), getFoldFunction(column, rootKey); {
	case class == classInteger || class == classNumeric:
		if number, err := strconv.ParseInt(key, 10, 64); err == nil && strconv.FormatInt(number, 10) == key {
			return indexable
		}
		if class == classInteger {
			return "false"
		}
		return exact
	case class == classUUID && !uuidPattern.MatchString(key), class == classPadded && strings.HasSuffix(key, " "):
		return "false"
	case class == classCitext && fold == "pg_catalog.lower":
		return joinAnd(indexable, pg.FormatSQL("@fold@(@key@) = @key@", pg.Operands{"fold": fold, "key": pg.QuoteLiteral(key)}))
	case fold != "":
		return exact
	case class == classCitext || column.nondeterministic:
		return joinAnd(indexable, exact)
	default:
		return indexable
	}
}

// GetCondition returns the link's `when` condition on the child row, or "true".
func (link *ParentLink) GetCondition(alias string) string { return link.conditions.getPredicate(alias) }

// GetParentValue returns the child row's Column in a type that compares with ParentColumn.
// It is NULL, and raises no error, for text that is not a valid integer or uuid key.
func (link *ParentLink) GetParentValue(childAlias string) string {
	from, to := link.Column.dataType.getClass(), link.ParentColumn.dataType.getClass()
	text := getText(link.Column, childAlias)
	switch {
	case from == to:
		return getBaseValue(link.Column, childAlias)
	case to == classUUID:
		return restrictValue(text+" ~* "+pg.QuoteLiteral(uuidPattern.String()), text+"::pg_catalog.uuid")
	case to == classInteger || to == classNumeric && from != classInteger:
		inRange := text + "::numeric BETWEEN -9223372036854775808 AND 9223372036854775807"
		return restrictValue(text+" ~ '^-?[0-9]{1,19}$'", restrictValue(inRange, text+"::bigint"))
	case to == classNumeric:
		return getBaseValue(link.Column, childAlias)
	default:
		return text + "::" + link.ParentColumn.GetBaseType()
	}
}

// GetJoinCondition returns true for the parent row that the child row's Column names. It omits GetCondition.
func (link *ParentLink) GetJoinCondition(childAlias, parentAlias string) string {
	return link.compareWithParent(getBaseValue(link.ParentColumn, parentAlias), childAlias)
}

// compareWithParent compares parentValue, which has ParentColumn's base type, with the child row's Column.
func (link *ParentLink) compareWithParent(parentValue, childAlias string) string {
	return parentValue + " " + link.operator + " " + link.getCollatedParentValue(childAlias)
}

// GetKeysCondition is true if the link applies to the child row, and names one of keysSQL, an array of ParentColumn's base type.
func (link *ParentLink) GetKeysCondition(childAlias, keysSQL string) string {
	return fmt.Sprintf("%s AND %s %s ANY (%s)", link.GetCondition(childAlias), link.GetSearchValue(childAlias), link.operator, keysSQL)
}

// GetSearchValue is GetParentValue for a search of the children by key. All deterministic collations have the
// same equality, so it keeps the child's collation, and with it the child's index, unless one of the two is nondeterministic.
func (link *ParentLink) GetSearchValue(childAlias string) string {
	if link.Column.nondeterministic || link.ParentColumn.nondeterministic {
		return link.getCollatedParentValue(childAlias)
	}
	return link.GetParentValue(childAlias)
}

// GetOperator returns the equality operator of ParentColumn's index.
func (link *ParentLink) GetOperator() string { return link.operator }

// getCollatedParentValue is GetParentValue in the collation of ParentColumn, which decides the equality of keys.
func (link *ParentLink) getCollatedParentValue(childAlias string) string {
	if link.Column.Collation != link.ParentColumn.Collation && link.ParentColumn.dataType.getClass().isString() {
		collation := link.ParentColumn.Collation
		if collation == "" {
			collation = defaultCollation
		}
		// The subexpression's own COLLATE clause, if any, is overridden.
		return fmt.Sprintf("(%s COLLATE %s)", link.GetParentValue(childAlias), collation)
	}
	return link.GetParentValue(childAlias)
}

// namesParent is true if the link applies to the child row, and names a row other than that one.
func (link *ParentLink) namesParent(alias string) string {
	terms := []string{link.GetCondition(alias), link.GetParentValue(alias) + " IS NOT NULL"}
	if link.Parent == link.Child {
		terms = append(terms, "("+link.GetJoinCondition(alias, alias)+") IS NOT TRUE")
	}
	return joinAnd(terms...)
}
