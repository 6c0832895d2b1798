package tenancy

import (
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Reference says that Columns of a row of Child name the row of Parent that has them as ParentColumns.
// It is a foreign key, a parent rule or an entry under `references`, or several of these at once.
// A row with a NULL in Columns names no row.
type Reference struct {
	Child, Parent          *Table
	Columns, ParentColumns []Column
	// ForeignKey is the constraint behind the reference, or nil.
	ForeignKey *ForeignKey
	// Link is the parent rule behind the reference, or nil.
	Link *ParentLink
	// IsDeclared is true if `references` has an entry for it, or its foreign key is NOT ENFORCED.
	IsDeclared bool
	// ComparedColumns must be equal on both cells in a referenced row that does not move.
	// They are all of Parent's columns, unless the entry has `compare`.
	ComparedColumns []Column
	// AllowsDangling exempts the reference from the closure checks. Copy and remap still follow it.
	AllowsDangling bool

	conditions conditions
	// pairs has one element for each of Columns. Only their conversions and comparisons are used.
	pairs []*ParentLink
}

// GetCondition returns the `when` condition on the child row, or "true".
func (reference *Reference) GetCondition(childAlias string) string {
	return reference.conditions.getPredicate(childAlias)
}

// IsConditional reports whether the reference has a `when` condition.
func (reference *Reference) IsConditional() bool { return len(reference.conditions) > 0 }

// IsValidated reports whether a validated foreign key keeps the reference from dangling.
func (reference *Reference) IsValidated() bool {
	return reference.ForeignKey != nil && reference.ForeignKey.Validated
}

// GetParentValues returns the child row's Columns in types that compare with ParentColumns.
// A value is NULL, and raises no error, for text that is not a valid integer or uuid key.
func (reference *Reference) GetParentValues(childAlias string) []string {
	return sliceutil.Map(reference.pairs, func(pair *ParentLink) string { return pair.GetParentValue(childAlias) })
}

// GetJoinCondition is true if the child row references the parent row. It includes GetCondition.
func (reference *Reference) GetJoinCondition(childAlias, parentAlias string) string {
	terms := sliceutil.Map(reference.pairs, func(pair *ParentLink) string { return pair.GetJoinCondition(childAlias, parentAlias) })
	return joinAnd(append(terms, reference.GetCondition(childAlias))...)
}

// GetLookupCondition is true for the parent row whose ParentColumns equal texts, which are text expressions.
func (reference *Reference) GetLookupCondition(parentAlias string, texts []string) string {
	terms := make([]string, len(texts))
	for index, pair := range reference.pairs {
		terms[index] = pair.getParentKey().compareWithText(getBaseValue(pair.ParentColumn, parentAlias), texts[index])
	}
	return joinAnd(terms...)
}

// GetNamingPredicate is true if the child row names a parent row, whether or not that row exists.
func (reference *Reference) GetNamingPredicate(childAlias string) string {
	terms := sliceutil.Map(reference.GetParentValues(childAlias), func(value string) string { return value + " IS NOT NULL" })
	return joinAnd(append(terms, reference.GetCondition(childAlias))...)
}

// String describes the reference for a message.
func (reference *Reference) String() string {
	origin := "reference"
	if reference.ForeignKey != nil {
		origin = "foreign key " + formatIdentifier(reference.ForeignKey.Name)
	} else if reference.Link != nil {
		origin = "parent rule"
	}
	return fmt.Sprintf("%s from %s (%s) to %s", origin, reference.Child.Name,
		strings.Join(sliceutil.Map(getColumnNames(reference.Columns), formatIdentifier), ", "), reference.Parent.Name)
}
