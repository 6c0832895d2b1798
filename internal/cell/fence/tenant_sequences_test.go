package fence_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestOnlyMoverCreatesTenantSequenceOnCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", `sequences: {"public.ticket_{tenant}": tenant}`)
	f.moveAway()
	require.True(t, pg.HasCode(f.try(f.app, "CREATE SEQUENCE ticket_1"), pgerrcode.SerializationFailure))

	require.NoError(t, fence.SetMigration(f.ctx, f.admin, "first"))
	migration := f.connectApp("SET cellshift.migration = 'first'")
	err := f.try(migration, "CREATE SEQUENCE ticket_1")
	require.True(t, pg.HasCode(err, pgerrcode.TransactionIntegrityConstraintViolation), err)
	require.ErrorContains(t, err, "sequence public.ticket_1 of tenant 1")
	f.execute(migration, "CREATE SEQUENCE ticket_2; SELECT nextval('ticket_2')")

	f.execute(f.admin, "SET LOCAL cellshift.mover = on; CREATE SEQUENCE public.ticket_1")
	require.True(t, pg.HasCode(f.try(f.admin, "SELECT nextval('public.ticket_1')"), pgerrcode.SequenceGeneratorLimitExceeded))
}
