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

func TestSequenceCreatedByMigrationIsExhaustedAtItsEnd(t *testing.T) {
	t.Parallel()
	for name, endMigration := range map[string]func(f *fixture) error{
		"SetMigration": func(f *fixture) error { return fence.SetMigration(f.ctx, f.admin, "") },
		"EndMigration": func(f *fixture) error { return fence.EndMigration(f.ctx, f.admin, "second") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "", `sequences: {"public.ticket_{tenant}": tenant}`)
			f.moveAway()
			require.NoError(t, fence.SetMigration(f.ctx, f.admin, "first"))
			f.connectApp("SET cellshift.migration = 'first'; CREATE SEQUENCE ticket_1; CREATE SEQUENCE ticket_2; SELECT nextval('ticket_1')")
			require.NoError(t, fence.SetMigration(f.ctx, f.admin, "second"))
			require.Equal(t, "2", f.queryText(f.connectApp("SET cellshift.migration = 'second'"), "SELECT nextval('ticket_1')"))

			require.NoError(t, endMigration(f))
			require.True(t, pg.HasCode(f.try(f.app, "SELECT nextval('ticket_1')"), pgerrcode.SequenceGeneratorLimitExceeded))
			require.Equal(t, "1", f.queryText(f.app, "SELECT nextval('ticket_2')"))
			f.execute(f.admin, "SELECT cellshift.restore_new_sequences('1', '{}')")
			require.Equal(t, "3", f.queryText(f.app, "SELECT nextval('ticket_1')"))
		})
	}
}

func TestNewSequenceThatSourceHasIsNotRestored(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", `sequences: {"public.ticket_{tenant}": tenant, "public.dropped_{tenant}": tenant}`)
	f.moveAway()
	f.execute(f.app, "CREATE SEQUENCE ticket_1; CREATE SEQUENCE dropped_1; DROP SEQUENCE dropped_1")
	f.execute(f.admin, "SELECT cellshift.restore_new_sequences('1', '{public.ticket_1}'); SELECT cellshift.restore_new_sequences('1', '{}')")
	require.True(t, pg.HasCode(f.try(f.app, "SELECT nextval('ticket_1')"), pgerrcode.SequenceGeneratorLimitExceeded))
}
