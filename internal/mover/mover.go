// Package mover is the data plane. A mover leases jobs from the controllers and runs
// them: replication up to a cutover, cleanup, and planning. It stores nothing itself,
// so any mover can resume any job.
package mover

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/crashlog"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	heartbeatTimeout  = time.Second
	reconnectDelay    = 50 * time.Millisecond
)

// Config configures a Mover.
type Config struct {
	Name      string
	Authority cellshiftv1connect.WorkServiceClient
	// CrashCounts has the fatal errors of this mover's earlier processes.
	CrashCounts crashlog.Counts
	// ChunkBytes is the size of the key ranges in which tables are copied.
	ChunkBytes int64
	// DefersIndexes builds the secondary indexes of an empty target after the copy.
	DefersIndexes bool
	// CopiesFromStandbys reads chunks from a standby in the source's DSN while one is current.
	CopiesFromStandbys bool
	// Spills has the space for tiled loads.
	Spills spill.Stores
}

// Mover runs the jobs that the controllers assign to it.
type Mover struct {
	config      Config
	incarnation string
	cells       *cells.Registry
	isReady     atomic.Bool
	// heartbeatMutex keeps an older report from overwriting a newer one.
	heartbeatMutex sync.Mutex

	mutex sync.Mutex
	jobs  map[jobKey]*job
	// revokedJobs have been cancelled, and may not have ended yet.
	revokedJobs []*job
	globalLinks globalLinks
}

type jobKey struct {
	id         string
	generation int64
}

// New returns a mover that has not contacted the controllers yet.
func New(config Config) *Mover {
	config.Authority = limitedClient{config.Authority}
	return &Mover{config: config, incarnation: rand.Text(), cells: cells.NewRegistry(), jobs: map[jobKey]*job{}, globalLinks: globalLinks{}}
}

// IsReady reports whether the controllers accepted the latest heartbeat.
func (mover *Mover) IsReady() bool { return mover.isReady.Load() }

// Run works until ctx ends, then stops its jobs and returns them to the controllers.
// Jobs continue while the controllers are unreachable: the cells fence a superseded lease.
func (mover *Mover) Run(ctx context.Context) error {
	var running sync.WaitGroup
	running.Go(func() { mover.sendHeartbeats(ctx) })
	for ctx.Err() == nil {
		if err := mover.watchJobs(ctx, &running); ctx.Err() == nil {
			slog.Debug("job stream ended", "error", err)
			_ = pg.Sleep(ctx, reconnectDelay) // The loop's condition handles cancellation.
		}
	}
	running.Wait()
	mover.cells.Close()
	return mover.sendHeartbeat(context.WithoutCancel(ctx), true)
}

func (mover *Mover) watchJobs(ctx context.Context, running *sync.WaitGroup) error {
	stream, err := mover.config.Authority.WatchJobs(ctx, &cellshiftv1.WatchJobsRequest{Mover: mover.config.Name, Incarnation: mover.incarnation})
	if err != nil {
		return err
	}
	for stream.Receive() {
		mover.reconcileJobs(ctx, stream.Msg(), running)
	}
	return errors.Join(stream.Err(), stream.Close())
}

// reconcileJobs starts, updates and stops jobs to match the assigned list.
func (mover *Mover) reconcileJobs(ctx context.Context, assigned *cellshiftv1.WatchJobsResponse, running *sync.WaitGroup) {
	mover.mutex.Lock()
	defer mover.mutex.Unlock()
	assignments := map[jobKey]*assignment{}
	var usedCells []*cellshiftv1.CellAccess
	for _, specification := range assigned.GetJobs() {
		if !specification.GetPaused() && specification.GetPlanning() == nil {
			usedCells = append(usedCells, specification.GetSource(), specification.GetTarget())
		}
		assignments[jobKey{specification.GetId(), specification.GetGeneration()}] = &assignment{Job: specification, tenancyFile: assigned.GetTenancyFile()}
	}
	if replication := assigned.GetGlobalReplication(); len(replication.GetReplicas()) > 0 {
		usedCells = append(append(usedCells, replication.GetHome()), replication.GetReplicas()...)
	}
	mover.cells.Connectivity.WatchCells(ctx, usedCells, assigned.GetProbedCells(), running)
	for key, current := range mover.jobs {
		if assignments[key] == nil {
			current.cancel()
			delete(mover.jobs, key)
			mover.revokedJobs = append(mover.revokedJobs, current)
		}
	}
	mover.revokedJobs = slices.DeleteFunc(mover.revokedJobs, (*job).hasEnded)
	for key, next := range assignments {
		if current := mover.jobs[key]; current != nil {
			current.setAssignment(next)
		} else {
			mover.jobs[key] = mover.startJob(ctx, next, running)
		}
	}
	// An authority without a tenancy file is new, and may be about to be restored.
	if len(assigned.GetTenancyFile()) > 0 {
		mover.globalLinks.reconcile(ctx, assigned.GetGlobalReplication(), running)
	}
	jobsGauge.Set(float64(len(mover.jobs)))
}

