package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/cellshift/cellshift/internal/assignment"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
)

// assignmentRebuildTimeout bounds the search for one tenant's shared rows, for which all tenants of a restored cell wait.
const assignmentRebuildTimeout = reconcileTimeout / 2

// ownerRetryDelay keeps a hung owner from delaying a restored cell once for each departed tenant.
const ownerRetryDelay = 30 * time.Second

// sealDepartedTenant seals an owning row whose tenant has left, together with the shared rows whose assignments a restore has removed.
func (f *Fleet) sealDepartedTenant(ctx context.Context, s session, row fence.Status, ownerEpoch domain.Epoch, owner domain.CellName) error {
	if err := f.rebuildAssignments(ctx, s, row, owner); err != nil {
		if s.IsClosed() {
			return err
		}
		slog.Warn("the shared rows of a departed tenant stay writable on a restored cell", "cell", s.name, "tenant", row.Tenant, "error", err)
	}
	return fence.ForceSeal(ctx, s.Conn, row.Tenant, ownerEpoch, owner)
}

func (f *Fleet) rebuildAssignments(ctx context.Context, s session, row fence.Status, owner domain.CellName) error {
	if row.State != fence.StateActive || owner == "" {
		return nil // The move's preflight has assigned the rows of an exporting tenant, and without an owner no other cell writes them.
	}
	// An unconfirmed server that shows a departed tenant accepts no application's write.
	isUnconfirmed, err := fence.HasOutdatedConfirmation(ctx, s.Conn)
	if err != nil || !isUnconfirmed {
		return err
	}
	// An installation could wait for the locks of writers that wait for the confirmation.
	schema := f.getInstallation(s.name).schema
	if schema == nil {
		if schema, err = loadFileSchema(ctx, s, f.store.Tenancy.Get().GetContent()); err != nil {
			return err
		}
	}
	if len(assignment.ListTables(schema)) == 0 {
		return nil
	}
	if timeoutTime, found := f.ownerTimeouts.Load(owner); found && time.Since(timeoutTime.(time.Time)) < ownerRetryDelay {
		return fmt.Errorf("cell %s has not answered for an earlier tenant", owner)
	}
	// The end of ctx would close s, so a hung owner gets an earlier deadline.
	deadline := time.Now().Add(assignmentRebuildTimeout)
	connectContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	isConnected := false
	err = f.useCell(connectContext, string(owner), func(ownerSession session) error {
		isConnected = true
		return assignment.Assigner{Schema: schema, Tenant: row.Tenant}.RebuildAssignments(ctx, s.Conn, ownerSession.Conn, deadline)
	})
	if !isConnected && time.Until(deadline) < assignmentRebuildTimeout/2 { // A refused connection fails sooner, and delays nobody.
		f.ownerTimeouts.Store(owner, time.Now())
	}
	return err
}
