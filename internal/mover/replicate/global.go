package replicate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// globalGateTimeout exceeds two idle cycles of the replication of global tables.
	globalGateTimeout = 3 * time.Second
	// exemptionRetryDelay is long because an attempt can delay a round by a second.
	exemptionRetryDelay = 10 * time.Second
)

// checkGlobalTables is a cutover gate. It keeps an attempt from pausing the tenant for a replica that is not catching up.
func (cellChecks *cellChecker) checkGlobalTables(ctx context.Context) (*waitReason, error) {
	tableCount := len(global.ListTables(cellChecks.source.Catalog.Schema))
	if tableCount == 0 {
		return nil, nil
	}
	for _, endpoint := range []*cells.Endpoint{cellChecks.source, cellChecks.target} {
		err := endpoint.Reads.Use(ctx, func(conn *pgx.Conn) error {
			timeout := globalGateTimeout
			// A slow gate delays its next evaluation.
			if status, err := global.ReadStatus(ctx, conn); err == nil && status != nil && (status.Error != "" || status.Lag > timeout) {
				timeout = 0
			}
			return global.WaitUntilCurrent(ctx, conn, tableCount, timeout)
		})
		if errors.Is(err, global.ErrNotCurrent) {
			return newWaitReason("cell %s to catch up with the home: %v", endpoint.Name, err), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// runAttemptInBarrier calls runAttempt within a global.Barrier, if the cells have global tables.
func (cellChecks *cellChecker) runAttemptInBarrier(ctx context.Context, attempt *cutover.Cutover) error {
	if len(global.ListTables(cellChecks.source.Catalog.Schema)) == 0 {
		return cellChecks.runAttempt(ctx, attempt)
	}
	barrier, err := cellChecks.openBarrier(ctx)
	if err == nil {
		defer barrier.Close()
		attempt.SealedSteps = append(attempt.SealedSteps, cutover.SealedStep{
			Name: "global-tables", HasOwnTimeout: true,
			Run: func(ctx context.Context, _ domain.Attempt) error {
				return barrier.WaitForTarget(ctx, attempt.Limits.GetDrainTimeout())
			},
		})
		if err = global.RevokeExemption(ctx, cellChecks.target.Control, cellChecks.Lease.Tenant); err == nil {
			err = cellChecks.runAttempt(ctx, attempt)
		}
		if err != nil {
			cellChecks.exemptCopy(ctx, barrier)
		}
	}
	if errors.Is(err, global.ErrNotCurrent) {
		return fmt.Errorf("%w: %w", errNotDrained, err)
	}
	return err
}

func (cellChecks *cellChecker) openBarrier(ctx context.Context) (*global.Barrier, error) {
	ctx, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	return global.OpenBarrier(ctx, global.Cell{Name: cellChecks.source.Name, DSN: cellChecks.source.DSN}, global.Cell{Name: cellChecks.target.Name, DSN: cellChecks.target.DSN})
}

// exemptionState records the attempts to exempt the copy from the referential actions of deleted global rows.
type exemptionState struct {
	isGranted bool
	retryAt   time.Time
}

// ensureExemption is a start step, and precedes each ordinary round. It never fails: without the exemption, a deletion only costs a new verification.
func (cellChecks *cellChecker) ensureExemption(ctx context.Context) error {
	if cellChecks.exemption.isGranted || time.Now().Before(cellChecks.exemption.retryAt) || len(global.ListTables(cellChecks.source.Catalog.Schema)) == 0 {
		return nil
	}
	barrier, err := cellChecks.openBarrier(ctx)
	if err != nil {
		cellChecks.recordExemption(err)
		return nil
	}
	defer barrier.Close()
	cellChecks.exemptCopy(ctx, barrier)
	return nil
}

func (cellChecks *cellChecker) exemptCopy(ctx context.Context, barrier *global.Barrier) {
	ctx, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	cellChecks.recordExemption(barrier.ExemptCopy(ctx, cellChecks.source.Control, cellChecks.target.Control, cellChecks.Lease))
}

func (cellChecks *cellChecker) recordExemption(err error) {
	cellChecks.exemption = exemptionState{isGranted: err == nil, retryAt: time.Now().Add(exemptionRetryDelay)}
	if err != nil {
		cellChecks.Logger.Info("the copy may not be exempt from the deletions of global rows yet", "error", err)
	}
}

// discardFormerRequests is a start step. It deletes the assignment requests for tables that the tenancy file has
// since declared global or immutable: no round would settle them, and the seal fails while one exists.
func (cellChecks *cellChecker) discardFormerRequests(ctx context.Context) error {
	var names []string
	for _, table := range cellChecks.source.Catalog.Schema.Tables {
		if table.Kind == tenancy.KindGlobal || table.Kind == tenancy.KindShared {
			names = append(names, table.Name.Quote())
		}
	}
	if len(names) == 0 {
		return nil
	}
	_, err := cellChecks.source.Control.Exec(ctx, `DELETE FROM cellshift.assignment_request WHERE tenant = $1 AND relation = ANY ($2) AND `+fence.GetExportPredicate(cellChecks.Lease),
		cellChecks.Lease.Tenant, names)
	return err
}
