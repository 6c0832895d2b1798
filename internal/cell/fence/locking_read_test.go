package fence_test

import (
	"testing"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// A router repeats a refused first statement on the new owner. An admitted one would make the transaction fail at its first write.
func TestLockingReadIsRefusedIfTheSealFollowsItsGuard(t *testing.T) {
	t.Parallel()
	const ownershipCacheSQL = "SELECT cellshift.admit_locking_read('1')"
	f := newFixture(t, "", "")
	f.execute(f.app, ownershipCacheSQL)
	f.moveAway()
	f.requireRefused(fence.StateSealed, ownershipCacheSQL)
}
