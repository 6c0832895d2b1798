package replicate

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// condition is something that prevents a cutover until it ends, or until a step removes it.
type condition int

const (
	conditionUnverified condition = iota
	conditionSpooled
	conditionSpooling
	conditionMissingReference
	conditionForeignOrphan
	conditionSubtrees
	conditionLongWriter
	conditionClosedGate
	conditionSlowRounds
	conditionNoPermission
	conditionCount
)

// simulation executes steps against conditions that start and end at random. Its own records of
// the steps, not the loop's state, say whether an attempt is safe.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	state  roundState
	job    jobState

	conditions [conditionCount]bool
	// observed has the conditions that the last round saw, or a step after it.
	observed                                   [conditionCount]bool
	hasBuiltIndexes, hasPassedGates, hasRound  bool
	hasSearched, hasCheckedWriters             bool
	stepsSinceRound, attemptCount, failedCount int
	lastFailureAt, lastGateAt                  time.Time
}

func (s *simulation) getReason(which condition) *waitReason {
	s.observed[which] = s.conditions[which]
	if !s.conditions[which] {
		return nil
	}
	return newWaitReason("condition %d", which)
}

func (s *simulation) runRound() {
	s.observed, s.hasRound, s.hasCheckedWriters, s.stepsSinceRound = [conditionCount]bool{}, true, false, 0
	latest := &roundOutcome{
		chunkPhase: cellshiftv1.Phase_PHASE_READY, isComplete: s.getReason(conditionSpooled) == nil, duration: time.Duration(1+s.random.IntN(200)) * time.Millisecond,
		missingReference: s.getReason(conditionMissingReference), subtreeWait: s.getReason(conditionSubtrees), overlapsSpooling: s.getReason(conditionSpooling) != nil,
	}
	if s.getReason(conditionUnverified) != nil {
		latest.chunkPhase = cellshiftv1.Phase_PHASE_VERIFYING
	}
	if s.getReason(conditionSlowRounds) != nil {
		latest.duration += s.job.schedule.limits.GetMaxRoundDuration()
	}
	if s.conditions[conditionForeignOrphan] { // The verifier has repaired a chunk.
		s.state.needsOrphanSearch, s.hasSearched = true, false
	}
	s.state.latest, s.now = latest, s.now.Add(latest.duration)
}

func (s *simulation) outdateRound() { s.state.latest, s.hasRound = nil, false }

func (s *simulation) requireCompleteCopy() {
	require.True(s.t, s.hasRound && s.hasBuiltIndexes && s.hasSearched, "%+v", s)
	require.False(s.t, s.observed[conditionUnverified] || s.observed[conditionSpooled] || s.observed[conditionMissingReference])
}

