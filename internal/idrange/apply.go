package idrange

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

//go:embed install.sql
var installTemplate string

var (
	installDigest = fmt.Sprintf("%.16x", sha256.Sum256([]byte(installTemplate)))
	installSQL    = strings.NewReplacer("@digest@", installDigest, "@lock_key@", fmt.Sprint(shareLockKey)).Replace(installTemplate)
)

const uninstallSQL = `
DO $$ BEGIN IF to_regproc('cellshift.define_share_ends') IS NOT NULL THEN PERFORM cellshift.define_share_ends('{}'); END IF; END $$;
DROP FUNCTION IF EXISTS cellshift.offset_new_sequences(), cellshift.offset_sequences(oid[]), cellshift.wait_for_share_grant(), cellshift.lock_shares(),
    cellshift.get_sequence_position(regclass), cellshift.record_purged_positions(), cellshift.define_share_ends(jsonb), cellshift.get_oid_scope() CASCADE;
DROP SEQUENCE IF EXISTS cellshift.exceeded_sequence;
DROP TABLE IF EXISTS cellshift.sequence_share, cellshift.sequence_setting, cellshift.stale_sequence_cache, cellshift.purged_position`

// shareLockKey is the advisory lock that serialises changes of a cell's shares. It is only taken
// in a pipeline that also commits, so a paused client cannot hold it.
const shareLockKey = 0x63656c6c5f736571 // "cell_seq"

const (
	// minUnlockedStepCount is the shortest jump made without blocking nextval. Concurrent calls
	// would have to cover this distance between two function calls of one statement.
	minUnlockedStepCount = 1 << 16
	lockAttemptCount     = 5
	lockRetryInterval    = 50 * time.Millisecond

	sequenceLockTimeout      = "20ms"
	exceededShareLockTimeout = "10s"
	setLockTimeoutSQL        = `SELECT set_config('lock_timeout', $1, true)`
	lockSharesSQL            = `SELECT pg_advisory_xact_lock($1)`
)

// recordSharesSQL stores each share that ends above the stored one, and moves its sequence
// forward to the share unless it is within the given margin of it.
const recordSharesSQL = `
WITH granted AS (
    SELECT *, CASE WHEN is_descending THEN -1 ELSE 1 END AS direction
    FROM unnest($2::text[], $3::bool[], $4::int8[], $5::int8[], $6::int8[], $7::int8[], $8::int8[], $9::int8[])
        AS g(sequence_name, is_descending, first_value, last_value, base_value, old_position, new_position, margin)
), accepted AS (
    INSERT INTO cellshift.sequence_share AS stored (sequence_name, is_descending, holder, first_value, last_value, base_value)
    SELECT sequence_name, is_descending, $1, first_value, last_value, base_value FROM granted
    ON CONFLICT (sequence_name, is_descending) DO UPDATE
    SET holder = excluded.holder, first_value = excluded.first_value, last_value = excluded.last_value, base_value = excluded.base_value
    WHERE CASE WHEN stored.is_descending THEN excluded.last_value < stored.last_value ELSE excluded.last_value > stored.last_value END
    RETURNING sequence_name
)
SELECT CASE WHEN (new_position::numeric - COALESCE(pg_sequence_last_value(sequence_name::regclass), old_position)) * direction > margin
            THEN setval(sequence_name::regclass, new_position) END
FROM accepted JOIN granted USING (sequence_name)`

