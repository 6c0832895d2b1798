package authority_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/authority/authoritytest"
)

func TestRollbackKeepsTheArrival(t *testing.T) {
	tenant := newMovedTenant(t)
	arrival := tenant.FindArrival()
	require.NoError(t, tenant.RevertMove(""))
	for range 2 {
		assignJob(tenant)
		attempt := prepare(t, tenant)
		require.NoError(t, tenant.DecideCutover(getLease(tenant), attempt, true))
		tenant.RollBackCutover(attempt)
		tenant.CompleteCutover(attempt, authority.Completion{})
	}
	require.Equal(t, arrival.GetEpoch()+4, tenant.GetEpoch())
	require.Equal(t, arrival.String(), tenant.FindArrival().String())
	require.NotEmpty(t, arrival.GetPreviousCell())
	require.True(t, tenant.HasMovedToOwner())
}

func TestRepeatedRequestDoesNotUndoALaterOne(t *testing.T) {
	tenant := newReadyTenant(t)
	for _, requestID := range []string{"pause", "resume", "pause"} {
		require.NoError(t, tenant.ApplyOnce(requestID, func(tenant authority.Tenant) error { return tenant.SetPaused(requestID == "pause") }))
	}
	require.False(t, tenant.GetMove().GetPaused())
}

func TestEachPhaseOfOneTransitionGetsAnEvent(t *testing.T) {
	store := authoritytest.NewStore(t)
	require.NoError(t, store.Settings.Put(t.Context(), &cellshiftv1.Settings{WebhookUrl: "http://127.0.0.1:1"}))
	require.NoError(t, store.Synchronize(t.Context()))
	for _, change := range []func(authority.Tenant) error{
		func(tenant authority.Tenant) error {
			tenant.Claim("a")
			err := tenant.StartMove("", "b", &cellshiftv1.MoveOptions{})
			tenant.DequeueMove()
			return err
		},
		authority.Tenant.AbortMove,
	} {
		_, err := store.UpdateTenant(t.Context(), "1", change)
		require.NoError(t, err)
	}
	require.NoError(t, store.Synchronize(t.Context()))
	indexes := map[string]int64{}
	for _, entry := range store.PhaseEvents.List() {
		indexes[authority.GetPhaseName(entry.Value.GetPhase())] = entry.Value.GetIndex()
	}
	require.Len(t, store.PhaseEvents.List(), 3)
	require.Equal(t, map[string]int64{"queued": 0, "preflight": 1, "aborted": 0}, indexes)
}
