// Package scheduler starts queued moves within the fleet's limits, and leases jobs to movers.
//
// The coordinator runs one pass after each change of a tenant. A pass only proposes
// compare-and-swaps, so two coordinators at once can exceed a limit briefly, but no more.
package scheduler

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/fleet"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/backoff"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// passInterval bounds the delay of what no change of a tenant announces, such as an expired lease.
	passInterval  = 100 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// Scheduler is safe for concurrent use.
type Scheduler struct {
	store *authority.Store
	fleet *fleet.Fleet
	// windows caches each parsed Window by its text.
	windows sync.Map
	// admissions holds the IDs of the jobs whose admission is running.
	admissions sync.Map
}

// New returns a Scheduler. Only Run changes leases.
func New(store *authority.Store, cells *fleet.Fleet) *Scheduler {
	return &Scheduler{store: store, fleet: cells}
}

// transition is one proposed change of a tenant's record.
type transition struct {
	key   domain.TenantKey
	apply func(authority.Tenant)
}

// Run schedules until ctx ends. The coordinator runs it.
func (s *Scheduler) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.endLapsedTransactions(ctx) })
	for {
		changed := s.store.Tenants.Changed.GetChannel()
		if s.store.IsAvailable() {
			running := s.fleet.Tenants.ListTenantsWithJob()
			for _, tenant := range running {
				if tenant.GetJob().GetNeedsAdmission() && s.isRetryDue(tenant) {
					s.startAdmission(ctx, tenant, &workers)
				}
			}
			s.applyTransitions(ctx, slices.Concat(s.assignJobs(running), s.endReverseJobs(running), s.postponeReleases(running), s.dequeueMoves(running)))
		}
		if !authority.Wait(ctx, changed, passInterval) {
			return
		}
	}
}

func (s *Scheduler) applyTransitions(ctx context.Context, transitions []transition) {
	if len(transitions) == 0 {
		return
	}
	failpoint.Reach("controller/before-schedule")
	var group errgroup.Group
	group.SetLimit(authority.WriteConcurrency)
	for _, change := range transitions {
		group.Go(func() error {
			_, err := s.store.UpdateTenant(ctx, change.key, func(tenant authority.Tenant) error {
				change.apply(tenant)
				return nil
			})
			return err
		})
	}
	// The next pass counts these transitions.
	if err := cmp.Or(group.Wait(), s.store.Synchronize(ctx)); err != nil && ctx.Err() == nil {
		slog.Warn("cannot schedule", "error", err)
	}
	failpoint.Reach("controller/after-schedule")
}

// isRetryDue delays a job that has failed, by a time that doubles with each failure.
func (s *Scheduler) isRetryDue(tenant authority.Tenant) bool {
	failureCount := tenant.GetJob().GetFailureCount()
	delay := backoff.GetDelay(passInterval, maxRetryDelay, int(failureCount))
	return failureCount == 0 || time.Since(s.store.Tenants.GetEntry(string(tenant.Key)).ObserveTime) >= delay
}

// usage counts the moves that hold a share of the limits.
type usage struct {
	total              int32
	bySource, byTarget map[string]int32
}

func (u *usage) addMove(move *cellshiftv1.Move) {
	u.total++
	u.bySource[move.GetSource()]++
	u.byTarget[move.GetTarget()]++
}

// countUsage leaves out paused moves and those with an unreachable cell, so that they delay no other.
func (s *Scheduler) countUsage(running []authority.Tenant) *usage {
	used := &usage{bySource: map[string]int32{}, byTarget: map[string]int32{}}
	for _, tenant := range running {
		if move := tenant.GetMove(); tenant.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && !move.GetPaused() && s.getUnreachableCell(move) == "" {
			used.addMove(move)
		}
	}
	return used
}

func (s *Scheduler) getUnreachableCell(move *cellshiftv1.Move) string {
	for _, name := range []string{move.GetSource(), move.GetTarget()} {
		if s.fleet.Cells.IsUnreachable(name) {
			return name
		}
	}
	return ""
}

