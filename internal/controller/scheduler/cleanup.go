package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/latency"
)

const (
	cleanupInterval = time.Second
	trimInterval    = time.Hour
	// The number of audit events and of earlier moves that are kept.
	historyLength = 100_000
	// The number of finished jobs whose per-table progress is kept in memory, and after those for reports.
	tableProgressCount, earlierTableProgressCount = 128, 4096
	// A plan's controller deletes it, unless that controller has died.
	finishedPlanTimeout, planTimeout = time.Minute, 24 * time.Hour
)

// RemoveExpiredRecords bounds the size of the authority and starts automatic purges, until ctx ends. The coordinator runs it.
// It only logs errors, because the next pass repeats each deletion.
func (s *Scheduler) RemoveExpiredRecords(ctx context.Context) {
	var trimTime time.Time
	for authority.Sleep(ctx, cleanupInterval) {
		for key, entry := range s.store.Movers.List() {
			if s.store.GetAge(entry.ObserveTime) > 2*LeaseTimeout {
				logCleanupError(ctx, s.store.Movers.Delete(ctx, key, s.store.Movers.NewGuard(key, entry.Revision)))
			}
		}
		for key, entry := range s.store.Latencies.List() {
			if s.store.GetAge(entry.ObserveTime) > latency.ReportTimeout {
				logCleanupError(ctx, s.store.Latencies.Delete(ctx, key, s.store.Latencies.NewGuard(key, entry.Revision)))
			}
		}
		for key, entry := range s.store.Plans.List() {
			if age := time.Since(entry.ObserveTime); age > planTimeout || (entry.Value.GetFinished() && age > finishedPlanTimeout) {
				logCleanupError(ctx, s.store.Plans.Delete(ctx, key))
			}
		}
		tables := s.store.TableProgress.List()
		for _, tenant := range s.fleet.Tenants.ListTenantsWithJob() {
			delete(tables, tenant.GetJob().GetId())
		}
		oldestFirst := slices.SortedFunc(maps.Keys(tables), func(a, b string) int { return cmp.Compare(tables[a].Revision, tables[b].Revision) })
		for _, key := range oldestFirst[:max(0, len(tables)-tableProgressCount)] {
			logCleanupError(ctx, s.archiveTableProgress(ctx, key, tables[key].Value))
		}
		s.startAutomaticPurges(ctx)
		if time.Since(trimTime) > trimInterval {
			trimTime = time.Now()
			logCleanupError(ctx, s.store.AuditEvents.Trim(ctx, historyLength))
			logCleanupError(ctx, s.store.EarlierMoves.Trim(ctx, historyLength))
			logCleanupError(ctx, s.store.EarlierTableProgress.Trim(ctx, earlierTableProgressCount))
		}
	}
}

func (s *Scheduler) archiveTableProgress(ctx context.Context, jobID string, progress *authorityv1.TableProgressList) error {
	tables := slices.DeleteFunc(slices.Clone(progress.GetTables()), func(table *cellshiftv1.TableProgress) bool { return table.GetRowsCopied() == 0 })
	if err := s.store.EarlierTableProgress.Put(ctx, authority.NewTimeKey(time.Now(), jobID), &authorityv1.TableProgressList{Tables: tables}); err != nil {
		return err
	}
	return s.store.TableProgress.Delete(ctx, jobID)
}

// startAutomaticPurges applies the setting auto-purge. The setting is off by default because it deletes data. Turn it on
// unless old copies serve as backups: each one makes its neighbours' writes cost more. See journal/automatic-purge.md.
func (s *Scheduler) startAutomaticPurges(ctx context.Context) {
	if !s.store.GetSettings().GetAutoPurge() {
		return
	}
	for _, tenant := range s.fleet.Tenants.ListTenantsWithOldCopy() {
		if !tenant.IsPurgeDue(time.Now()) {
			continue
		}
		_, err := s.store.UpdateTenant(ctx, tenant.Key, func(current authority.Tenant) error {
			if !current.IsPurgeDue(time.Now()) {
				return nil
			}
			return current.PurgeCopies()
		})
		if err != nil {
			logCleanupError(ctx, fmt.Errorf("start the purge of tenant %q: %w", tenant.Key, err))
		}
	}
}

// logCleanupError omits a failed guard, which means that the record is in use again.
func logCleanupError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, authority.ErrSuperseded) {
		slog.Warn("the authority's cleanup failed", "error", err)
	}
}
