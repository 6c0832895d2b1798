package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
)

// Access is the way in which clients reach a tenant's cell.
type Access int

const (
	// AccessRouter spreads the connections over Clients.DSNs, which are routers. A single
	// tenant is named in the startup options, and several with SET.
	AccessRouter Access = iota
	// AccessDirect connects to the cells, Clients.DSNs in the order of their indexes. Each
	// client caches its own routes, calls cellshift.check_owner with each statement, and
	// tries the next cell only after a refusal.
	AccessDirect
	// AccessUnguarded always uses the element of Clients.DSNs for the cell on which the
	// tenant was seeded. It works without Cellshift.
	AccessUnguarded
	// AccessProxy spreads the connections over Clients.DSNs and names no tenant, for proxies such as PgBouncer.
	AccessProxy
)

// Clients describes a group of clients that share a schedule and statistics.
type Clients struct {
	Tenants []history.TenantID // Chosen with Zipf's law; the first is the busiest.
	Access  Access
	DSNs    []domain.DSN
	// The rates count rows. Readers and writers have separate connections, so that a
	// blocked write delays no read.
	WritesPerSecond, ReadsPerSecond float64
	// The default is one connection for each 100 writes or 500 reads a second, and at least 4.
	WriterCount, ReaderCount int
	// LongWriterCount more connections each run write transactions of 0.5 to 3 s without a gap.
	LongWriterCount int
}

// Traffic runs clients on a freshly seeded dataset and records one history of them all.
// The clients are open-loop: a delayed request does not postpone the following ones. A
// client retries a failed request with a new token until it succeeds.
type Traffic struct {
	// Log has the running statistics. Report each committed cutover with Log.RecordMove.
	Log *history.Log

	dataset       *Dataset
	insertedCount atomic.Int32

	mutex  sync.Mutex
	groups []*Group
}

// Group is a running group of clients.
type Group struct {
	Index history.GroupIndex

	traffic *Traffic
	clients Clients
	// lastWritten has an element for each of clients.Tenants. Reading the row that
	// another client just wrote is the most likely way to observe a stale cell.
	lastWritten   []atomic.Pointer[rowReference]
	writes, reads *schedule
	stopped       <-chan struct{}
	cancel        context.CancelFunc
	running       sync.WaitGroup
	// Each request holds pauseMutex for reading.
	pauseMutex sync.RWMutex
	resume     func() // Ends the last pause.
}

// NewTraffic returns traffic without clients. The history is stored below directory,
// in about 69 bytes per operation.
func NewTraffic(dataset *Dataset, directory string) (*Traffic, error) {
	log, err := history.NewLog(directory)
	if err != nil {
		return nil, err
	}
	return &Traffic{Log: log, dataset: dataset}, nil
}

// Start connects a group of clients and runs them until they are stopped or ctx ends.
func (traffic *Traffic) Start(ctx context.Context, clients Clients) (*Group, error) {
	if isIdle := clients.WritesPerSecond+clients.ReadsPerSecond == 0 && clients.LongWriterCount == 0; !isIdle && (len(clients.Tenants) == 0 || len(clients.DSNs) == 0) {
		return nil, errors.New("Clients.Tenants and Clients.DSNs must not be empty for clients with a load")
	}
	group := &Group{traffic: traffic, clients: clients, lastWritten: make([]atomic.Pointer[rowReference], len(clients.Tenants))}
	writes, reads := &schedule{rate: clients.WritesPerSecond}, &schedule{rate: clients.ReadsPerSecond}
	group.writes, group.reads = writes, reads
	var members []*client
	for index := range getClientCount(clients.WriterCount, writes.rate, 100) {
		members = append(members, newClient(group, index, writes, (*generator).generateWrite))
	}
	for index := range getClientCount(clients.ReaderCount, reads.rate, 500) {
		members = append(members, newClient(group, index, reads, (*generator).generateRead))
	}
	for index := range clients.LongWriterCount {
		members = append(members, newClient(group, index, nil, (*generator).generateLongWrite))
	}
	if err := connectClients(ctx, members); err != nil {
		return nil, err
	}

	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	group.Index = history.GroupIndex(len(traffic.groups))
	traffic.groups = append(traffic.groups, group)
	ctx, group.cancel = context.WithCancel(ctx)
	group.stopped = ctx.Done()
	writes.origin, reads.origin = traffic.Log.GetTime(), traffic.Log.GetTime()
	for _, member := range members {
		group.running.Go(func() { member.runRequests(ctx) })
	}
	return group, nil
}

func getClientCount(configured int, rate, ratePerClient float64) int {
	switch {
	case rate <= 0:
		return 0
	case configured > 0:
		return configured
	default:
		return max(4, int(rate/ratePerClient))
	}
}

// connectClients precedes the recorded traffic, so it repeats a login that times out on a busy machine. A refusal fails it.
func connectClients(ctx context.Context, clients []*client) error {
	const setupTimeout = 30 * time.Second
	var connecting errgroup.Group
	connecting.SetLimit(16)
	for _, client := range clients {
		connecting.Go(func() error {
			for start := time.Now(); ; {
				_, err := client.session.prepareConnection(ctx, client.group.clients.Tenants[0])
				if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || time.Since(start) > setupTimeout {
					return err
				}
			}
		})
	}
	if err := connecting.Wait(); err != nil {
		for _, client := range clients {
			client.session.close()
		}
		return fmt.Errorf("connect clients: %w", err)
	}
	return nil
}

// Stop stops all groups and closes the log. It is idempotent.
func (traffic *Traffic) Stop() error {
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	for _, group := range traffic.groups {
		group.cancel()
	}
	for _, group := range traffic.groups {
		group.Stop()
	}
	return traffic.Log.Close()
}

// Stop lets the group's requests in flight finish, and closes its connections.
func (group *Group) Stop() {
	group.cancel()
	if group.resume != nil {
		group.resume()
	}
	group.running.Wait()
}

// Pause returns when no request is in flight. None starts until resume or Stop is called.
func (group *Group) Pause() (resume func()) {
	group.pauseMutex.Lock()
	group.resume = sync.OnceFunc(group.pauseMutex.Unlock)
	return group.resume
}

// GetSummary returns the group's counts and latencies so far.
func (group *Group) GetSummary() history.Summary { return group.traffic.Log.GetSummary(group.Index) }

// GetScheduleDelays returns for how long the oldest write and the oldest read that no client has begun have been due.
// Both are 0 for a group that is on schedule or stopped.
func (group *Group) GetScheduleDelays() (writes, reads time.Duration) {
	select {
	case <-group.stopped:
		return 0, 0
	default:
		now := group.traffic.Log.GetTime()
		return group.writes.getDelay(now), group.reads.getDelay(now)
	}
}

// schedule assigns evenly spaced start times to the requests of several clients.
type schedule struct {
	origin   time.Duration
	rate     float64
	rowCount atomic.Int64
}

func (schedule *schedule) getDelay(now time.Duration) time.Duration {
	if schedule.rate <= 0 {
		return 0
	}
	return max(0, now-schedule.reserveTime(0))
}

func (schedule *schedule) reserveTime(rowCount int) time.Duration {
	position := schedule.rowCount.Add(int64(rowCount)) - int64(rowCount)
	return schedule.origin + time.Duration(float64(position)/schedule.rate*float64(time.Second))
}