func applyAllocation(ctx context.Context, current *survey, decided allocation) error {
	if len(decided.exhaustedNames) > 0 {
		slog.WarnContext(ctx, "sequences have no unused range left, so their IDs can collide; convert their columns to bigint",
			"cell", current.cellName, "sequences", decided.exhaustedNames)
	}
	if jumps := decided.listJumps(current.cellName); len(jumps) > 0 {
		slog.InfoContext(ctx, "sequences jump to new shares", "cell", current.cellName, "jumps", fmt.Sprint(jumps))
	}
	var unlocked []grant
	var staleNames []string
	var lockErrors []error
	for _, granted := range decided.grants {
		// The fence must refuse the inserts of an exceeded share before the sequence has a valid position again.
		needsLock := granted.getJump() > 0 && (granted.getJump()/granted.sequence.step < 2*minUnlockedStepCount || granted.sequence.hasExceededShare())
		if !needsLock && (granted.sequence.cacheSize == 1 || granted.getJump() == 0) {
			unlocked = append(unlocked, granted)
			continue
		}
		switch err := applyLockedGrant(ctx, current, granted, decided.enforced); {
		case err == nil:
		case needsLock:
			lockErrors = append(lockErrors, err)
		default:
			staleNames = append(staleNames, granted.sequence.name)
			unlocked = append(unlocked, granted)
		}
	}
	// A locked jump is atomic, because ALTER SEQUENCE gives the sequence new storage.
	if err := admitJumps(ctx, current.conn, decided.enforced, unlocked); err != nil {
		return errors.Join(append(lockErrors, err)...)
	}

	batch := newExclusiveBatch()
	if len(decided.grants) > 0 || current.cellIndex != decided.cellIndex || !slices.Equal(current.orderedNames, decided.orderedNames) {
		queueGrants(batch, current.holder, unlocked, minUnlockedStepCount)
		batch.Queue(`UPDATE cellshift.sequence_share SET is_ordered = NOT is_ordered
		WHERE is_ordered <> COALESCE(sequence_name = ANY($1::text[]), false)`, decided.orderedNames)
		batch.Queue(`INSERT INTO cellshift.sequence_setting (cell_index) VALUES ($1)
		ON CONFLICT (singleton) DO UPDATE SET cell_index = excluded.cell_index`, decided.cellIndex)
	}
	if len(staleNames) > 0 {
		batch.Queue(recordStaleCachesSQL, staleNames)
	}
	queueShareEnds(batch, decided.enforced, nil)
	return errors.Join(append(lockErrors, current.conn.SendBatch(ctx, batch).Close())...)
}

// applyLockedGrant blocks nextval during the jump, and discards the values that sessions have cached.
func applyLockedGrant(ctx context.Context, current *survey, granted grant, enforced []enforcedSequence) error {
	lockSQL := granted.sequence.getLockSQL()
	isExceeded := granted.sequence.hasExceededShare()
	for attempt := 1; ; attempt++ {
		batch := &pgx.Batch{}
		if isExceeded {
			// The inserts that queue behind this lock would fail anyway. Those ahead of it need the share lock for their refusal.
			batch.Queue(setLockTimeoutSQL, exceededShareLockTimeout)
			batch.Queue(lockSQL)
			batch.Queue(setLockTimeoutSQL, "500ms")
			batch.Queue(lockSharesSQL, shareLockKey)
		} else {
			batch.Queue(lockSharesSQL, shareLockKey)
			batch.Queue(setLockTimeoutSQL, sequenceLockTimeout)
			batch.Queue(lockSQL)
		}
		queueGrants(batch, current.holder, []grant{granted}, 0)
		queueShareEnds(batch, enforced, nil)
		err := current.conn.SendBatch(ctx, batch).Close()
		if err == nil {
			return nil
		}
		if !pg.HasCode(err, pgerrcode.LockNotAvailable) || isExceeded || attempt == lockAttemptCount {
			return fmt.Errorf("lock sequence %s: %w", granted.sequence.name, err)
		}
		time.Sleep(lockRetryInterval)
	}
}

func newExclusiveBatch() *pgx.Batch {
	batch := &pgx.Batch{}
	batch.Queue(lockSharesSQL, shareLockKey)
	return batch
}

func queueGrants(batch *pgx.Batch, holder string, grants []grant, marginStepCount ordinal) {
	var names []string
	var directions []bool
	var firsts, lasts, bases, oldPositions, newPositions, margins []int64
	for _, granted := range grants {
		state := granted.sequence
		names = append(names, state.name)
		directions = append(directions, state.isDescending)
		firsts = append(firsts, state.toValue(granted.share.first))
		lasts = append(lasts, state.toValue(granted.share.last))
		bases = append(bases, state.toValue(granted.share.base))
		oldPositions = append(oldPositions, state.toValue(state.position))
		newPositions = append(newPositions, state.toValue(state.position+granted.getJump()))
		margins = append(margins, int64(state.step*marginStepCount))
	}
	batch.Queue(recordSharesSQL, holder, names, directions, firsts, lasts, bases, oldPositions, newPositions, margins)
}

// getJump returns the distance to a position inside the share. It is a multiple of the step, which
// keeps the residue and the blocks that clients derive from an increment above 1.
func (g grant) getJump() ordinal {
	if g.share.contains(g.sequence.position) {
		return 0
	}
	step := g.sequence.step
	return (getDistance(g.sequence.position, g.share.first)/step + 1) * step
}
