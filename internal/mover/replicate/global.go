package replicate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/global"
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
func (run *run) checkGlobalTables(ctx context.Context) (*waitReason, error) {
	tableCount := len(global.ListTables(run.source.Catalog.Schema))
	if tableCount == 0 {
		return nil, nil
	}
	for _, endpoint := range []*cells.Endpoint{run.source, run.target} {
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
func (run *run) runAttemptInBarrier(ctx context.Context, attempt *cutover.Cutover) error {
	if len(global.ListTables(run.source.Catalog.Schema)) == 0 {
		return run.runAttempt(ctx, attempt)
	}
	barrier, err := run.openBarrier(ctx)
	if err == nil {
		defer barrier.Close()
		attempt.SealedSteps = append(attempt.SealedSteps, cutover.SealedStep{
			Name: "global-tables", HasOwnTimeout: true,
			Run: func(ctx context.Context, _ domain.Attempt) error {
				return barrier.WaitForTarget(ctx, attempt.Limits.GetDrainTimeout())
			},
		})
		if err = global.RevokeExemption(ctx, run.target.Control, run.Lease.Tenant); err == nil {
			err = run.runAttempt(ctx, attempt)
		}
		if err != nil {
			run.exemptCopy(ctx, barrier)
		}
	}
	if errors.Is(err, global.ErrNotCurrent) {
		return fmt.Errorf("%w: %w", errNotDrained, err)
	}
	return err
}

func (run *run) openBarrier(ctx context.Context) (*global.Barrier, error) {
	ctx, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	return global.OpenBarrier(ctx, global.Cell{Name: run.source.Name, DSN: run.source.DSN}, global.Cell{Name: run.target.Name, DSN: run.target.DSN})
}

// exemptionState records the attempts to exempt the copy from the referential actions of deleted global rows.
type exemptionState struct {
	isGranted bool
	retryAt   time.Time
}

// ensureExemption is a start step, and precedes each ordinary round. It never fails: without the exemption, a deletion only costs a new verification.
func (run *run) ensureExemption(ctx context.Context) error {
	if run.exemption.isGranted || time.Now().Before(run.exemption.retryAt) || len(global.ListTables(run.source.Catalog.Schema)) == 0 {
		return nil
	}
	barrier, err := run.openBarrier(ctx)
	if err != nil {
		run.recordExemption(err)
		return nil
	}
	defer barrier.Close()
	run.exemptCopy(ctx, barrier)
	return nil
}

func (run *run) exemptCopy(ctx context.Context, barrier *global.Barrier) {
	ctx, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	run.recordExemption(barrier.ExemptCopy(ctx, run.source.Control, run.target.Control, run.Lease))
}

func (run *run) recordExemption(err error) {
	run.exemption = exemptionState{isGranted: err == nil, retryAt: time.Now().Add(exemptionRetryDelay)}
	if err != nil {
		run.Logger.Info("the copy may not be exempt from the deletions of global rows yet", "error", err)
	}
}

// discardFormerRequests is a start step. It deletes the assignment requests for tables that the tenancy file has
// since declared global or immutable: no round would settle them, and the seal fails while one exists.
func (run *run) discardFormerRequests(ctx context.Context) error {
	var names []string
	for _, table := range run.source.Catalog.Schema.Tables {
		if table.Kind == tenancy.KindGlobal || table.Kind == tenancy.KindShared {
			names = append(names, table.Name.Quote())
		}
	}
	if len(names) == 0 {
		return nil
	}
	_, err := run.source.Control.Exec(ctx, `DELETE FROM cellshift.assignment_request WHERE tenant = $1 AND relation = ANY ($2)`, run.Lease.Tenant, names)
	return err
}
