package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// The fence's SQL must follow a migration that renames a column or a table. So it is generated as a template: SQL
// with placeholders for tables and for the columns of one row. A placeholder is enclosed in NUL, which SQL cannot contain.
const (
	// TemplateRow is the alias of the row whose columns become placeholders.
	TemplateRow = placeholderDelimiter + "row"

	placeholderDelimiter = "\x00"
	columnPrefix         = "column "
	constantPrefix       = "constant "
)

// Qualify returns the column of the row called alias.
func (column Column) Qualify(alias string) string {
	if alias == TemplateRow {
		return placeholderDelimiter + columnPrefix + column.Name + placeholderDelimiter
	}
	return alias + "." + column.Quote()
}

// GetRelationTemplate is GetRelation as a template.
func (table *Table) GetRelationTemplate() string {
	return placeholderDelimiter + table.GetRelation() + placeholderDelimiter
}

// GetOwnerTemplate is GetOwnerExpression as a template.
func (table *Table) GetOwnerTemplate(alias string) string {
	return newTemplateResolver(resolveOwner, "").resolveOwnRule(table, alias)
}

// GetDanglingTemplate is GetDanglingPredicate as a template.
func (table *Table) GetDanglingTemplate() string {
	return newTemplateResolver(resolveAbsence, "").testMarker(table, TemplateRow)
}

// GetReplacedAncestorTemplate is true if an ancestor of the row has been updated or deleted since the transaction's snapshot.
func (table *Table) GetReplacedAncestorTemplate() string {
	return newTemplateResolver(resolveReplacement, "").testMarker(table, TemplateRow)
}

// GetClaimantTemplate is GetClaimantExpression as a template.
func (table *Table) GetClaimantTemplate() string {
	return newTemplateResolver(resolveImport, anyFencedTenant).resolveOwnRule(table, TemplateRow)
}

// GetKeyHashTemplates returns GetKeyHashExpression and GetKeyDigestExpression of the parent row as templates.
func (link *ParentLink) GetKeyHashTemplates() (hash, digest string) {
	formatConstant := func(text string) string { return placeholderDelimiter + constantPrefix + text + placeholderDelimiter }
	value := link.ParentColumn.Qualify(TemplateRow)
	return link.formatKeyHash(value, formatConstant(link.GetKeySpace())), link.formatKeyDigest(value, formatConstant(link.getKeyName()))
}

func newTemplateResolver(resolution resolution, tenant string) *resolver {
	return &resolver{resolution: resolution, tenant: tenant, isTemplate: true}
}

func getRelation(table *Table, isTemplate bool) string {
	if isTemplate {
		return table.GetRelationTemplate()
	}
	return table.GetRelation()
}

// Operand is what a placeholder stands for: a column of the row, a result of GetRelation, or a text
// constant that differs between tables whose SQL is otherwise equal.
type Operand struct {
	Column   string `json:"column,omitempty"`
	Relation string `json:"relation,omitempty"`
	Constant string `json:"constant,omitempty"`
}

// Operands are the operands of format strings, in order.
type Operands []Operand

// Compile converts template to a format string of PostgreSQL, and appends its new operands.
func (operands *Operands) Compile(template string) string {
	var format strings.Builder
	for index, part := range strings.Split(template, placeholderDelimiter) {
		if index%2 == 0 {
			format.WriteString(strings.ReplaceAll(part, "%", "%%"))
			continue
		}
		operand := Operand{Relation: part}
		if name, isColumn := strings.CutPrefix(part, columnPrefix); isColumn {
			operand = Operand{Column: name}
		}
		if constant, isConstant := strings.CutPrefix(part, constantPrefix); isConstant {
			operand = Operand{Constant: constant}
		}
		*operands = sliceutil.AppendDistinct(*operands, operand)
		fmt.Fprintf(&format, "%%%d$s", 1+slices.Index(*operands, operand))
	}
	return format.String()
}
