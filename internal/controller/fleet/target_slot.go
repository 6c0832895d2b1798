package fleet

import (
	"context"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	targetSlotStep     = "target slot"
	targetSlotInterval = time.Second
	// Each advance reads the log from the slot's restart position, which the server can move every 15 s.
	slotAdvanceInterval = 15 * time.Second
	// An advance reads all of the import's WAL in one burst, which stalls the cell's clients once that WAL has left the kernel's
	// cache. So a large copy has a slot only for its last finalCopyBytes or finalCopyFraction. See journal/steady-throttle.md.
	finalCopyBytes    = 512 << 20
	finalCopyFraction = 0.02
)

// runTargetSlotLoop keeps a replication slot on a cell during a move to it, for the reverse job. Creating
// a slot waits for every write transaction of the server, so it must not be left to the cutover.
func (m *monitor) runTargetSlotLoop(ctx context.Context) {
	for authority.Sleep(ctx, checkInterval) {
		if m.fleet.Inspector.needsIdleSlot(m.name) {
			m.reportStep(ctx, targetSlotStep, m.maintainIdleSlot(ctx))
			authority.Sleep(ctx, targetSlotInterval)
		} else {
			m.reportStep(ctx, targetSlotStep, nil)
		}
	}
}

// maintainIdleSlot returns when the slot is not needed or has a reader.
func (m *monitor) maintainIdleSlot(ctx context.Context) error {
	s, err := m.fleet.Cells.openCellSession(ctx, m.name, m.dsn)
	if err != nil {
		return err
	}
	defer pg.Close(s.Conn)
	// A session on a primary that hangs is replaced at this timeout.
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	for advanceTime := time.Now(); m.fleet.Inspector.needsIdleSlot(m.name); authority.Sleep(ctx, targetSlotInterval) {
		incarnation, err := changelog.EnsureSlot(ctx, s.Conn)
		if err == nil && time.Since(advanceTime) >= slotAdvanceInterval {
			err = changelog.AdvanceIdleSlot(ctx, s.Conn, incarnation)
			advanceTime = time.Now()
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitsReverseJob reports whether job is a move to the cell, whose cutover may come soon.
func (i *Inspector) awaitsReverseJob(job *authorityv1.Job, name string) bool {
	return job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && job.GetTarget() == name && !isFarFromCutover(job.GetPhase(), i.store.GetReportedProgress(job))
}

func isFarFromCutover(phase cellshiftv1.Phase, progress *cellshiftv1.Progress) bool {
	totalBytes := float64(progress.GetBytesEstimated())
	return phase == cellshiftv1.Phase_PHASE_COPYING && totalBytes-float64(progress.GetBytesCopied()) > max(finalCopyBytes, finalCopyFraction*totalBytes)
}

// needsIdleSlot reports whether the cell is the target of an admitted move, and the source of no replication.
func (i *Inspector) needsIdleSlot(name string) bool {
	isTarget := false
	for _, tenant := range i.tenants.ListTenantsWithJob() {
		job := tenant.GetJob()
		if authority.IsReplication(job) && job.GetSource() == name {
			return false
		}
		isTarget = isTarget || i.awaitsReverseJob(job, name) && !job.GetNeedsAdmission()
	}
	return isTarget && i.store.IsAvailable()
}
