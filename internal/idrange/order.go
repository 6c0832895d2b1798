package idrange

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/pg"
)

// ErrOutOfOrder reports that the target would issue an ID below one that the source has issued.
var ErrOutOfOrder = errors.New("target sequence is behind the source sequence")

const (
	sequencePositionsSQL = `SELECT sequence_name, is_descending, cellshift.get_sequence_position(sequence), ` + hasStaleCacheSQL + `
		FROM cellshift.sequence_share, to_regclass(sequence_name) sequence WHERE is_ordered AND sequence IS NOT NULL`
	// columnPositionsSQL is slower, since it reads the dependencies of all sequences.
	columnPositionsSQL = sequenceUseSQL + `
		SELECT column_key, is_descending, cellshift.get_sequence_position(s.seqrelid), ` + hasStaleCacheSQL + `
		FROM cellshift.sequence_share
		JOIN sequence_use u ON u.sequence_oid = to_regclass(sequence_name)
		JOIN pg_sequence s ON s.seqrelid = u.sequence_oid, LATERAL ` + columnKeySQL + ` AS supplied(column_key)
		WHERE is_ordered`
)

type orderedPosition struct {
	lastValue     ordinal
	hasStaleCache bool
}

// CheckOrder proves, while the tenant is frozen, that its IDs from ordered sequences will keep increasing. That
// can stop being true after PrepareMove: a move into the source lifts the source's shares, and a
// promoted standby can lack the target's. On ErrOutOfOrder, call PrepareMove again.
func CheckOrder(ctx context.Context, source, target pg.Querier) error {
	hasEqualNames, err := comparePositions(ctx, source, target, sequencePositionsSQL)
	if err == nil && !hasEqualNames {
		_, err = comparePositions(ctx, source, target, columnPositionsSQL)
	}
	return err
}

// comparePositions compares the rows of positionsSQL that have the same name on both cells.
func comparePositions(ctx context.Context, source, target pg.Querier, positionsSQL string) (hasEqualNames bool, err error) {
	var sourcePositions, targetPositions map[sequenceKey]orderedPosition
	var group errgroup.Group
	group.Go(func() (err error) { sourcePositions, err = readOrderedPositions(ctx, source, positionsSQL); return err })
	group.Go(func() (err error) { targetPositions, err = readOrderedPositions(ctx, target, positionsSQL); return err })
	if err := group.Wait(); err != nil {
		return false, fmt.Errorf("read sequence positions: %w", err)
	}
	for key, targetPosition := range targetPositions {
		if targetPosition.hasStaleCache {
			return false, fmt.Errorf("%w: %s", ErrCachedValues, key)
		}
	}
	hasEqualNames = true
	for key, sourcePosition := range sourcePositions {
		targetPosition, isOrdered := targetPositions[key]
		hasEqualNames = hasEqualNames && isOrdered
		if isOrdered && targetPosition.lastValue < sourcePosition.lastValue {
			return false, fmt.Errorf("%w: %s is at %d on the source and %d on the target",
				ErrOutOfOrder, key, key.toValue(sourcePosition.lastValue), key.toValue(targetPosition.lastValue))
		}
	}
	return hasEqualNames, nil
}

func readOrderedPositions(ctx context.Context, q pg.Querier, positionsSQL string) (map[sequenceKey]orderedPosition, error) {
	rows, _ := q.Query(ctx, positionsSQL)
	positions := map[sequenceKey]orderedPosition{}
	var key sequenceKey
	var value int64
	var position orderedPosition
	_, err := pgx.ForEachRow(rows, []any{&key.name, &key.isDescending, &value, &position.hasStaleCache}, func() error {
		position.lastValue = key.toOrdinal(value)
		positions[key] = position
		return nil
	})
	return positions, err
}
