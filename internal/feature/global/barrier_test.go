package global

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
)

// openBarrier retries, because a loaded machine can exceed alignmentTimeout.
func (f *fixture) openBarrier(source, target testCell) (barrier *Barrier) {
	require.Eventually(f.t, func() bool {
		var err error
		barrier, err = OpenBarrier(f.t.Context(), source.getAccess(), target.getAccess())
		return err == nil
	}, testTimeout, minPollInterval)
	f.t.Cleanup(barrier.Close)
	return barrier
}

func TestBarrierWaitsForTheTarget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1), (2)")
	f.waitUntilCurrent()
	stop()

	barrier := f.openBarrier(f.home, f.replica)
	f.home.execSQL("UPDATE users SET name = 'changed'")
	require.True(t, pg.HasCode(f.home.trySQL("SET lock_timeout = 50; DELETE FROM users"), pgerrcode.LockNotAvailable))
	require.ErrorIs(t, barrier.WaitForTarget(t.Context(), 0), ErrNotCurrent)
	barrier.Close()

	t.Log("the home is as new as a replica that lags")
	barrier = f.openBarrier(f.replica, f.home)
	require.NoError(t, barrier.WaitForTarget(t.Context(), 0))
	barrier.Close()

	t.Log("a deletion that only one cell has applied prevents an attempt in both directions")
	f.home.execSQL("DELETE FROM users WHERE id = 1")
	for _, cells := range [][2]testCell{{f.home, f.replica}, {f.replica, f.home}} {
		_, err := OpenBarrier(t.Context(), cells[0].getAccess(), cells[1].getAccess())
		require.ErrorIs(t, err, ErrNotCurrent)
	}

	f.startReplication()
	barrier = f.openBarrier(f.home, f.replica)
	f.home.execSQL("UPDATE users SET name = 'last'")
	require.NoError(t, barrier.WaitForTarget(t.Context(), testTimeout))
	require.Equal(t, "(2,,last,) | ", f.replica.queryText(contentSQL))
}
