package scheduler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

const (
	// LeaseTimeout is how long a mover's record may stay unchanged, by Store.GetAge, before its jobs are reassigned.
	LeaseTimeout = 2 * time.Second
	// A forward job counts as this many reverse jobs or cleanups.
	forwardJobWeight = 8
)

// moverState is a live mover.
type moverState struct {
	id             *authorityv1.MoverId
	isDraining     bool
	load           int
	createRevision int64
	connectivity   *cellshiftv1.CellConnectivity
}

// moverSet holds the live movers by name.
type moverSet map[string]*moverState

// listLiveMovers keeps the newest run of each name, so that a restart does not wait for the old run's lease.
func (s *Scheduler) listLiveMovers(running []authority.Tenant) moverSet {
	movers := moverSet{}
	for _, entry := range s.store.Movers.List() {
		name := entry.Value.GetId().GetName()
		if other := movers[name]; s.store.GetAge(entry.ObserveTime) < LeaseTimeout && (other == nil || other.createRevision < entry.CreateRevision) {
			movers[name] = &moverState{id: entry.Value.GetId(), isDraining: s.store.MoverDrains.Get(name).GetDraining(), createRevision: entry.CreateRevision, connectivity: entry.Value.GetConnectivity()}
		}
	}
	for _, tenant := range running {
		if mover := movers.findMover(tenant.GetJob().GetMover()); mover != nil {
			mover.load += getWeight(tenant.GetJob())
		}
	}
	return movers
}

func getWeight(job *authorityv1.Job) int {
	if job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD {
		return forwardJobWeight
	}
	return 1
}

func (movers moverSet) findMover(id *authorityv1.MoverId) *moverState {
	if mover := movers[id.GetName()]; mover != nil && mover.id.GetIncarnation() == id.GetIncarnation() {
		return mover
	}
	return nil
}

// SelectGlobalMover returns the mover that replicates the global tables, or nil. It is the oldest
// live one, so a new mover causes no handover, unless another reaches more cells. A draining mover has the job only if all are draining.
func (s *Scheduler) SelectGlobalMover() *authorityv1.MoverId {
	var best *moverState
	movers := s.listLiveMovers(nil)
	for _, mover := range movers {
		if best == nil || best.isDraining && !mover.isDraining || best.isDraining == mover.isDraining && mover.createRevision < best.createRevision {
			best = mover
		}
	}
	if best == nil {
		return nil
	}
	if len(best.connectivity.GetUnreachableCells()) > 0 {
		best = movers.selectConnected(best, s.listGlobalCells())
	}
	return best.id
}

// selectLeastLoaded returns nil if every mover is draining.
func (movers moverSet) selectLeastLoaded() *moverState {
	var best *moverState
	for _, name := range slices.Sorted(maps.Keys(movers)) {
		if mover := movers[name]; !mover.isDraining && (best == nil || mover.load < best.load) {
			best = mover
		}
	}
	return best
}

// assignJobs gives each job a live mover. The replication jobs of one source share one, because they share a slot.
func (s *Scheduler) assignJobs(running []authority.Tenant) []transition {
	movers := s.listLiveMovers(running)
	bySource := map[string][]authority.Tenant{}
	for _, tenant := range limitPurges(running, s.store.GetSettings().GetMaxMovesPerSource()) {
		if job := tenant.GetJob(); !job.GetNeedsAdmission() {
			bySource[job.GetSource()] = append(bySource[job.GetSource()], tenant)
		}
	}
	var transitions []transition
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		replications := slices.DeleteFunc(slices.Clone(bySource[source]), func(tenant authority.Tenant) bool { return !authority.IsReplication(tenant.GetJob()) })
		selected := movers.selectForSource(replications, s.listReachableCells(replications...))
		for _, tenant := range bySource[source] {
			job := tenant.GetJob()
			current := movers.findMover(job.GetMover())
			holder := cmp.Or(selected, current)
			if !authority.IsReplication(job) {
				if current != nil && !current.isDraining {
					holder = current
				}
				holder = movers.selectConnected(holder, s.listReachableCells(tenant))
			}
			var next *authorityv1.MoverId
			switch {
			case tenant.GetCutover() != nil, current != nil && current == holder:
				continue
			case job.GetMover() == nil && (holder == nil || !s.isRetryDue(tenant)):
				continue
			case holder != nil:
				next = holder.id
				holder.load += getWeight(job)
			}
			progress := s.store.GetReportedProgress(job)
			transitions = append(transitions, transition{tenant.Key, func(tenant authority.Tenant) { tenant.AssignJob(job, next, progress) }})
		}
	}
	return transitions
}

