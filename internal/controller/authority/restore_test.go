package authority_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/authority/authoritytest"
)

func newBackup() *authorityv1.Backup {
	return &authorityv1.Backup{
		Settings: &cellshiftv1.Settings{MaxMoves: 7}, Tenants: map[string]*authorityv1.Tenant{"1": {Cell: "a", Epoch: 1}},
		Cells: map[string]*authorityv1.Cell{"a": {Dsn: "a"}, "b": {Dsn: "b"}},
	}
}

func TestSupersededRestoreWritesNothing(t *testing.T) {
	t.Parallel()
	for name, supersedeClaim := range map[string]func(context.Context, *authority.Store) error{
		"restore": func(ctx context.Context, store *authority.Store) error {
			_, err := store.ClaimRestore(ctx, "later")
			return err
		},
		"cell add": func(ctx context.Context, store *authority.Store) error {
			return store.Cells.Put(ctx, "c", &authorityv1.Cell{Dsn: "c"})
		},
		"cell remove": func(ctx context.Context, store *authority.Store) error {
			return store.RemovedCells.Put(ctx, "a", &authorityv1.Document{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, store := t.Context(), authoritytest.NewStore(t)
			claim, err := store.ClaimRestore(ctx, "stalled")
			require.NoError(t, err)
			require.NoError(t, claim.CheckHeld(ctx))
			require.NoError(t, supersedeClaim(ctx, store))

			require.ErrorIs(t, claim.CheckHeld(ctx), authority.ErrSuperseded)
			require.ErrorIs(t, claim.WriteBackup(ctx, newBackup(), nil), authority.ErrSuperseded)
			require.NoError(t, store.Synchronize(ctx))
			require.Nil(t, store.Settings.Get())
			require.Empty(t, store.Tenants.List())
			require.Nil(t, store.Cells.Get("a"))
		})
	}
}

func TestTransmissionsOfOneRestoreShareTheClaim(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), authoritytest.NewStore(t)
	claim, err := store.ClaimRestore(ctx, "request")
	require.NoError(t, err)
	_, err = store.ClaimRestore(ctx, "request")
	require.NoError(t, err)
	require.NoError(t, claim.WriteBackup(ctx, newBackup(), nil))
	cells, err := store.Cells.ReadAll(ctx)
	require.NoError(t, err)
	require.Len(t, cells, 2)
	_, err = store.ClaimRestore(ctx, "later")
	require.ErrorIs(t, err, authority.ErrSuperseded)
}