func (s *simulation) executeStep() {
	s.job.isCutoverAllowed = !s.conditions[conditionNoPermission]
	next := chooseStep(s.state, s.job, s.now)
	require.Equal(s.t, next, chooseStep(s.state, s.job, s.now), "chooseStep has changed its input")
	s.stepsSinceRound++
	require.Less(s.t, s.stepsSinceRound, 12, "the loop does not reach the next round")
	switch next.action {
	case actionRunRound:
		s.runRound()
	case actionWait, actionWaitForPermission:
		if next.action == actionWaitForPermission {
			s.job.schedule, s.state.isTargetPrepared, s.hasPassedGates, s.failedCount = cutoverSchedule{}, false, false, 0
		} else if !s.observed[conditionUnverified] {
			require.NotNil(s.t, next.reason, "a verified move waits without a reason")
		}
		s.now = s.now.Add(minRoundInterval)
		s.outdateRound()
	case actionRecordPhase:
		require.Less(s.t, next.phase, cellshiftv1.Phase_PHASE_READY)
		s.job.recordedPhase = next.phase
	case actionBuildIndexes:
		require.False(s.t, s.observed[conditionUnverified])
		s.state.areIndexesBuilt, s.hasBuiltIndexes = true, true
		s.outdateRound()
	case actionSearchOrphans:
		reason := s.getReason(conditionForeignOrphan)
		s.state.needsOrphanSearch, s.hasSearched = reason != nil, reason == nil
		s.state.foreignOrphan = deferredCheck{reason: reason, retryAt: s.now.Add(orphanSearchDelay)}
		if reason == nil {
			s.state.foreignOrphan = deferredCheck{}
		}
	case actionReportReady:
		s.requireCompleteCopy()
		s.state.latest.isReported, s.job.recordedPhase = true, cellshiftv1.Phase_PHASE_READY
	case actionCheckWriters:
		s.state.latest.areWritersChecked, s.state.latest.longWriter, s.hasCheckedWriters = true, s.getReason(conditionLongWriter), true
		var oldestAge time.Duration
		if s.state.latest.longWriter != nil {
			oldestAge = time.Duration(1+s.random.IntN(3000)) * time.Millisecond
		}
		s.job.schedule.recordWriters(oldestAge, s.state.isTargetPrepared, s.now)
	case actionDelayLongTransactions:
		s.requireCompleteCopy()
		require.True(s.t, s.hasPassedGates && s.observed[conditionLongWriter] && s.job.isCutoverAllowed, "%+v", s)
		s.job.schedule.recordIntervention(s.now, s.now.Add(maxDelayDuration))
	case actionAttemptLongFreeze:
		require.True(s.t, s.observed[conditionLongWriter])
		s.observed[conditionLongWriter] = false
		s.job.schedule.recordIntervention(s.now, s.now.Add(maxDelayDuration))
		s.abortAttempt()
	case actionPrepareTarget:
		s.requireCompleteCopy()
		reason := s.getReason(conditionClosedGate)
		s.state.isTargetPrepared, s.hasPassedGates = reason == nil, reason == nil
		s.state.preparedUntil, s.lastGateAt = s.now.Add(minPreparationLifetime), s.now
		if reason == nil {
			s.outdateRound()
		} else {
			s.state.closedGate = deferredCheck{reason: reason, retryAt: s.now.Add(gateRetryDelay)}
		}
	case actionAttemptCutover:
		s.abortAttempt()
	}
}

func (s *simulation) abortAttempt() {
	s.requireCompleteCopy()
	require.True(s.t, s.hasPassedGates && s.hasCheckedWriters && s.job.isCutoverAllowed, "%+v", s)
	require.Equal(s.t, [conditionCount]bool{}, s.observed)
	require.Equal(s.t, cellshiftv1.Phase_PHASE_READY, s.job.recordedPhase)
	require.Less(s.t, s.now.Sub(s.lastGateAt), minPreparationLifetime)
	if s.failedCount > 0 {
		require.GreaterOrEqual(s.t, s.now.Sub(s.lastFailureAt), min(maxAttemptDelay, initialAttemptDelay<<min(10, s.failedCount-1)))
	}
	s.attemptCount, s.failedCount, s.lastFailureAt = s.attemptCount+1, s.failedCount+1, s.now
	s.job.schedule.recordFailure(errors.New("aborted"), s.now)
	s.state.isTargetPrepared, s.hasPassedGates = false, false
	s.outdateRound()
}

func TestStepsAttemptCutoverOnlyWhenSafeAndAlwaysReachIt(t *testing.T) {
	t.Parallel()
	disturbedAttemptCount := 0
	for seed := range uint64(100) {
		s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1, 0), hasSearched: true}
		s.conditions[conditionUnverified] = true
		for range 1000 {
			// A condition ends eight times as often as it starts.
			if which := s.random.IntN(int(conditionCount)); s.random.IntN(3) == 0 {
				s.conditions[which] = s.random.IntN(9) == 0
			}
			s.executeStep()
		}
		disturbedAttemptCount += s.attemptCount
		s.conditions, s.attemptCount = [conditionCount]bool{}, 0
		for deadline := s.now.Add(maxAttemptDelay + 10*time.Second); s.attemptCount == 0; s.executeStep() {
			require.True(t, s.now.Before(deadline), "seed %d: no attempt although nothing prevents it: %+v", seed, s)
		}
	}
	require.Greater(t, disturbedAttemptCount, 100)
}
