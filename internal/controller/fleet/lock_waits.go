package fleet

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// lockHolderSQL describes a client's transaction that has blocked a statement of Cellshift for 2 s, or returns ”.
// pg_blocking_pids reports a prepared transaction as 0.
const lockHolderSQL = `
	WITH waiter AS MATERIALIZED (SELECT pg_blocking_pids(pid) AS blocking_pids FROM pg_stat_activity
		WHERE datname = current_database() AND application_name = 'cellshift' AND wait_event_type = 'Lock' AND query_start < clock_timestamp() - interval '2 s')
	SELECT coalesce((SELECT min(description) FROM cellshift.open_transaction
		WHERE EXISTS (SELECT FROM waiter) AND NOT is_cellshift AND coalesce(pid, 0) IN (SELECT unnest(blocking_pids) FROM waiter)), '')`

// sampleLockWaits finds the cause of a wait that a blocked mover cannot report.
func (m *monitor) sampleLockWaits(ctx context.Context, s session) (err error) {
	var holder string
	if slices.ContainsFunc(m.fleet.Tenants.ListTenantsWithJob(), func(tenant authority.Tenant) bool {
		return tenant.GetJob().GetMover() != nil && (tenant.GetJob().GetSource() == m.name || tenant.GetJob().GetTarget() == m.name)
	}) {
		err = s.QueryRow(ctx, lockHolderSQL).Scan(&holder)
	}
	m.updateStatus(func(status *authorityv1.CellStatus) { status.LockHolder = holder })
	return errors.Join(err, terminateUnauthorizedFreezes(ctx, s), m.fleet.Recovery.endSilentMoverSessions(ctx, s))
}

func terminateUnauthorizedFreezes(ctx context.Context, s session) error {
	roleNames, err := fence.TerminateUnauthorizedFreezes(ctx, s.Conn)
	if len(roleNames) > 0 {
		slog.Warn("terminated sessions that had frozen a tenant with its advisory lock", "cell", s.name, "roles", roleNames)
	}
	return err
}

// DescribeLockWait returns the transaction for which a mover waits on one of cells, or "". That mover can be another job's.
func (i *Inspector) DescribeLockWait(cells ...string) string {
	for _, name := range cells {
		if holder := i.store.FleetStatus.Get().GetCells()[name].GetLockHolder(); holder != "" {
			return "a lock on cell " + name + " that blocks a mover, held by the " + holder
		}
	}
	return ""
}
