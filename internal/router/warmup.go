package router

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
)

const (
	warmUpInterval = 50 * time.Millisecond
	// maxWarmUpInterval is reached while there is nothing to do. It is shorter than the second for which a pool keeps its minimum size.
	maxWarmUpInterval = 500 * time.Millisecond
	// warmUpLifetime makes a long move collect its sessions and statements again.
	warmUpLifetime = time.Minute
	// maxWarmStatementCount bounds the statements that one tenant adds to the target's backends.
	maxWarmStatementCount = 128
)

type warmUpKey struct {
	tenant *routes.Tenant
	user   string
	cell   domain.CellName
}

// warmUp prepares the target of a move for one tenant's sessions, so that the first
// statements after the cutover wait for neither a connection nor a Parse.
type warmUp struct {
	key     warmUpKey
	isEnded atomic.Bool
	// reads has the sampled reads that wait for their replay.
	reads chan pool.Read
	// changes has a value if workload has changed since the last receive.
	changes chan struct{}

	mutex    sync.Mutex
	workload pool.Workload
	names    map[string]bool
	// batch has the statements of workload at an earlier time. It is replaced from nextBatchTime on.
	batch         pool.Workload
	nextBatchTime time.Time
}

// warmer runs the warm-ups of the moving tenants that this router serves.
type warmer struct {
	router  *Router
	mutex   sync.Mutex
	warmUps map[warmUpKey]*warmUp
}

func newWarmer(r *Router) *warmer { return &warmer{router: r, warmUps: map[warmUpKey]*warmUp{}} }

// updateWarmUp records the session's user for login checks, and enrolls the session if its tenant is moving.
func (a *attacher) updateWarmUp() {
	if a.route != nil {
		a.transaction.tenant.RecordUser(a.user)
	}
	if a.route == nil || a.route.NextCell == "" {
		a.warmUp = nil
		return
	}
	key := warmUpKey{a.transaction.tenant, a.user.Name, a.route.NextCell}
	if a.warmUp == nil || a.warmUp.key != key || a.warmUp.isEnded.Load() {
		a.warmUp = a.router.warmer.enrollSession(key, a.user)
		// The other guards have the target's generation as a constant.
		a.warmUp.addStatement(a.settings.current, guardForm{isEncoded: !isASCII(string(key.tenant.Key))}.getStatement(nil))
	}
}

func (a *attacher) addToWarmUp(used *statement) {
	// The signature is set last, after which only the statement's name can change.
	if used.Signature == 0 {
		return
	}
	used.warmedFor = a.warmUp
	if a.warmUp != nil && used.settings != nil {
		a.warmUp.addStatement(used.settings, new(used.Statement))
	}
}

func (w *warmer) enrollSession(key warmUpKey, user *auth.User) *warmUp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := w.warmUps[key]
	if current == nil {
		current = &warmUp{key: key, changes: make(chan struct{}, 1), reads: make(chan pool.Read, maxSampledReadCount), names: map[string]bool{}, workload: pool.Workload{Version: 1, Statements: map[*pool.Settings][]*pool.Statement{}}}
		w.warmUps[key] = current
		go w.runWarmUp(current, user)
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	// Every session can be waiting when the cutover ends. runWarmUp limits the count to the backends on the source.
	current.workload.BackendCount++
	current.signalChange()
	return current
}

func (u *warmUp) addStatement(settings *pool.Settings, statement *pool.Statement) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.names[statement.Name] || len(u.names) == maxWarmStatementCount {
		return
	}
	u.names[statement.Name] = true
	u.workload.Statements[settings] = append(u.workload.Statements[settings], statement)
	u.workload.Version++
	u.signalChange()
}

func (u *warmUp) signalChange() {
	select {
	case u.changes <- struct{}{}:
	default:
	}
}

// getWorkload withholds the statements that follow a batch for delay, because each batch costs a hand-over of every backend.
func (u *warmUp) getWorkload(delay time.Duration) pool.Workload {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.batch.Version != u.workload.Version && !time.Now().Before(u.nextBatchTime) {
		u.batch.Version, u.batch.Statements, u.nextBatchTime = u.workload.Version, maps.Clone(u.workload.Statements), time.Now().Add(delay)
	}
	u.batch.BackendCount = u.workload.BackendCount
	return u.batch
}

func (w *warmer) runWarmUp(current *warmUp, user *auth.User) {
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.warmUps, current.key)
		current.isEnded.Store(true)
	}()
	warmed, replayer := map[*pool.Backend]uint64{}, &pool.ReadReplayer{}
	for start, interval := time.Now(), warmUpInterval; time.Since(start) < warmUpLifetime; {
		route := current.key.tenant.GetRoute()
		if route.NextCell != current.key.cell {
			return
		}
		if w.warmTarget(current, user, warmed, replayer) && !route.IsWarmingCache() {
			interval = min(2*interval, maxWarmUpInterval)
		} else {
			interval = warmUpInterval
		}
		select {
		case <-w.router.ctx.Done():
			return
		case <-time.After(interval):
		case <-route.Changed:
		case <-current.changes:
			interval = warmUpInterval
			// The sessions of an application add their statements together.
			_ = pg.Sleep(w.router.ctx, warmUpInterval) // The next select returns.
		}
	}
}

// warmTarget makes one step of a warm-up, and reports whether there was nothing to do.
func (w *warmer) warmTarget(current *warmUp, user *auth.User, warmed map[*pool.Backend]uint64, replayer *pool.ReadReplayer) (isIdle bool) {
	address := w.router.routes.GetCell(current.key.cell)
	if address == nil {
		return false
	}
	group := w.router.pools.GetGroup(address, user)
	primary, err := group.GetPrimary()
	if err != nil {
		return false
	}
	workload := current.getWorkload(w.router.pools.GetWarmUpDelay())
	if source := w.router.routes.GetCell(current.key.tenant.GetRoute().Cell); source != nil {
		workload.BackendCount = min(workload.BackendCount, max(w.router.pools.GetGroup(source, user).CountNeededBackends(), 1))
	}
	isIdle = primary.Warm(workload, warmed)
	group.Types.Preload()
	current.replayReads(primary.Pool, replayer)
	return isIdle
}
