package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A slot outlives its last job by this long, because the next move can reuse it.
	idleSlotTimeout = 3 * time.Second
	// The slot is dropped when it would reach budgetFraction of the budget within growthPeriod, so that the log stays within the budget if a check is late.
	budgetFraction = 0.9
	growthPeriod   = 2 * time.Second
)

// slotGuard drops a cell's replication slot when no job needs it or it exceeds the WAL budget.
// That is always safe: a mover notices the gap, compares the copy and repairs it.
type slotGuard struct {
	fleet      *Fleet
	neededTime time.Time
	growth     retentionGrowth
}

type retentionSample struct {
	readTime      time.Time
	retainedBytes int64
}

// retentionGrowth has the samples of the last growthPeriod, and the one before them.
type retentionGrowth struct{ samples []retentionSample }

// predictRetention records latest, and returns what the slot retains if it grows again as it has within the last growthPeriod.
func (growth *retentionGrowth) predictRetention(latest retentionSample) int64 {
	growth.samples = append(growth.samples, latest)
	for len(growth.samples) > 1 && latest.readTime.Sub(growth.samples[1].readTime) >= growthPeriod {
		growth.samples = growth.samples[1:]
	}
	leastBytes := latest.retainedBytes
	for _, sample := range growth.samples {
		leastBytes = min(leastBytes, sample.retainedBytes)
	}
	return 2*latest.retainedBytes - leastBytes
}

// readSlotBytes returns the size of the slot's WAL and spill files, or nil if there is no slot. The decoder buffers
// every open transaction of the database, a neighbour's too, and spills it to disk above logical_decoding_work_mem.
func readSlotBytes(ctx context.Context, s session, slotName string) (*int64, error) {
	var walBytes *int64
	var totalSpillBytes int64
	var canListFiles bool
	if err := s.QueryRow(ctx, `SELECT max(coalesce(pg_current_wal_lsn() - restart_lsn, 0))::bigint,
			coalesce(max((pg_stat_get_replication_slot(slot_name)).spill_bytes), 0), has_function_privilege('pg_ls_replslotdir(text)', 'EXECUTE')
		FROM pg_replication_slots WHERE slot_name = $1`, slotName).Scan(&walBytes, &totalSpillBytes, &canListFiles); err != nil || walBytes == nil {
		return nil, err
	}
	// The counter never falls, but only transactions in the retained WAL have files, of about their size there.
	spillBytes := min(totalSpillBytes, *walBytes)
	if totalSpillBytes > 0 && canListFiles {
		err := s.QueryRow(ctx, `SELECT coalesce(sum(size), 0)::bigint FROM pg_replication_slots, pg_ls_replslotdir(slot_name) WHERE slot_name = $1`, slotName).Scan(&spillBytes)
		if err != nil {
			return nil, err
		}
	}
	return new(*walBytes + spillBytes), nil
}

// enforceBudget returns the number of bytes that the slot retains.
func (g *slotGuard) enforceBudget(ctx context.Context, s session) (int64, error) {
	var databaseOID uint32
	if err := s.QueryRow(ctx, `SELECT oid FROM pg_database WHERE datname = current_database()`).Scan(&databaseOID); err != nil {
		return 0, fmt.Errorf("read the database's OID: %w", err)
	}
	slotName := changelog.GetSlotName(databaseOID)
	retainedBytes, err := readSlotBytes(ctx, s, slotName)
	if err != nil {
		return 0, fmt.Errorf("read the replication slot: %w", err)
	}
	budget, isNeeded := g.fleet.Inspector.getWALBudget(s.name)
	// Without a quorum the mirror may lack a job, so only the budget applies.
	if isNeeded || retainedBytes == nil || !g.fleet.store.IsAvailable() {
		g.neededTime = time.Now()
	}
	switch {
	case retainedBytes == nil:
		g.growth.samples = []retentionSample{{readTime: time.Now()}}
		return 0, nil
	case float64(g.growth.predictRetention(retentionSample{time.Now(), *retainedBytes})) > budgetFraction*float64(budget):
		slog.Warn("dropping a replication slot at its WAL budget", "cell", s.name, "retained_bytes", *retainedBytes, "budget_bytes", budget)
	case time.Since(g.neededTime) < idleSlotTimeout:
		return *retainedBytes, nil
	}
	err = pg.DropSlots(ctx, s.Conn, `SELECT pg_terminate_backend(active_pid, 500), @drop_slot@(slot_name) FROM pg_replication_slots WHERE slot_name = `+pg.QuoteLiteral(slotName))
	if err != nil && !pg.HasCode(err, pgerrcode.ObjectInUse, pgerrcode.UndefinedObject) {
		return *retainedBytes, fmt.Errorf("drop the replication slot: %w", err)
	}
	return *retainedBytes, nil
}

// getWALBudget returns the smallest budget of the jobs that need the cell's slot, or the fleet's if there is none.
func (i *Inspector) getWALBudget(name string) (budget int64, isNeeded bool) {
	budget = i.store.GetSettings().GetWalBudgetBytes()
	for _, tenant := range i.tenants.ListTenantsWithJob() {
		job := tenant.GetJob()
		if i.awaitsReverseJob(job, name) || (authority.IsReplication(job) && job.GetSource() == name) {
			if jobBudget := i.store.GetLimits(tenant.GetMove()).GetWalBudgetBytes(); !isNeeded || jobBudget < budget {
				budget = jobBudget
			}
			isNeeded = true
		}
	}
	return budget, isNeeded
}
