package authority_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/authority/authoritytest"
	"github.com/cellshift/cellshift/internal/domain"
)

func TestConcurrentUpdatesLoseNoChange(t *testing.T) {
	t.Parallel()
	store := authoritytest.NewStore(t)
	var workers sync.WaitGroup
	for index := range 20 {
		workers.Go(func() {
			_, err := store.UpdateTenant(t.Context(), "1", func(tenant authority.Tenant) error {
				tenant.RetainedCells = authority.SetMembership(tenant.RetainedCells, fmt.Sprint(index), true)
				return nil
			})
			assert.NoError(t, err)
		})
	}
	workers.Wait()
	require.NoError(t, store.Synchronize(t.Context()))
	require.Len(t, store.GetTenant("1").GetRetainedCells(), 20)
}

func TestAbortRacingWithCommitHasOneWinner(t *testing.T) {
	t.Parallel()
	store := authoritytest.NewStore(t)
	for index := range 50 {
		prepared := newReadyTenant(t)
		attempt := prepare(t, prepared)
		key, lease := domain.TenantKey(fmt.Sprint(index)), getLease(prepared)
		require.NoError(t, store.Tenants.Put(t.Context(), string(key), prepared.Tenant))
		var abortError error
		var aborting sync.WaitGroup
		aborting.Go(func() { _, abortError = store.UpdateTenant(t.Context(), key, authority.Tenant.AbortMove) })
		decided, err := store.UpdateTenant(t.Context(), key, func(tenant authority.Tenant) error { return tenant.DecideCutover(lease, attempt, true) })
		require.NoError(t, err)
		aborting.Wait()
		stored, err := store.ReadTenant(t.Context(), key)
		require.NoError(t, err)
		if decided.IsCommitted(attempt) {
			require.ErrorIs(t, abortError, authority.ErrInvalidState)
			require.Equal(t, "b", stored.Cell)
		} else {
			require.NoError(t, abortError)
			require.Equal(t, "a", stored.Cell)
		}
	}
}

func TestGuardPreventsWriteAfterAnotherRecordChanges(t *testing.T) {
	t.Parallel()
	store := authoritytest.NewStore(t)
	require.NoError(t, store.Cells.Put(t.Context(), "a", &authorityv1.Cell{Dsn: "first"}))
	entry, err := store.Cells.Read(t.Context(), "a")
	require.NoError(t, err)
	guard := store.Cells.NewGuard("a", entry.Revision)
	claim := func(tenant authority.Tenant) error {
		tenant.Claim("a")
		return nil
	}
	_, err = store.UpdateTenant(t.Context(), "1", claim, guard)
	require.NoError(t, err)
	require.NoError(t, store.Cells.Delete(t.Context(), "a"))
	_, err = store.UpdateTenant(t.Context(), "2", claim, guard)
	require.ErrorIs(t, err, authority.ErrSuperseded)
}

func TestTrimKeepsTheLastRecords(t *testing.T) {
	t.Parallel()
	store := authoritytest.NewStore(t)
	for _, key := range []string{"a", "b", "c", "d"} {
		require.NoError(t, store.AuditEvents.Put(t.Context(), key, &cellshiftv1.AuditEvent{Action: key}))
	}
	require.NoError(t, store.AuditEvents.Trim(t.Context(), 3))
	for limit, expected := range map[int]string{2: "cd", 10: "bcd"} {
		events, err := store.AuditEvents.ReadLast(t.Context(), limit)
		require.NoError(t, err)
		actions := ""
		for _, event := range events {
			actions += event.GetAction()
		}
		require.Equal(t, expected, actions)
	}
}

func TestBackupIsEncryptedAndAuthenticated(t *testing.T) {
	t.Parallel()
	backup := &authorityv1.Backup{Cells: map[string]*authorityv1.Cell{"a": {Dsn: "password=secret"}}}
	file, err := authority.EncodeBackup(backup, "key")
	require.NoError(t, err)
	require.NotContains(t, string(file), "secret")
	decoded, err := authority.DecodeBackup(file, "key")
	require.NoError(t, err)
	require.True(t, proto.Equal(backup, decoded))
	_, err = authority.DecodeBackup(file, "another key")
	require.ErrorIs(t, err, authority.ErrInvalidArgument)
	_, err = authority.DecodeBackup(file[:len(file)-1], "key")
	require.ErrorIs(t, err, authority.ErrInvalidArgument)
	_, err = authority.DecodeBackup([]byte("text"), "key")
	require.ErrorContains(t, err, "not a Cellshift backup")
}
