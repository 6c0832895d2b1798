package cells

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A job's check of its cell is a contact, so a working cell gets no probe: maxSilence exceeds the interval of WatchCatalog.
	maxSilence = 1600 * time.Millisecond
	// unreachableAfter leaves a probe time to answer.
	unreachableAfter = maxSilence + 2*silenceCheckInterval
	// silenceCheckInterval costs no statement.
	silenceCheckInterval = 200 * time.Millisecond
)

// Connectivity finds out which cells this mover reaches, so that the coordinator can give its jobs to a mover that does.
// The zero value watches no cell. It is safe for concurrent use.
type Connectivity struct {
	mutex   sync.Mutex
	watches map[domain.CellName]*cellWatch
}

// cellWatch is guarded by Connectivity.mutex.
type cellWatch struct {
	cancel context.CancelFunc
	dsn    domain.DSN
	// isProbed is true if the controllers ask for probes, whatever the silence.
	isProbed  bool
	contactAt time.Time
	logins    pg.LoginSeries
}

// WatchCells replaces the watched cells. Their goroutines belong to running, and end with ctx.
func (connectivity *Connectivity) WatchCells(ctx context.Context, usedCells, probedCells []*cellshiftv1.CellAccess, running *sync.WaitGroup) {
	connectivity.mutex.Lock()
	defer connectivity.mutex.Unlock()
	previous := connectivity.watches
	connectivity.watches = map[domain.CellName]*cellWatch{}
	for index, access := range slices.Concat(usedCells, probedCells) {
		name := domain.CellName(access.GetName())
		if access.GetDsn() == "" {
			continue
		}
		watch := connectivity.watches[name]
		if watch == nil {
			watch = previous[name]
		}
		if watch == nil {
			watchContext, cancel := context.WithCancel(ctx)
			watch = &cellWatch{cancel: cancel, contactAt: time.Now()}
			running.Go(func() { connectivity.probeCell(watchContext, watch) })
		}
		watch.dsn, watch.isProbed = domain.DSN(access.GetDsn()), index >= len(usedCells)
		connectivity.watches[name] = watch
		delete(previous, name)
	}
	for _, watch := range previous {
		watch.cancel()
	}
}

func (connectivity *Connectivity) probeCell(ctx context.Context, watch *cellWatch) {
	for delay := time.Duration(0); pg.Sleep(ctx, delay) == nil; {
		connectivity.mutex.Lock()
		dsn, isDue := watch.dsn, watch.isProbed || time.Since(watch.contactAt) > maxSilence
		if !watch.isProbed {
			watch.logins = pg.LoginSeries{}
		}
		connectivity.mutex.Unlock()
		if delay = silenceCheckInterval; !isDue {
			continue
		}
		loginContext, cancel := context.WithTimeout(ctx, pg.LoginProbeTimeout)
		conn, err := pg.Connect(loginContext, dsn)
		cancel()
		connectivity.mutex.Lock()
		watch.logins.RecordLogin(err, time.Now())
		if err == nil {
			watch.contactAt = time.Now()
		}
		connectivity.mutex.Unlock()
		if err == nil {
			pg.Close(conn)
		}
		delay = pg.LoginProbeInterval
	}
}

// recordContact notes that the cell has just answered.
func (connectivity *Connectivity) recordContact(name domain.CellName) {
	connectivity.mutex.Lock()
	defer connectivity.mutex.Unlock()
	if watch := connectivity.watches[name]; watch != nil {
		watch.contactAt = time.Now()
	}
}

// GetReport returns what a heartbeat says about the watched cells.
func (connectivity *Connectivity) GetReport() *cellshiftv1.CellConnectivity {
	connectivity.mutex.Lock()
	defer connectivity.mutex.Unlock()
	report := &cellshiftv1.CellConnectivity{}
	for _, name := range slices.Sorted(maps.Keys(connectivity.watches)) {
		if watch := connectivity.watches[name]; time.Since(watch.contactAt) > unreachableAfter {
			report.UnreachableCells = append(report.UnreachableCells, string(name))
		} else if watch.logins.IsStable() {
			report.ReachableCells = append(report.ReachableCells, string(name))
		}
	}
	return report
}
