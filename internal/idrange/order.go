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

// CheckOrder proves, while the tenant is frozen, that its IDs from ordered sequences will keep increasing. That
// can stop being true after PrepareMove: a move into the source lifts the source's shares, and a
// promoted standby can lack the target's. On ErrOutOfOrder, call PrepareMove again.
func CheckOrder(ctx context.Context, source, target pg.Querier) error {
	var sourcePositions, targetPositions map[sequenceKey]ordinal
	var group errgroup.Group
	group.Go(func() (err error) { sourcePositions, err = readOrderedPositions(ctx, source); return err })
	group.Go(func() (err error) { targetPositions, err = readOrderedPositions(ctx, target); return err })
	if err := group.Wait(); err != nil {
		return fmt.Errorf("read sequence positions: %w", err)
	}
	for key, sourcePosition := range sourcePositions {
		if targetPosition, isOrdered := targetPositions[key]; isOrdered && targetPosition < sourcePosition {
			return fmt.Errorf("%w: %s is at %d on the source and %d on the target",
				ErrOutOfOrder, key, key.toValue(sourcePosition), key.toValue(targetPosition))
		}
	}
	return nil
}

func readOrderedPositions(ctx context.Context, q pg.Querier) (map[sequenceKey]ordinal, error) {
	rows, _ := q.Query(ctx, `SELECT sequence_name, is_descending, pg_sequence_last_value(sequence)
		FROM cellshift.sequence_share, to_regclass(sequence_name) sequence WHERE is_ordered AND sequence IS NOT NULL`)
	positions := map[sequenceKey]ordinal{}
	var key sequenceKey
	var value *int64
	_, err := pgx.ForEachRow(rows, []any{&key.name, &key.isDescending, &value}, func() error {
		positions[key] = 0 // A restarted sequence has no last value.
		if value != nil {
			positions[key] = key.toOrdinal(*value)
		}
		return nil
	})
	return positions, err
}