// startJob requires mover.mutex. The authority assigns a tenant one job at a time, and that
// job begins only after the tenant's revoked ones have ended, so two never overlap on a mover.
func (mover *Mover) startJob(ctx context.Context, first *assignment, running *sync.WaitGroup) *job {
	ctx, cancel := context.WithCancel(ctx)
	started := newJob(mover, first, cancel)
	predecessors := slices.DeleteFunc(slices.Clone(mover.revokedJobs), func(revoked *job) bool { return revoked.lease.Tenant != started.lease.Tenant })
	running.Go(func() {
		defer close(started.ended)
		started.waitForPredecessors(predecessors)
		if ctx.Err() == nil {
			started.run(ctx)
		}
	})
	return started
}

func (mover *Mover) getJobCount() int {
	mover.mutex.Lock()
	defer mover.mutex.Unlock()
	return len(mover.jobs)
}

func (mover *Mover) sendHeartbeats(ctx context.Context) {
	for ctx.Err() == nil {
		err := mover.sendHeartbeat(ctx, false)
		if wasReady := mover.isReady.Swap(err == nil); wasReady && err != nil && ctx.Err() == nil {
			slog.Warn("heartbeat failed", "error", err)
		}
		_ = pg.Sleep(ctx, heartbeatInterval) // The loop's condition handles cancellation.
	}
}

func (mover *Mover) sendHeartbeat(ctx context.Context, isStopping bool) error {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	mover.heartbeatMutex.Lock()
	defer mover.heartbeatMutex.Unlock()
	request := &cellshiftv1.HeartbeatRequest{Mover: mover.config.Name, Incarnation: mover.incarnation, Stopping: isStopping, Connectivity: mover.cells.Connectivity.GetReport()}
	mover.mutex.Lock()
	for _, job := range mover.jobs {
		request.Progress = append(request.Progress, job.getProgress())
	}
	mover.mutex.Unlock()
	limiters := mover.cells.ListObservedLimiters()
	for _, limiter := range limiters {
		request.ObservedCells = append(request.ObservedCells, string(limiter.GetName()))
	}
	response, err := mover.config.Authority.Heartbeat(ctx, request)
	if err != nil {
		return err
	}
	for _, limiter := range limiters {
		isOtherCell := func(series *cellshiftv1.CellLatency) bool { return series.GetCell() != string(limiter.GetName()) }
		limiter.Latencies.AddSeries(slices.DeleteFunc(slices.Clone(response.GetLatencies()), isOtherCell), time.Now())
	}
	return nil
}

// assignment is the latest description of a job. It is immutable.
type assignment struct {
	*cellshiftv1.Job
	tenancyFile []byte
}

// requiresRestart reports whether work that began under previous must start again.
func (next *assignment) requiresRestart(previous *assignment) bool {
	audit := next.GetReplication().GetCopyAudit()
	return next.GetPaused() != previous.GetPaused() ||
		audit != nil && audit.GetRequest() != previous.GetReplication().GetCopyAudit().GetRequest() ||
		next.GetReplication().GetVerificationRequest() != previous.GetReplication().GetVerificationRequest() ||
		next.GetSource().GetDsn() != previous.GetSource().GetDsn() || next.GetTarget().GetDsn() != previous.GetTarget().GetDsn() ||
		!bytes.Equal(next.tenancyFile, previous.tenancyFile)
}
