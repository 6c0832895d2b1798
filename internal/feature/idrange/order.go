package idrange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// ErrOutOfOrder reports that the target would issue an ID below one that the source has issued.
var ErrOutOfOrder = errors.New("target sequence is behind the source sequence")

// ErrUndeclaredOrder reports that a move would make the values of a sequence decrease, and that the tenancy file does not permit it.
var ErrUndeclaredOrder = errors.New("too little of the range is left to keep IDs increasing after a move")

func (decided allocation) checkDeclarations(schema *tenancy.Schema) error {
	if names := slices.DeleteFunc(slices.Clone(decided.decreasingNames), schema.UnorderedSequences.Matches); len(names) > 0 {
		return fmt.Errorf("%w: widen the columns of %s, or list those sequences under %s in the tenancy file", ErrUndeclaredOrder, strings.Join(names, ", "), tenancy.UnorderedSequencesKey)
	}
	return nil
}

// ListUnorderedSequences returns the sorted names of the cell's sequences whose values a move or its revert can make decrease.
func ListUnorderedSequences(ctx context.Context, q pg.Querier) ([]string, error) {
	rows, _ := q.Query(ctx, `SELECT sequence_name FROM cellshift.sequence_share JOIN cellshift.sequence_limit ON relation = to_regclass(sequence_name)
		WHERE NOT is_ordered ORDER BY sequence_name COLLATE "C"`)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	// A cell lacks the table between its upgrade and the next grant. PrepareMove checks the declarations too.
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return nil, fmt.Errorf("list the unordered sequences: %w", err)
	}
	return names, nil
}

const (
	// needsOrderSQL takes the patterns of unordered_sequences. A grant can end is_ordered after PrepareMove has checked the declarations.
	needsOrderSQL        = `(is_ordered OR (sequence_name LIKE ANY ($1::text[])) IS NOT TRUE AND to_regclass(sequence_name) IN (SELECT relation FROM cellshift.sequence_limit))`
	sequencePositionsSQL = `SELECT sequence_name, is_descending, cellshift.get_sequence_position(sequence)
		FROM cellshift.sequence_share, to_regclass(sequence_name) sequence WHERE sequence IS NOT NULL AND ` + needsOrderSQL
	// columnPositionsSQL is slower, since it reads the dependencies of all sequences.
	columnPositionsSQL = sequenceUseSQL + `
		SELECT column_key, is_descending, cellshift.get_sequence_position(s.seqrelid)
		FROM cellshift.sequence_share
		JOIN sequence_use u ON u.sequence_oid = to_regclass(sequence_name)
		JOIN pg_sequence s ON s.seqrelid = u.sequence_oid, LATERAL ` + columnKeySQL + ` AS supplied(column_key)
		WHERE ` + needsOrderSQL
)

// CheckOrder proves, while the tenant is frozen, that its IDs will keep increasing, except those of unorderedSequences that cannot. That
// can stop being true after PrepareMove: a move into the source lifts the source's shares, and a
// promoted standby can lack the target's. On ErrOutOfOrder, call PrepareMove again.
func CheckOrder(ctx context.Context, source, target pg.Querier, unorderedSequences tenancy.Patterns) error {
	hasEqualNames, err := comparePositions(ctx, source, target, sequencePositionsSQL, unorderedSequences)
	if err == nil && !hasEqualNames {
		_, err = comparePositions(ctx, source, target, columnPositionsSQL, unorderedSequences)
	}
	return err
}

// comparePositions compares the rows of positionsSQL that have the same name on both cells.
func comparePositions(ctx context.Context, source, target pg.Querier, positionsSQL string, unorderedSequences tenancy.Patterns) (hasEqualNames bool, err error) {
	var sourcePositions, targetPositions map[sequenceKey]ordinal
	var group errgroup.Group
	group.Go(func() (err error) {
		sourcePositions, err = readOrderedPositions(ctx, source, positionsSQL, unorderedSequences)
		return err
	})
	group.Go(func() (err error) {
		targetPositions, err = readOrderedPositions(ctx, target, positionsSQL, unorderedSequences)
		return err
	})
	if err := group.Wait(); err != nil {
		return false, fmt.Errorf("read sequence positions: %w", err)
	}
	hasEqualNames = true
	for key, sourcePosition := range sourcePositions {
		targetPosition, isOrdered := targetPositions[key]
		hasEqualNames = hasEqualNames && isOrdered
		if isOrdered && targetPosition < sourcePosition {
			return false, fmt.Errorf("%w: %s is at %d on the source and %d on the target",
				ErrOutOfOrder, key, key.toValue(sourcePosition), key.toValue(targetPosition))
		}
	}
	return hasEqualNames, nil
}

func readOrderedPositions(ctx context.Context, q pg.Querier, positionsSQL string, unorderedSequences tenancy.Patterns) (map[sequenceKey]ordinal, error) {
	rows, _ := q.Query(ctx, positionsSQL, unorderedSequences.FormatLikePatterns())
	positions := map[sequenceKey]ordinal{}
	var key sequenceKey
	var value int64
	_, err := pgx.ForEachRow(rows, []any{&key.name, &key.isDescending, &value}, func() error {
		positions[key] = key.toOrdinal(value)
		return nil
	})
	return positions, err
}
