package throttle

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestUnthrottledWorkYieldsToACutoverOnItsCell(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shared, limits := newFixedLimiter(), &cellshiftv1.Limits{Unthrottled: true}
		cutover, neighbour, unrelated := New(limits, shared, newFixedLimiter()), New(limits, shared), New(limits, newFixedLimiter())
		start := time.Now()
		cutover.YieldToCutover()
		require.NoError(t, unrelated.Pace(t.Context(), 1))
		require.Zero(t, time.Since(start))
		require.NoError(t, neighbour.Pace(t.Context(), 1))
		require.Equal(t, YieldDuration, time.Since(start))
		cutover.YieldToCutover()
		require.NoError(t, neighbour.RunRead(t.Context(), func() error { return nil }))
		require.Equal(t, 2*YieldDuration, time.Since(start))
	})
}

func TestAnotherMoverLearnsOfACutoverFromTheCell(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, "CREATE SCHEMA cellshift; CREATE SEQUENCE cellshift.yield_deadline")
	pool, announcer, observer := openPool(t, database.AdminDSN), newFixedLimiter(), newFixedLimiter()
	announcer.ShareYields(pool)
	observer.ShareYields(pool)

	pgtest.Exec(t, database.AdminDSN, "SELECT setval('cellshift.yield_deadline', "+epochMillisecondsSQL+" + 3600000)")
	observer.yield.pollDeadline()
	require.Zero(t, observer.yield.deadline, "a deadline from before a change of the clock")
	require.Eventually(t, func() bool {
		New(nil, announcer).YieldToCutover()
		return observer.yield.getRemainingTime() > 0
	}, time.Minute, yieldPollInterval)
}
