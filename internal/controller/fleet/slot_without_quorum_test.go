package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestOtherControllersSlotCheckIsObserved(t *testing.T) {
	ctx, dsn := t.Context(), pgtest.NewDatabase(t).AdminDSN
	follower, coordinator := session{Conn: pgtest.Connect(t, dsn)}, session{Conn: pgtest.Connect(t, dsn)}
	var other, secondFollower otherSlotGuard
	_, err := readSlotBytes(ctx, follower, "absent")
	require.NoError(t, err)
	require.NoError(t, secondFollower.observeChecks(ctx, coordinator))
	require.NoError(t, other.observeChecks(ctx, follower))
	require.Zero(t, other.observeTime, "neither its own check nor another observation counts")

	_, err = readSlotBytes(ctx, coordinator, "absent")
	require.NoError(t, err)
	require.NoError(t, other.observeChecks(ctx, follower))
	require.NotZero(t, other.observeTime)
	previous := other
	require.NoError(t, other.observeChecks(ctx, follower))
	require.Equal(t, previous, other, "a paused coordinator's last check counts once")
}
