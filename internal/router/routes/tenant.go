package routes

import (
	"sync"
	"sync/atomic"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/auth"
)

// delayTimeout bounds the effect of a buffering hint whose end never arrives. Without a
// quorum, a mover or a controller unseals the source at about this time.
const delayTimeout = 1500 * time.Millisecond

// cutoverBacklogDuration is how long after an attempt a queue of the tenant's requests is attributed to it.
const cutoverBacklogDuration = 30 * time.Second

// Route is an immutable state of a tenant's route.
type Route struct {
	// Cell is the presumed owner: the authority's answer, or a cell whose guard has since accepted the tenant.
	Cell domain.CellName
	// NextCell is the target of a move in progress, or empty.
	NextCell domain.CellName
	// ChangesIDs is true if rows can have other IDs on NextCell.
	ChangesIDs bool
	Epoch      domain.Epoch
	// Changed is closed when the route is replaced.
	Changed chan struct{}

	// minimumEpoch is the least that Cell has while it owns the tenant. Unlike Epoch, it is never an estimate.
	minimumEpoch  domain.Epoch
	isBuffering   bool
	delayDeadline time.Time
	// attemptEnd is when the router last saw a cutover attempt end or Cell change, or zero.
	attemptEnd time.Time
	// longDelayID identifies the latest hold of long transactions, which ends at longDelayDeadline.
	longDelayID       string
	longDelayDeadline time.Time
	// warmingID identifies the latest warming of NextCell's cache, which ends at warmingDeadline.
	warmingID       string
	warmingDeadline time.Time
}

// IsWarmingCache reports whether a sample of the tenant's reads should be repeated on NextCell.
func (r *Route) IsWarmingCache() bool {
	return r.warmingID != "" && time.Now().Before(r.warmingDeadline)
}

// GetMinimumEpoch returns the least epoch at which cell can own the tenant. A cell with a lower one was restored to an earlier time.
func (r *Route) GetMinimumEpoch(cell domain.CellName) domain.Epoch {
	if cell != r.Cell && r.isBuffering {
		// The source of a voided attempt serves the tenant at the epoch before the commit.
		return r.minimumEpoch - 1
	}
	return r.minimumEpoch
}

// IsBuffering reports whether a cutover attempt has been prepared and has not ended.
func (r *Route) IsBuffering() bool { return r.isBuffering }

// IsNearCutover reports whether a cutover attempt is announced, is running, or has recently ended.
func (r *Route) IsNearCutover() bool {
	return r.isBuffering || r.GetLongDelayDuration() > 0 || time.Since(r.attemptEnd) < cutoverBacklogDuration
}

// GetDelayDuration returns how much longer new read-write transactions should wait
// for an undecided cutover attempt. It is zero or negative if there is none.
func (r *Route) GetDelayDuration() time.Duration {
	if r.delayDeadline.IsZero() {
		return 0
	}
	return time.Until(r.delayDeadline)
}

// GetLongDelayDuration returns how much longer new write transactions that are expected
// to run long should wait. It is zero or negative if they need not.
func (r *Route) GetLongDelayDuration() time.Duration { return time.Until(r.longDelayDeadline) }

// Tenant is the cache entry of one tenant. Sessions keep it, so a statement needs no lookup.
type Tenant struct {
	Key domain.TenantKey

	route     atomic.Pointer[Route]
	isRemoved atomic.Bool
	users     atomic.Pointer[[]*auth.User]
	mutex     sync.Mutex
}

// GetRoute returns the current route.
func (t *Tenant) GetRoute() *Route { return t.route.Load() }

// IsRemoved reports that the entry no longer receives updates, and the key must be looked up again.
func (t *Tenant) IsRemoved() bool { return t.isRemoved.Load() }

// Redirect records that the guard of owner accepted the tenant at minimumEpoch or later, unless the route has changed since observed.
func (t *Tenant) Redirect(observed *Route, owner domain.CellName, minimumEpoch domain.Epoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.route.Load() == observed {
		// The owner's epoch is at least one higher, so late updates of the observed epoch are ignored.
		t.replaceRoute(&Route{Cell: owner, Epoch: observed.Epoch + 1, minimumEpoch: minimumEpoch})
	}
}

// RecordEpoch records that cell has the tenant at epoch, as its owner or not. No cell can then own it at a lower one.
func (t *Tenant) RecordEpoch(cell domain.CellName, epoch domain.Epoch, isOwner bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.route.Load()
	if epoch < current.minimumEpoch || epoch == current.minimumEpoch && (!isOwner || cell == current.Cell) {
		return
	}
	next := *current
	if isOwner {
		next = Route{Cell: cell, Epoch: max(epoch, current.Epoch)}
	}
	next.minimumEpoch = epoch
	t.replaceRoute(&next)
}

// resetRoute applies an answer of the authority that is later than observed. It has a lower epoch only if the key was registered again.
func (t *Tenant) resetRoute(observed *Route, answer *cellshiftv1.Route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch := domain.Epoch(answer.GetEpoch()); t.route.Load() == observed && epoch < observed.minimumEpoch {
		t.replaceRoute(&Route{Cell: domain.CellName(answer.GetCell()), Epoch: epoch, minimumEpoch: domain.Epoch(answer.GetMinimumEpoch())})
	}
}

func (t *Tenant) applyRoute(update *cellshiftv1.Route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	route := &Route{
		Cell: domain.CellName(update.GetCell()), NextCell: domain.CellName(update.GetNextCell()),
		Epoch: domain.Epoch(update.GetEpoch()), isBuffering: update.GetBuffering(), ChangesIDs: update.GetChangesIds(),
	}
	route.minimumEpoch = domain.Epoch(update.GetMinimumEpoch())
	previous := t.route.Load()
	switch {
	case previous == nil || route.Epoch > previous.Epoch:
		// The attempt, if any, is committed. Requests poll the new owner's guard, which opens before the next update.
	case route.Epoch < previous.Epoch:
		return
	case route.isBuffering && previous.isBuffering:
		route.delayDeadline = previous.delayDeadline
	case route.isBuffering && route.NextCell != route.Cell && previous.NextCell != "":
		route.delayDeadline = time.Now().Add(delayTimeout)
	}
	warming := update.GetCacheWarming()
	route.warmingID, route.warmingDeadline = warming.GetId(), time.Now().Add(time.Duration(warming.GetDurationMs())*time.Millisecond)
	if previous != nil && previous.warmingID == route.warmingID {
		route.warmingDeadline = previous.warmingDeadline
	}
	hold := update.GetLongTransactionHold()
	route.longDelayID = hold.GetId()
	switch {
	case previous == nil || route.Epoch > previous.Epoch:
	case route.longDelayID == previous.longDelayID:
		route.longDelayDeadline = previous.longDelayDeadline
	default:
		route.longDelayDeadline = time.Now().Add(time.Duration(hold.GetDurationMs()) * time.Millisecond)
	}
	t.replaceRoute(route)
}

func (t *Tenant) replaceRoute(route *Route) {
	route.Changed = make(chan struct{})
	if previous := t.route.Load(); previous != nil && (previous.isBuffering || previous.Cell != route.Cell) {
		route.attemptEnd = time.Now()
	} else if previous != nil {
		route.attemptEnd = previous.attemptEnd
	}
	if previous := t.route.Swap(route); previous != nil {
		close(previous.Changed)
	}
}
