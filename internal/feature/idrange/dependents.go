package idrange

import (
	"context"
	_ "embed"
	"fmt"
	"math"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

//go:embed dependents.sql
var dependentsTemplate string

// tableOIDsSQL resolves the names in $1. The OIDs of a schema can be those of another cell.
const tableOIDsSQL = `ARRAY(SELECT to_regclass(unnest($1::text[])))`

// formatWidthLimitSQL returns the highest value of operandSQL that the calls of lpad and to_char in a column named expression do not truncate, or NULL.
func formatWidthLimitSQL(operandSQL string) string {
	return `(SELECT min(10::numeric ^ least(19, digit_count)) - 1
	FROM regexp_matches(expression, '\m(?:lpad|to_char)\(\(*("(?:[^"]|"")+"|\w+)(?:\(''[^'']*'')?[^,%&/<>=-]*, (?:(\d+)|''((?:[^'']|'''')*)'')', 'g') AS matched,
	LATERAL coalesce(matched[2]::numeric, length(regexp_replace(regexp_replace(matched[3], '"[^"]*"', '', 'g'), '[.D].*|[^09]', '', 'g'))) AS digit_count
	WHERE matched[1] = ` + operandSQL + ` AND digit_count > 0)`
}

// formatDependentsSQL returns the query of dependents.sql for two array expressions.
func formatDependentsSQL(tablesSQL, columnsSQL string) string {
	return strings.NewReplacer("@tables@", tablesSQL, "@columns@", columnsSQL, "@width_limit@", formatWidthLimitSQL("operand")).Replace(dependentsTemplate)
}

type dependentKind string

const (
	dependentCheck     dependentKind = "check"
	dependentValue     dependentKind = "value"
	dependentPartition dependentKind = "partition"
)

// carrier is a column that holds the values of a sequence.
type carrier struct {
	columnReference
	sequence *sequence
	// isSupplied is false for a column that only references those values.
	isSupplied bool
}

// dependent is a constraint, a default, a generated column or a partitioned table that uses a carrier.
type dependent struct {
	carrier
	kind        dependentKind
	description string
	// operand stands for the sequence's value in expression.
	expression, operand string
	// maxValue is math.MaxInt64 unless it can be derived.
	maxValue int64
}

// listCarriers omits descending sequences, to which no upper bound applies.
func listCarriers(sequences []*sequence) (carriers []carrier, tableNames, columnNames []string) {
	for _, state := range sequences {
		if state.isDescending {
			continue
		}
		for column, isSupplied := range state.carriers {
			carriers, tableNames, columnNames = append(carriers, carrier{column, state, isSupplied}), append(tableNames, column.table.Name.Quote()), append(columnNames, column.name)
		}
	}
	return carriers, tableNames, columnNames
}

// readDependents sets the dependents of sequences.
func readDependents(ctx context.Context, q pg.Querier, sequences []*sequence) error {
	carriers, tableNames, columnNames := listCarriers(sequences)
	if len(carriers) == 0 {
		return nil
	}
	rows, _ := q.Query(ctx, `SELECT carrier_index - 1, kind, coalesce(type || ' ' || identity, ''), expression, operand, least(max_value, $3::bigint)::bigint
		FROM (`+formatDependentsSQL(tableOIDsSQL, "$2")+`) AS found, pg_identify_object(class_oid, object_oid, object_number) WHERE expression IS NOT NULL`,
		tableNames, columnNames, int64(math.MaxInt64))
	var carrierIndex int
	var found dependent
	if _, err := pgx.ForEachRow(rows, []any{&carrierIndex, &found.kind, &found.description, &found.expression, &found.operand, &found.maxValue}, func() error {
		found.carrier = carriers[carrierIndex]
		found.sequence.dependents = append(found.sequence.dependents, found)
		return nil
	}); err != nil {
		return fmt.Errorf("read the objects that depend on sequences: %w", err)
	}
	return nil
}

// getDependentLimit returns the last value that the dependents accept. It ignores one whose limit the sequence has passed already.
func (s *sequence) getDependentLimit() ordinal {
	limit := ordinal(math.MaxUint64)
	for _, found := range s.dependents {
		if bound := s.getBound(found.maxValue); bound >= s.position {
			limit = min(limit, bound)
		}
	}
	return limit
}
