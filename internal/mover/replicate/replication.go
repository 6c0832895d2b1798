// Package replicate copies a tenant to its target, keeps the copy current in rounds, verifies it and cuts over.
//
// A Replication lasts as long as its job's lease. Each try is a run, which is bound to its connections
// and starts from what the cells have recorded. One goroutine of a run, the round loop, owns all state
// that decides what happens next, and chooseStep is the only function that reads it for that purpose.
package replicate

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/mover/copier"
	"github.com/cellshift/cellshift/internal/mover/delay"
	"github.com/cellshift/cellshift/internal/mover/progress"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// Job is what a replication needs from its lease and its mover.
type Job struct {
	Lease     fence.Lease
	JobLease  *cellshiftv1.JobLease
	Authority cellshiftv1connect.WorkServiceClient
	Logger    *slog.Logger
	Status    *progress.Status
	Delays    *delay.Limiter
	// ChunkBytes, Spills, DefersIndexes and CopiesFromStandbys are as in the mover's configuration.
	ChunkBytes                        int64
	Spills                            spill.Stores
	DefersIndexes, CopiesFromStandbys bool

	// GetSpecification returns the latest description of the job, and Updated is signalled when that changes.
	GetSpecification func() *cellshiftv1.Replication
	Updated          <-chan struct{}
	GetProgress      func() *cellshiftv1.Progress
	SendHeartbeat    func(context.Context) error
	// GetJobCount returns the number of the mover's jobs.
	GetJobCount func() int
}

// Replication is the state of a replication job that outlives its runs. Only one run exists at
// a time, and only its round loop changes these fields.
type Replication struct {
	Job

	// phase is the last one that the authority has confirmed. If isPhaseUnknown, a later call has failed, and may have taken effect.
	phase          cellshiftv1.Phase
	isPhaseUnknown bool
	estimatedRows  map[string]int64
	schedule       cutoverSchedule
	// isReferenceSampleOmitted is true if the check of the chunks stands for that of preflight.
	isReferenceSampleOmitted bool
	// cacheWarmingEnd is when the routers stop, or have stopped, repeating reads on the target.
	cacheWarmingEnd time.Time
	// copyPacing is changed by the copy's streams.
	copyPacing copier.Pacing
	// evictedSignatures has the signature of each table at the last evictLostRows.
	evictedSignatures map[string]chunk.Signature
}

// New returns a replication that resumes in the phase of the job's specification.
func New(job Job) *Replication {
	return &Replication{Job: job, phase: job.GetSpecification().GetPhase(), estimatedRows: map[string]int64{}}
}

// BeginPreflight records the first phase of a new move, before its slot is created. It does nothing in a later phase.
func (replication *Replication) BeginPreflight(ctx context.Context) error {
	if replication.phase > cellshiftv1.Phase_PHASE_PREFLIGHT {
		return nil
	}
	if err := replication.setPhase(ctx, cellshiftv1.Phase_PHASE_PREFLIGHT); err != nil {
		return err
	}
	replication.Status.SetWaitingFor("the replication slot, whose creation waits for the source's open write transactions")
	return nil
}

func (replication *Replication) setPhase(ctx context.Context, phase cellshiftv1.Phase) error {
	if phase == replication.phase && !replication.isPhaseUnknown {
		return nil
	}
	name := strings.ToLower(strings.TrimPrefix(phase.String(), "PHASE_"))
	// The counts go first, so that no status shows a phase that is ahead of them.
	if err := replication.SendHeartbeat(ctx); err != nil {
		replication.Logger.Debug("progress was not reported", "error", err)
	}
	failpoint.Reach(failpoint.Name("phase/before-" + name))
	if _, err := replication.Authority.SetPhase(ctx, &cellshiftv1.SetPhaseRequest{Lease: replication.JobLease, Phase: phase}); err != nil {
		replication.isPhaseUnknown = true
		return fmt.Errorf("record phase %s: %w", name, err)
	}
	replication.phase, replication.isPhaseUnknown = phase, false
	replication.Logger.Info("phase changed", "phase", name)
	failpoint.Reach(failpoint.Name("phase/after-" + name))
	return nil
}
