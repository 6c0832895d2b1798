// Package remap shifts a tenant's colliding integer keys, and every reference to them, while it moves.
//
// Only IDs from before the cells had sequence shares can collide. They lie below the shares, and are
// shifted into an unused range that also lies below the shares. IDs issued from a share keep their
// value. The mapping therefore preserves order, so a key range of the source is one on the target.
package remap

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// ErrImpossible marks a schema or a set of IDs that cannot be remapped.
var ErrImpossible = errors.New("keys cannot be remapped")

// unmappableMarker starts the text whose failed cast reports a key that the mapping cannot order.
const unmappableMarker = "cellshift cannot remap "

// shift adds offset to the values from first to last.
type shift struct {
	first, last, offset int64
}

func (s shift) invert() shift {
	return shift{s.first + s.offset, s.last + s.offset, -s.offset}
}

// getSkippedRange returns the values that shifted ones pass or land on. A key there would be out of order.
func (s shift) getSkippedRange() (first, last int64) {
	if s.offset < 0 {
		return s.first + s.offset, s.first - 1
	}
	return s.last + 1, s.last + s.offset
}

// Mapping translates source values to target values. The nil Mapping changes nothing.
type Mapping struct {
	columns map[columnID][]dependency
	shifts  map[columnID]shift
}

func (m *Mapping) listDependencies(table tenancy.TableName, columnName string) []dependency {
	if m == nil {
		return nil
	}
	return m.columns[columnID{table, columnName}]
}

// Invert returns the mapping from target values to source values.
func (m *Mapping) Invert() *Mapping {
	if m == nil {
		return nil
	}
	inverse := &Mapping{columns: m.columns, shifts: map[columnID]shift{}}
	for id, forward := range m.shifts {
		inverse.shifts[id] = forward.invert()
	}
	return inverse
}

// IsShifted reports whether the mapping can change the column.
func (m *Mapping) IsShifted(table tenancy.TableName, column tenancy.Column) bool {
	return len(m.listDependencies(table, column.Name)) > 0
}

// GetFingerprint returns text that changes with the way in which the table's columns are shifted.
func (m *Mapping) GetFingerprint(table *tenancy.Table) string {
	var fingerprint strings.Builder
	for _, column := range table.Columns {
		if m.IsShifted(table.Name, column) {
			fingerprint.WriteString(m.GetTargetSQL(table.Name, column, "t"))
		}
	}
	return fingerprint.String()
}

// GetTargetSQL returns the target's value of a column of the source row called alias.
// For a key that would be out of order, the expression fails; see DescribeUnmappableKey.
func (m *Mapping) GetTargetSQL(table tenancy.TableName, column tenancy.Column, alias string) string {
	original := alias + "." + column.Quote()
	dependencies := m.listDependencies(table, column.Name)
	if len(dependencies) == 0 {
		return original
	}
	var branches strings.Builder
	for _, current := range dependencies {
		condition, value, applied := "", original, m.shifts[current.origin]
		if reference := current.reference; reference != nil {
			condition, value = "("+reference.GetCondition(alias)+") AND ", reference.GetParentValues(alias)[slices.Index(reference.Columns, column)]
		}
		fmt.Fprintf(&branches, " WHEN %s%s", condition, formatBranch(value, applied, column))
		if current.isKey {
			first, last := applied.getSkippedRange()
			branches.WriteString(pg.FormatSQL(" WHEN @value@ BETWEEN @first@ AND @last@ THEN (@marker@ || (@value@)::pg_catalog.text)::@type@", pg.Operands{
				"value": value, "first": fmt.Sprint(first), "last": fmt.Sprint(last),
				"marker": pg.QuoteLiteral(fmt.Sprintf("%s%s.%s = ", unmappableMarker, table, column.Name)), "type": column.GetBaseType(),
			}))
		}
	}
	return fmt.Sprintf("(CASE%s ELSE %s END)", branches.String(), original)
}

// GetSourceSQL is the inverse of MapValue, for the target row called alias.
func (m *Mapping) GetSourceSQL(table tenancy.TableName, column tenancy.Column, alias string) string {
	value := alias + "." + column.Quote()
	dependencies := m.listDependencies(table, column.Name)
	if len(dependencies) == 0 {
		return value
	}
	applied := m.shifts[dependencies[0].origin]
	return fmt.Sprintf("(CASE WHEN %s WHEN %s ELSE %s END)", formatBranch(value, applied.invert(), column), formatBranch(value, applied, column), value)
}

func formatBranch(value string, applied shift, column tenancy.Column) string {
	return pg.FormatSQL("@value@ BETWEEN @first@ AND @last@ THEN (@value@ + (@offset@)::int8)::@type@", pg.Operands{
		"value": value, "first": fmt.Sprint(applied.first), "last": fmt.Sprint(applied.last), "offset": fmt.Sprint(applied.offset),
		"type": column.GetBaseType(),
	})
}

// MapValue returns the target's value, as text, of a key column or a referenced column. It exchanges
// the two ranges, so that every target row has a source key, even one from an old copy with unshifted keys.
func (m *Mapping) MapValue(table tenancy.TableName, column tenancy.Column, sourceValue string) string {
	dependencies := m.listDependencies(table, column.Name)
	if len(dependencies) == 0 {
		return sourceValue
	}
	forward := m.shifts[dependencies[0].origin]
	value, err := strconv.ParseInt(sourceValue, 10, 64)
	for _, applied := range []shift{forward, forward.invert()} {
		if err == nil && applied.first <= value && value <= applied.last {
			return strconv.FormatInt(value+applied.offset, 10)
		}
	}
	return sourceValue
}

// DescribeUnmappableKey returns an explanation if err comes from GetTargetSQL, and "" otherwise.
func DescribeUnmappableKey(err error) string {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return ""
	}
	_, key, isFound := strings.Cut(serverError.Message, unmappableMarker)
	if !isFound {
		return ""
	}
	return fmt.Sprintf("key %s appeared during the move, outside the range that was reserved for remapping; start the move again", strings.TrimSuffix(key, `"`))
}