// getQueueReason returns why a queued move cannot start, or "".
func (s *Scheduler) getQueueReason(tenant authority.Tenant, used *usage, settings *cellshiftv1.Settings) string {
	switch move := tenant.GetMove(); {
	case move.GetPaused():
		return "`cellshift move resume`"
	case tenant.IsAuditingCopy():
		return describeCopyAudit(tenant)
	case tenant.GetJob() != nil:
		return "the end of the replication to cell " + tenant.GetJob().GetTarget()
	case used.total >= settings.GetMaxMoves():
		return "the fleet's limit of concurrent moves"
	case used.bySource[move.GetSource()] >= settings.GetMaxMovesPerSource():
		return "the limit of concurrent moves from cell " + move.GetSource()
	case used.byTarget[move.GetTarget()] >= settings.GetMaxMovesPerTarget():
		return "the limit of concurrent moves to cell " + move.GetTarget()
	case s.getUnreachableCell(move) != "":
		return "cell " + s.getUnreachableCell(move) + " to be reachable"
	default:
		return ""
	}
}

// dequeueMoves starts moves in order of priority and then of age. One that cannot start is skipped.
func (s *Scheduler) dequeueMoves(running []authority.Tenant) []transition {
	used, settings := s.countUsage(running), s.store.GetSettings()
	queued := slices.DeleteFunc(s.fleet.Tenants.ListQueuedTenants(), func(tenant authority.Tenant) bool { return s.getQueueReason(tenant, used, settings) != "" })
	slices.SortFunc(queued, func(a, b authority.Tenant) int {
		return cmp.Or(
			cmp.Compare(b.GetMove().GetOptions().GetPriority(), a.GetMove().GetOptions().GetPriority()),
			a.GetMove().GetCreateTime().AsTime().Compare(b.GetMove().GetCreateTime().AsTime()))
	})
	var transitions []transition
	for _, tenant := range queued {
		if s.getQueueReason(tenant, used, settings) == "" {
			used.addMove(tenant.GetMove())
			transitions = append(transitions, transition{tenant.Key, authority.Tenant.DequeueMove})
		}
	}
	return transitions
}

// endReverseJobs applies the time limit, and the limit of their number, to those whose copy audit has ended.
func (s *Scheduler) endReverseJobs(running []authority.Tenant) []transition {
	var transitions []transition
	end := func(tenant authority.Tenant, cause string) {
		transitions = append(transitions, transition{tenant.Key, func(current authority.Tenant) {
			if !current.IsAuditingCopy() {
				current.EndReverseJob(tenant.GetJob().GetId(), cause)
			}
		}})
	}
	var remaining []authority.Tenant
	for _, tenant := range running {
		switch {
		case tenant.GetJob().GetKind() != authorityv1.JobKind_JOB_KIND_REVERSE:
		case tenant.NeedsCopyAudit():
			transitions = append(transitions, transition{tenant.Key, authority.Tenant.AddMissingCopyAudit})
		case tenant.IsReverseJobDue(time.Now()):
			end(tenant, "")
		case tenant.GetJobCopyAudit() == nil:
			remaining = append(remaining, tenant)
		}
	}
	// A revert without a reverse job compares the whole copy, which costs least for a small tenant.
	slices.SortFunc(remaining, func(a, b authority.Tenant) int {
		return cmp.Or(cmp.Compare(getRowCount(a), getRowCount(b)), cmp.Compare(a.Key, b.Key))
	})
	for _, tenant := range remaining[:max(0, len(remaining)-int(s.store.GetSettings().GetMaxReverseJobs()))] {
		end(tenant, "ended by the limit of reverse jobs")
	}
	return transitions
}

// postponeReleases keeps an unreachable previous owner from delaying a move between two other cells.
func (s *Scheduler) postponeReleases(running []authority.Tenant) (transitions []transition) {
	for _, tenant := range running {
		if job := tenant.GetJob(); tenant.IsQueuedBehindRelease() && s.fleet.Cells.IsUnreachable(job.GetTarget()) {
			transitions = append(transitions, transition{tenant.Key, func(current authority.Tenant) { current.PostponeRelease(job.GetId()) }})
		}
	}
	return transitions
}

func getRowCount(tenant authority.Tenant) int64 {
	progress := tenant.GetMove().GetProgress()
	return max(progress.GetRowsCopied(), progress.GetRowsEstimated())
}