// limitPurges returns running without the unassigned purges that would exceed maxCount on their cell.
func limitPurges(running []authority.Tenant, maxCount int32) []authority.Tenant {
	isPurge := func(tenant authority.Tenant) bool {
		return tenant.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_PURGE && !tenant.GetMove().GetPaused()
	}
	counts := map[string]int32{}
	for _, tenant := range running {
		if isPurge(tenant) && tenant.GetJob().GetMover() != nil {
			counts[tenant.GetJob().GetTarget()]++
		}
	}
	return slices.DeleteFunc(slices.Clone(running), func(tenant authority.Tenant) bool {
		// A job that has failed waits for its retry, and must not take another's turn meanwhile.
		if job := tenant.GetJob(); !isPurge(tenant) || job.GetMover() != nil || job.GetFailureCount() > 0 {
			return false
		}
		counts[tenant.GetJob().GetTarget()]++
		return counts[tenant.GetJob().GetTarget()] > maxCount
	})
}

// selectForSource prefers the mover that reads the source's slot. During a cutover it stays with one that is draining, or cannot reach cells.
func (movers moverSet) selectForSource(replications []authority.Tenant, cells []string) *moverState {
	var selected *moverState
	for _, tenant := range replications {
		mover := movers.findMover(tenant.GetJob().GetMover())
		if mover == nil {
			continue
		}
		if tenant.GetCutover() != nil {
			return mover
		}
		if !mover.isDraining && (selected == nil || mover.id.GetName() < selected.id.GetName()) {
			selected = mover
		}
	}
	return movers.selectConnected(cmp.Or(selected, movers.selectLeastLoaded()), cells)
}

// ListMovers returns the live movers, and the dead ones that are draining or still hold a job.
func (s *Scheduler) ListMovers() []*cellshiftv1.Mover {
	byName := map[string]*cellshiftv1.Mover{}
	get := func(name string) *cellshiftv1.Mover {
		if byName[name] == nil {
			byName[name] = &cellshiftv1.Mover{Name: name}
		}
		return byName[name]
	}
	for name := range s.listLiveMovers(nil) {
		get(name).Alive = true
	}
	for name := range s.store.MoverDrains.List() {
		get(name).Draining = true
	}
	for _, tenant := range s.fleet.Tenants.ListTenantsWithJob() {
		if mover := tenant.GetJob().GetMover(); mover != nil {
			get(mover.GetName()).JobCount++
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *cellshiftv1.Mover) int { return cmp.Compare(a.GetName(), b.GetName()) })
}

const (
	// A heartbeat without new figures is stored only this often.
	renewalInterval = 400 * time.Millisecond
	// Per-table figures are large, so a heartbeat stores those of one copying job, if they are older than this.
	// It always stores those of a verified job, which may be the last.
	tableProgressInterval = time.Second
)

// RecordHeartbeat renews a mover's lease and stores its progress, where every controller can read it.
func (s *Scheduler) RecordHeartbeat(ctx context.Context, request *cellshiftv1.HeartbeatRequest) error {
	record := &authorityv1.Mover{Id: &authorityv1.MoverId{Name: request.GetMover(), Incarnation: request.GetIncarnation()}, ObservedCells: request.GetObservedCells(), Connectivity: request.GetConnectivity()}
	key := authority.GetMoverKey(record.GetId())
	if request.GetStopping() {
		return s.store.Movers.Delete(ctx, key)
	}
	var oldestJobID string
	var oldestTables *authorityv1.TableProgressList
	tablesByJobID := map[string]*authorityv1.TableProgressList{}
	oldestTime := time.Now().Add(-tableProgressInterval)
	for _, progress := range request.GetProgress() {
		tables, stored := &authorityv1.TableProgressList{Tables: progress.GetTables()}, s.store.TableProgress.GetEntry(progress.GetJobId())
		isVerified := progress.GetChunksVerified() == progress.GetChunksTotal()
		switch {
		case len(tables.GetTables()) == 0, !isVerified && !stored.ObserveTime.Before(oldestTime), proto.Equal(tables, stored.Value):
		case isVerified:
			tablesByJobID[progress.GetJobId()] = tables
		default:
			oldestJobID, oldestTables, oldestTime = progress.GetJobId(), tables, stored.ObserveTime
		}
		progress.Tables = nil
		record.Progress = append(record.Progress, progress)
	}
	if stored := s.store.Movers.GetEntry(key); time.Since(stored.ObserveTime) > renewalInterval || !proto.Equal(stored.Value, record) {
		if err := s.store.Movers.Put(ctx, key, record); err != nil {
			return err
		}
	}
	if oldestTables != nil {
		tablesByJobID[oldestJobID] = oldestTables
	}
	for jobID, tables := range tablesByJobID {
		if err := s.store.TableProgress.Put(ctx, jobID, tables); err != nil {
			return err
		}
	}
	return nil
}
