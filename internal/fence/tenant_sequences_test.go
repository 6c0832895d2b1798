package fence_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestSequenceCreatedAfterSealIsExhaustedUntilUnseal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", `sequences: {"public.ticket_{tenant}": tenant}`)
	f.moveAway()
	f.execute(f.app, "CREATE SEQUENCE ticket_1 START 5")
	require.True(t, pg.HasCode(f.try(f.app, "SELECT nextval('ticket_1')"), pgerrcode.SequenceGeneratorLimitExceeded))
	status, err := fence.GetStatus(f.ctx, f.admin, "1")
	require.NoError(t, err)
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", status.Epoch, status.Attempt))
	require.Equal(t, "5", f.queryText(f.app, "SELECT nextval('ticket_1')"))
}
