package router

import (
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// standbySetting lets a session's reads run on standbys. It is off by default: it takes load
// from the primary, but adds two barriers to each read's latency. See journal/router-standby-reads.md.
const standbySetting = "cellshift.standby_reads"

// standbyQueueTimeout is how long a read waits for a standby's pool before it uses the primary.
const standbyQueueTimeout = 250 * time.Millisecond

// primaryFlags mark statements that need the primary, or whose effects outlive the transaction.
const primaryFlags = sqlscan.FlagNeedsPrimary | sqlscan.FlagMayPin | sqlscan.FlagHidesSettingName | sqlscan.FlagChangesSettings

// selectStandby returns a standby for a read-only transaction or a single query, or nil for the primary.
func (s *session) selectStandby(group *pool.Group, info *sqlscan.Statement) *pool.Server {
	t := &s.transaction
	if !s.settings.allowsStandbyReads || t.tenant == nil || s.wait.needsPrimary || !s.round.isReplayable ||
		info == nil || info.Kind != sqlscan.KindSelect || (t.effects | info.Flags).Has(primaryFlags) {
		return nil
	}
	if t.isExplicit && t.isReadOnly || !t.isExplicit && s.request.hasOneStatement {
		return group.SelectStandby()
	}
	return nil
}

// waitForStandby runs the replay barrier once in each round that reads from a standby.
func (s *session) waitForStandby() error {
	if s.standby == nil || s.round.hasStandbyBarrier {
		return nil
	}
	s.round.hasStandbyBarrier = true
	if err := s.standby.WaitForReplay(); err == nil {
		return nil
	}
	if s.round.isReplayable {
		return s.scheduleRetry(retry{reason: retryOnPrimary})
	}
	return s.failStatement(addHint(newError(pgerrcode.SerializationFailure, "the standby that runs this transaction has fallen behind"), "Retry the transaction."))
}

// confirmStandbyResults delays results until a later read on the primary cannot return older data.
func (s *session) confirmStandbyResults() error {
	if s.standby == nil || !s.round.hasStandbyBarrier || !s.round.hasPassedGuard || s.standby.WaitForVisibility() == nil {
		return nil
	}
	if s.round.isReplayable {
		s.round.retry = retry{reason: retryOnPrimary}
		return nil
	}
	return addHint(newFatalError(pgerrcode.SerializationFailure, "the primary did not confirm the results of a standby"), "Reconnect and retry the transaction.")
}
