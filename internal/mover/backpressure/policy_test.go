package backpressure

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

const (
	hotTable, cheapTable = 1, 2
	tickDuration         = 50 * time.Millisecond
	usualRoundDuration   = 250 * time.Millisecond
	maxRoundDuration     = 1300 * time.Millisecond
)

// simulation has writers of hotTable in a closed loop, a steady 5,000 writes a second to cheapTable, and a target that applies rounds back to back.
type simulation struct {
	writerCount, rowsPerTransaction int
	// rowDuration is a writer's time for a row, and keyDuration the target's.
	rowDuration, keyDuration time.Duration

	policy   policy
	now      time.Time
	received map[uint32]int
	delay    fence.WriteDelay
	// delayedDuration is how long a delay has been in effect.
	delayedDuration time.Duration
	// running is the current round, which began at runningSample.
	running       *Round
	runningSample sample
}

func (s *simulation) takeSample() sample { return sample{counts: maps.Clone(s.received), time: s.now} }

func (s *simulation) advanceTime(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(tickDuration) {
		if s.running != nil {
			s.policy.recordRunningRound(*s.running, s.runningSample, s.takeSample())
		}
		s.delay = s.policy.adjustDelay(s.takeSample(), true)
		transactionDuration := max(time.Duration(s.rowsPerTransaction)*s.rowDuration, min(time.Duration(s.rowsPerTransaction)*s.delay.RowDelay, fence.MaxWriteDelay))
		s.received[hotTable] += int(float64(s.writerCount*s.rowsPerTransaction) * tickDuration.Seconds() / transactionDuration.Seconds())
		s.received[cheapTable] += int(5000 * tickDuration.Seconds())
		if s.delay.RowDelay > 0 {
			s.delayedDuration += tickDuration
		}
	}
}

// runRounds returns the duration of the first round after minDuration that an attempt may follow, or zero if the policy gives up.
func (s *simulation) runRounds(minDuration time.Duration) time.Duration {
	start, applied := time.Unix(1, 0), map[uint32]int{}
	s.now, s.received = start, map[uint32]int{}
	s.policy.roundSample, s.policy.connectionCount = s.takeSample(), 1
	for s.advanceTime(2 * time.Second); s.now.Sub(start) < 10*time.Minute && s.policy.ineffectiveUntil.IsZero(); {
		round := Round{IsComplete: true, UsualDuration: usualRoundDuration, MaxDuration: maxRoundDuration, Duration: 20*time.Millisecond + 40*s.policy.roundTrip, Tables: []TableChanges{
			{OID: hotTable, Name: "hot", KeyCount: s.received[hotTable] - applied[hotTable], KeyDuration: s.keyDuration},
			{OID: cheapTable, Name: "cheap", KeyCount: s.received[cheapTable] - applied[cheapTable], KeyDuration: 5 * time.Microsecond},
		}}
		for _, table := range round.Tables {
			round.Duration += table.getCost()
		}
		applied = maps.Clone(s.received)
		s.running, s.runningSample = &round, s.takeSample()
		s.advanceTime(round.Duration)
		s.running = nil
		s.policy.recordRound(round, s.takeSample())
		if round.Duration <= maxRoundDuration && !s.policy.isBehind && s.now.Sub(start) > minDuration {
			return round.Duration
		}
	}
	return 0
}

func TestDelayMakesTheRoundsShort(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]*simulation{
		"a bulk job":         {writerCount: 1, rowsPerTransaction: 5000, rowDuration: 20 * time.Microsecond, keyDuration: 50 * time.Microsecond},
		"batches":            {writerCount: 12, rowsPerTransaction: 10, rowDuration: 3 * time.Millisecond, keyDuration: 400 * time.Microsecond},
		"many small writers": {writerCount: 200, rowsPerTransaction: 1, rowDuration: 30 * time.Millisecond, keyDuration: 300 * time.Microsecond},
	} {
		roundDuration := s.runRounds(0)
		t.Log(name, roundDuration, s.delayedDuration, s.delay.RowDelay)
		require.Positive(t, roundDuration, name)
		require.Less(t, roundDuration, 2*usualRoundDuration, name)
		require.Equal(t, []uint32{hotTable}, s.delay.Tables, name)
		require.Less(t, s.delayedDuration, 2*time.Minute, name)
	}
}

func TestNoWriteIsDelayedWhileTheTargetKeepsUp(t *testing.T) {
	t.Parallel()
	s := simulation{writerCount: 10, rowsPerTransaction: 1, rowDuration: time.Millisecond, keyDuration: 80 * time.Microsecond}
	require.Positive(t, s.runRounds(time.Minute))
	require.Zero(t, s.delayedDuration)
}

func TestNoWriteIsDelayedForTheRoundTripsOfASlowLink(t *testing.T) {
	t.Parallel()
	s := simulation{writerCount: 10, rowsPerTransaction: 1, rowDuration: 50 * time.Millisecond, keyDuration: 80 * time.Microsecond, policy: policy{roundTrip: 40 * time.Millisecond}}
	s.runRounds(0)
	require.Zero(t, s.delayedDuration)
}

