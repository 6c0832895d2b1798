package fence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestFreezeAddsItsUnusedLockTimeoutToItsIdleTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	conn := f.connectAdmin()
	frozen, err := fence.Freeze(f.ctx, conn, lease, 1, fence.FreezeOptions{LockTimeout: time.Hour, IdleTimeout: time.Hour, AddsUnusedLockTimeout: true})
	require.NoError(t, err)
	require.Equal(t, "true", f.queryText(conn, "SELECT (current_setting('idle_in_transaction_session_timeout')::interval BETWEEN '110 min' AND '2 h')::text"))
	require.NoError(t, frozen.Release(f.ctx))
}
