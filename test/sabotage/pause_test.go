package sabotage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestPausedMoveDoesNotShowItsLastRetry(t *testing.T) {
	t.Parallel()
	tenant := newFixture(t).createTenant(t)
	waitForReason := func(expected string) string {
		move := tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool {
			return strings.Contains(move.GetProgress().GetWaitingFor(), expected)
		})
		return move.GetProgress().GetWaitingFor()
	}
	tenant.startReadyMove()
	tenant.execSQL(sourceCell, "ALTER TABLE notes ADD title text")
	waitForReason("schemas must become equal")
	tenant.runMoveCommand("pause")
	require.Equal(t, pausedWait, waitForReason(pausedWait))
}
