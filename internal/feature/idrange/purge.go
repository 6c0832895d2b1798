package idrange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const purgeRetryInterval = time.Second

// recordPurgeSQL only advances a position.
const recordPurgeSQL = `INSERT INTO cellshift.purged_position AS stored VALUES ($1, $2) ON CONFLICT (sequence_name) DO UPDATE SET purged_value = excluded.purged_value
	WHERE (excluded.purged_value > stored.purged_value) <> $3`

// ExcludeIssuedValues must return before the purge of an old copy deletes a row. It raises the lower limit of each sequence above
// the values that it has issued, so one that is set back to max(id) does not repeat the copy's IDs. It calls reportWait while transactions prevent that.
func ExcludeIssuedValues(ctx context.Context, cellName domain.CellName, dsn domain.DSN, schema *tenancy.Schema, reportWait func(cause error)) error {
	current, err := openSurvey(ctx, cellName, dsn, schema)
	if err != nil {
		return fmt.Errorf("read sequences on cell %s: %w", cellName, err)
	}
	defer pg.Close(current.conn)
	changes, err := current.recordIssuedValues(ctx)
	if err != nil {
		return fmt.Errorf("record the positions of the sequences on cell %s: %w", cellName, err)
	}
	if err := current.repeatChanges(ctx, changes, reportWait); err != nil {
		return fmt.Errorf("raise the lower limits of the sequences on cell %s: %w", cellName, err)
	}
	return nil
}

func (s *survey) recordIssuedValues(ctx context.Context) (changes []limitChange, err error) {
	// The application can have set a sequence back already, so the rows count too.
	highestIDs := map[*sequence]ordinal{}
	batch := &pgx.Batch{}
	for _, state := range s.sequences {
		state.queueProbes(batch, state.actual.Last, func(id ordinal) { highestIDs[state] = max(highestIDs[state], id) })
	}
	if err := s.conn.SendBatch(ctx, batch).Close(); err != nil {
		return nil, err
	}
	batch = newExclusiveBatch()
	for _, state := range s.sequences {
		issuedValue := state.position
		if state.hasAppliedLimits {
			if state.position < state.actual.Start && highestIDs[state] < state.actual.First {
				continue // It has issued nothing since its limits were set.
			}
			issuedValue = max(issuedValue, highestIDs[state])
			changes = append(changes, limitChange{state.name, false, fmt.Sprintf(`SELECT cellshift.exclude_values(%s, %d)`, pg.QuoteLiteral(state.name), state.toValue(issuedValue))})
		}
		batch.Queue(recordPurgeSQL, state.name, state.toValue(issuedValue), state.isDescending)
	}
	return changes, s.conn.SendBatch(ctx, batch).Close()
}

// repeatChanges calls changeLimits until all changes are applied.
func (s *survey) repeatChanges(ctx context.Context, changes []limitChange, reportWait func(cause error)) error {
	for {
		start := time.Now()
		err := s.changeLimits(ctx, changes)
		if !errors.Is(err, ErrSequenceInUse) {
			return err
		}
		reportWait(err)
		changes = slices.DeleteFunc(changes, func(change limitChange) bool { return s.blockers[change.sequenceName] == "" })
		if err := pg.Sleep(ctx, purgeRetryInterval+time.Since(start)); err != nil {
			return err
		}
	}
}
