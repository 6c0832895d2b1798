package idrange

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ErrSequenceInUse reports that the limits of a sequence cannot change yet, since that would block nextval for too long. Repeat the call.
var ErrSequenceInUse = errors.New("open transactions have used a sequence")

// ALTER SEQUENCE waits for each transaction that has called nextval, and later calls wait behind it. See journal/sequence-limits.md.
const (
	minLockTimeout = 20 * time.Millisecond
	// lockTimeoutDivisor relates a request's timeout to the time for which the earlier requests have failed. Short
	// requests in a row take the lock between the transactions of one slow client, and delay the others little.
	lockTimeoutDivisor = 8
	// urgentLockFactor multiplies the longest timeout for a sequence that would otherwise fail, or repeat IDs.
	urgentLockFactor = 10
	userPollInterval = 50 * time.Millisecond
	// A commit after ALTER SEQUENCE flushes the WAL and scans all shared buffers, so changes share a transaction. It starts no further
	// change after defaultGroupDuration, which bounds the wait of nextval. maxGroupSize avoids an overflow of the subtransaction cache.
	defaultGroupDuration = minLockTimeout
	maxGroupSize         = 50
)

// limitChange is a script that alters one sequence, and is applied atomically.
type limitChange struct {
	sequenceName string
	isUrgent     bool
	script       string
}

// getMaxLockTimeout returns the longest time for which change may block nextval.
func (s *survey) getMaxLockTimeout(change limitChange) time.Duration {
	if change.isUrgent {
		return urgentLockFactor * s.maxLockTimeout
	}
	return s.maxLockTimeout
}

// findBlockedSequences waits, without a lock, until the open transactions that have used each sequence of changes
// are younger than its lock timeout. It sets blockers for the others, since a request would only block their users.
func (s *survey) findBlockedSequences(ctx context.Context, changes []limitChange) error {
	s.blockers = map[string]string{}
	timeouts := map[string]time.Duration{}
	for _, change := range changes {
		timeouts[change.sequenceName] = s.getMaxLockTimeout(change)
	}
	waitTimeout := lockTimeoutDivisor * s.maxLockTimeout
	for start := time.Now(); len(timeouts) > 0; {
		rows, _ := s.conn.Query(ctx, `SELECT name, coalesce('pid ' || pid::text, 'a prepared transaction'), age_seconds
			FROM unnest($1::text[]) AS name JOIN cellshift.list_sequence_users() ON relation = to_regclass(name)`, slices.Collect(maps.Keys(timeouts)))
		remaining := map[string]time.Duration{}
		var name, user string
		var ageSeconds float64
		if _, err := pgx.ForEachRow(rows, []any{&name, &user, &ageSeconds}, func() error {
			switch age := time.Duration(ageSeconds * float64(time.Second)); {
			case age < timeouts[name]:
			case max(age, time.Since(start)) < waitTimeout:
				remaining[name] = timeouts[name]
			default:
				s.blockers[name] = fmt.Sprintf("%s, open for %s", user, age.Round(100*time.Millisecond))
			}
			return nil
		}); err != nil {
			return fmt.Errorf("list the transactions that have used sequences: %w", err)
		}
		if timeouts = remaining; len(timeouts) > 0 {
			if err := pg.Sleep(ctx, userPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyChanges applies the changes whose sequences have no blocker. It adds to blockers those whose requests time out.
// A transaction waits for the lock of its first change only. It ends before a further change that would wait or fail.
func (s *survey) applyChanges(ctx context.Context, changes []limitChange) error {
	pending := slices.DeleteFunc(slices.Clone(changes), func(change limitChange) bool { return s.blockers[change.sequenceName] != "" })
	var failures []error
	for progressTime := time.Now(); len(pending) > 0 && !s.conn.IsClosed(); {
		change := pending[0]
		pending = pending[1:]
		elapsed := time.Since(progressTime)
		timeout := min(max(minLockTimeout, elapsed/lockTimeoutDivisor), s.maxLockTimeout)
		isLastRequest := timeout == s.maxLockTimeout
		// The first request for an urgent change is short too, so that it does not delay the other changes.
		if change.isUrgent && timeout > 2*minLockTimeout {
			timeout, isLastRequest = s.getMaxLockTimeout(change), true
		}
		switch furtherCount, err := s.applyGroup(ctx, change, pending, timeout); {
		case err == nil:
			pending, progressTime = pending[furtherCount:], time.Now()
		case !pg.HasCode(err, pgerrcode.LockNotAvailable, pgerrcode.DeadlockDetected):
			failures = append(failures, fmt.Errorf("set the limits of sequence %s: %w", change.sequenceName, err))
		case isLastRequest:
			s.blockers[change.sequenceName] = fmt.Sprintf("no lock within %s", timeout)
		default:
			pending = append(pending, change)
		}
	}
	return errors.Join(failures...)
}

// applyGroup applies first, and the first furtherCount changes of following, in one transaction.
func (s *survey) applyGroup(ctx context.Context, first limitChange, following []limitChange, lockTimeout time.Duration) (furtherCount int, err error) {
	// One message has all statements, so the server commits them even if this process is paused. A failover that loses this commit invalidates all shares.
	script := fmt.Sprintf(`SELECT pg_advisory_xact_lock(%d); SET LOCAL lock_timeout = %d; SET LOCAL synchronous_commit = local; %s`, idRangeLockKey, lockTimeout.Milliseconds(), first.script)
	if lockTimeout != minLockTimeout || len(following) == 0 {
		return 0, s.conn.PgConn().Exec(ctx, script).Close()
	}
	scripts := sliceutil.Map(following[:min(len(following), maxGroupSize-1)], func(change limitChange) string { return change.script })
	results, err := s.conn.PgConn().Exec(ctx, fmt.Sprintf(`%s; SELECT cellshift.run_limit_changes(%s, '%d ms')`, script, pg.QuoteArray(scripts), s.groupDuration.Milliseconds())).ReadAll()
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(results[len(results)-1].Rows[0][0]))
}

// changeLimits is findBlockedSequences and applyChanges. It returns ErrSequenceInUse unless all changes are applied.
func (s *survey) changeLimits(ctx context.Context, changes []limitChange) error {
	if err := s.findBlockedSequences(ctx, changes); err != nil {
		return err
	}
	if err := s.applyChanges(ctx, changes); err != nil {
		return err
	}
	return s.getBlockedError()
}

func (s *survey) getBlockedError() error {
	const maxListedCount = 3
	if len(s.blockers) == 0 {
		return nil
	}
	var descriptions []string
	for _, name := range slices.Sorted(maps.Keys(s.blockers))[:min(len(s.blockers), maxListedCount)] {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", name, s.blockers[name]))
	}
	return fmt.Errorf("%w whose limits must change: %s; end them, or raise sequence_lock_timeout from %s in the tenancy file",
		ErrSequenceInUse, strings.Join(descriptions, ", "), s.maxLockTimeout)
}