func TestDelayEndsWhenItsMaximumDoesNotSuffice(t *testing.T) {
	t.Parallel()
	s := simulation{writerCount: 1, rowsPerTransaction: 5000, rowDuration: 180 * time.Microsecond, keyDuration: 220 * time.Microsecond}
	require.Zero(t, s.runRounds(0))
	require.Positive(t, s.delayedDuration)
	s.advanceTime(time.Second)
	require.Zero(t, s.delay)
	require.True(t, s.policy.isBehind)
	require.Equal(t, []string{"hot"}, s.policy.listTableNames())
}

func TestDelayEndsWithTheWrites(t *testing.T) {
	t.Parallel()
	s := simulation{writerCount: 12, rowsPerTransaction: 10, rowDuration: 3 * time.Millisecond, keyDuration: 400 * time.Microsecond}
	require.Positive(t, s.runRounds(0))
	require.NotZero(t, s.delay)
	s.writerCount = 0
	s.advanceTime(15 * time.Second)
	require.Zero(t, s.delay)
}

func TestResumedDelayLastsForTheFirstRound(t *testing.T) {
	t.Parallel()
	previous, start := fence.WriteDelay{Tables: []uint32{hotTable}, RowDelay: time.Millisecond}, time.Unix(1, 0)
	for roundDuration, isDelayedAfterwards := range map[time.Duration]bool{time.Minute: true, usualRoundDuration: false} {
		resumed, end := policy{roundSample: sample{time: start}}, sample{time: start.Add(roundDuration)}
		resumed.resumeDelay(previous, func(uint32) string { return "hot" })
		require.Equal(t, previous, resumed.adjustDelay(end, true))
		resumed.recordRound(Round{Tables: []TableChanges{{OID: hotTable, Name: "hot", KeyCount: 1000}}, Duration: roundDuration, IsComplete: true, MaxDuration: maxRoundDuration}, end)
		require.Equal(t, isDelayedAfterwards, resumed.adjustDelay(end, true).RowDelay > 0)
	}
}

func TestDelayFollowsTheCostOfARunningRound(t *testing.T) {
	t.Parallel()
	tooShortDelay := fence.WriteDelay{Tables: []uint32{hotTable}, RowDelay: 100 * time.Microsecond}
	for name, testCase := range map[string]struct {
		keyDuration  time.Duration
		resumedDelay fence.WriteDelay
		isLimited    bool
	}{
		"an overload":       {keyDuration: 400 * time.Microsecond, isLimited: true},
		"a resumed delay":   {keyDuration: 400 * time.Microsecond, resumedDelay: tooShortDelay, isLimited: true},
		"a shrinking round": {keyDuration: 50 * time.Microsecond},
		"a stall":           {keyDuration: time.Microsecond},
	} {
		s := simulation{writerCount: 12, rowsPerTransaction: 10, rowDuration: 3 * time.Millisecond, now: time.Unix(1, 0), received: map[uint32]int{}, policy: policy{connectionCount: 1}}
		s.policy.resumeDelay(testCase.resumedDelay, func(uint32) string { return "hot" })
		s.running = &Round{Tables: []TableChanges{{OID: hotTable, Name: "hot", KeyCount: 500_000, KeyDuration: testCase.keyDuration}}, MaxDuration: maxRoundDuration}
		s.runningSample = s.takeSample()
		s.advanceTime(2 * minOverloadDuration)
		require.Equal(t, testCase.isLimited, s.delay.RowDelay > 0, name)
		if testCase.isLimited {
			previous := s.takeSample()
			s.advanceTime(time.Second)
			require.InEpsilon(t, rateFraction/testCase.keyDuration.Seconds(), s.takeSample().getRateSince(previous, s.policy.isDelayed), 0.2, name)
		}
	}
}

func TestDelayEndsAfterAStallOfTheTarget(t *testing.T) {
	t.Parallel()
	s := simulation{writerCount: 10, rowsPerTransaction: 1, rowDuration: 10 * time.Millisecond, now: time.Unix(1, 0), received: map[uint32]int{}}
	s.policy.roundSample = s.takeSample()
	runRound := func(interval, duration time.Duration) {
		round := Round{Tables: []TableChanges{{OID: hotTable, Name: "hot", KeyCount: 200}}, Duration: duration, IsComplete: true, UsualDuration: usualRoundDuration, MaxDuration: maxRoundDuration}
		s.advanceTime(interval)
		s.policy.recordRound(round, s.takeSample())
	}
	for range minOverloadRoundCount {
		runRound(minOverloadDuration, minOverloadDuration)
	}
	runRound(time.Second, 20*time.Millisecond)
	require.NotZero(t, s.delay)
	s.advanceTime(15 * time.Second)
	require.Zero(t, s.delay)
}
