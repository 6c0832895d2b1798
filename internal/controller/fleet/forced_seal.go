package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// assignmentRebuildTimeout bounds the search for one tenant's shared rows, for which all tenants of a restored cell wait.
	assignmentRebuildTimeout = maintenanceTimeout
	// ownerQueryTimeout bounds the comparison of those rows with the owner's.
	ownerQueryTimeout = 5 * time.Second
	// ownerRetryDelay keeps a hung owner from delaying a restored cell once for each departed tenant.
	ownerRetryDelay = 30 * time.Second
	// unknownRowsInterval separates the calls of findUnknownRows.
	unknownRowsInterval = 2 * time.Second
)

// sealDepartedTenant seals an owning row whose tenant has left, together with the shared rows whose assignments a restore has removed.
func (r *Reconciler) sealDepartedTenant(ctx context.Context, s session, row fence.Status, ownerEpoch domain.Epoch, owner domain.CellName) error {
	schema, err := r.findRebuildSchema(ctx, s, row, owner)
	if err != nil || schema != nil {
		if err := assignment.FenceUnknownRows(ctx, s.Conn, row.Tenant); err != nil {
			return err
		}
	}
	if schema != nil {
		// A search that the caller's deadline ends would be repeated forever.
		var cancel context.CancelFunc
		ctx, cancel = replaceDeadline(ctx, assignmentRebuildTimeout+reconcileTimeout)
		defer cancel()
		err = r.rebuildAssignments(ctx, s, assignment.Assigner{Schema: schema, Tenant: row.Tenant}, owner)
	}
	if err != nil {
		if s.IsClosed() {
			return err
		}
		slog.Warn("the shared tables of a restored cell are read-only until the rows of a departed tenant are found", "cell", s.name, "tenant", row.Tenant, "error", err)
	}
	return fence.ForceSeal(ctx, s.Conn, row.Tenant, ownerEpoch, owner)
}

// replaceDeadline returns a context that ends after timeout, or when parent is cancelled before its own deadline.
func replaceDeadline(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(parent), timeout)
	context.AfterFunc(parent, func() {
		if errors.Is(parent.Err(), context.Canceled) {
			cancel()
		}
	})
	return ctx, cancel
}

// findRebuildSchema returns the cell's schema if a restore can have removed the assignments of row's tenant, and otherwise nil.
func (r *Reconciler) findRebuildSchema(ctx context.Context, s session, row fence.Status, owner domain.CellName) (*tenancy.Schema, error) {
	if !isOwning(row) || owner == "" {
		return nil, nil // Without an owner, no other cell writes the tenant's rows.
	}
	// An unconfirmed server that shows a departed tenant accepts no application's write.
	isUnconfirmed, err := fence.HasOutdatedConfirmation(ctx, s.Conn)
	if err != nil || !isUnconfirmed {
		return nil, err
	}
	// An installation could wait for the locks of writers that wait for the confirmation.
	schema := r.installer.getInstallation(s.name).schema
	if schema == nil {
		if schema, err = loadFileSchema(ctx, s, r.store.Tenancy.Get().GetContent()); err != nil {
			return nil, err
		}
	}
	if len(assignment.ListTables(schema)) == 0 {
		return nil, nil
	}
	return schema, nil
}

func (r *Reconciler) rebuildAssignments(ctx context.Context, s session, assigner assignment.Assigner, owner domain.CellName) error {
	outcome, err := assignment.Rebuild{
		Assigner: assigner, Deadline: time.Now().Add(assignmentRebuildTimeout), OwnerTimeout: ownerQueryTimeout,
		UseOwner: func(ctx context.Context, work func(context.Context, *pgx.Conn) error) error {
			return r.useOwner(ctx, owner, work)
		},
	}.FenceRows(ctx, s.Conn)
	if err != nil {
		return err
	}
	if outcome.DepartedRowCount > 0 {
		slog.Warn("shared rows of a departed tenant are read-only on a restored cell until they are deleted from cellshift.departed_row",
			"cell", s.name, "tenant", assigner.Tenant, "rows", outcome.DepartedRowCount)
	}
	return outcome.OwnerError
}

// findUnknownRows asks the owners again for the shared rows that their tenants have taken from a restored cell.
func (r *Reconciler) findUnknownRows(ctx context.Context, s session, schema *tenancy.Schema) error {
	keys, err := assignment.ListTenantsWithUnknownRows(ctx, s.Conn)
	if err != nil || len(keys) == 0 {
		return err
	}
	// Until the confirmation, sealDepartedTenant can be searching.
	if isUnconfirmed, err := fence.HasOutdatedConfirmation(ctx, s.Conn); err != nil || isUnconfirmed {
		return err
	}
	var firstError error
	for _, key := range keys {
		if err := r.findTenantsUnknownRows(ctx, s, assignment.Assigner{Schema: schema, Tenant: key}); err != nil && firstError == nil {
			firstError = fmt.Errorf("the shared tables are read-only until the owner of tenant %q has named its rows: %w", key, err)
		}
	}
	return firstError
}

func (r *Reconciler) findTenantsUnknownRows(ctx context.Context, s session, assigner assignment.Assigner) error {
	owner := r.store.GetTenant(assigner.Tenant).GetCell()
	if owner == "" || owner == s.name { // No other cell writes the tenant's rows.
		return assignment.ReleaseUnknownRows(ctx, s.Conn, assigner.Tenant)
	}
	// The search of a large tenant needs more time than a hung owner may take from the monitor.
	if err := r.useOwner(ctx, domain.CellName(owner), func(ctx context.Context, conn *pgx.Conn) error { return conn.Ping(ctx) }); err != nil {
		return err
	}
	return assignment.Rebuild{
		Assigner: assigner, Deadline: time.Now().Add(assignmentRebuildTimeout), OwnerTimeout: assignmentRebuildTimeout,
		UseOwner: func(ctx context.Context, work func(context.Context, *pgx.Conn) error) error {
			return r.cells.useCell(ctx, owner, func(ownerSession session) error { return work(ctx, ownerSession.Conn) })
		},
	}.FindUnknownRows(ctx, s.Conn)
}

// useOwner runs work on cell owner for at most ownerQueryTimeout.
func (r *Reconciler) useOwner(ctx context.Context, owner domain.CellName, work func(context.Context, *pgx.Conn) error) error {
	if timeoutTime, found := r.ownerTimeouts.Load(owner); found && time.Since(timeoutTime.(time.Time)) < ownerRetryDelay {
		return fmt.Errorf("cell %s has not answered for an earlier tenant", owner)
	}
	ctx, cancel := context.WithTimeout(ctx, ownerQueryTimeout)
	defer cancel()
	startTime, isConnected := time.Now(), false
	err := r.cells.useCell(ctx, string(owner), func(ownerSession session) error {
		isConnected = true
		return work(ctx, ownerSession.Conn)
	})
	if !isConnected && time.Since(startTime) > ownerQueryTimeout/2 { // A refused connection fails sooner, and delays nobody.
		r.ownerTimeouts.Store(owner, time.Now())
	}
	return err
}
