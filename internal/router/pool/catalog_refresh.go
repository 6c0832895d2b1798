package pool

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

const (
	// cutOffRefreshInterval separates the reads of the catalog version without the coordinator, and the attempts after a failure.
	cutOffRefreshInterval = time.Second
	// unsampledRefreshInterval replaces it while the coordinator answers, but cannot sample the cell.
	unsampledRefreshInterval = 10 * time.Second
	// catalogMaxAge is the time without a confirmation after which a request waits for a due refresh.
	catalogMaxAge = 3 * time.Second
	// catalogWaitTimeout bounds that wait if an earlier result exists.
	catalogWaitTimeout = 250 * time.Millisecond
	// analysisDelayPerRouter spreads the analyses that routers make themselves without the coordinator: a cell gets about ten a second.
	analysisDelayPerRouter = 100 * time.Millisecond
	// analysisWaitTimeout exceeds the usual 3 s from a migration until a router has its analysis.
	analysisWaitTimeout  = 5 * time.Second
	analysisPollInterval = 20 * time.Millisecond
)

// codeVersion is the coordinator's last report on a cell.
type codeVersion struct {
	// hash is a cellcode.Notice.
	hash int64
	// sampleTime is not after the sample.
	sampleTime time.Time
}

// catalogRefresh decides when a StateCatalog reads the cell. While the coordinator reports no change, it never does.
type catalogRefresh struct {
	// confirmedAt is when the last finished refresh began, or a later time at which the coordinator had reported no change.
	// It is nil before the first refresh, and after a client of this router has changed the catalog.
	confirmedAt atomic.Pointer[time.Time]
	// readVersion is the coordinator's last report before the last successful refresh, or nil.
	readVersion atomic.Pointer[codeVersion]

	mutex sync.Mutex
	// refreshDone is nil unless a refresh is running.
	refreshDone  chan struct{}
	refreshStart time.Time
	// invalidationCount counts the calls of Invalidate, of which the last successful refresh has followed analyzedCount.
	invalidationCount, analyzedCount uint64

	// The running refresh owns these fields.
	defaultsHash int32
	// initialVersion precedes the group's first backend. It is nil once the second refresh has compared it.
	initialVersion *codeVersion
	firstReadTime  time.Time
	// ownAnalysisTime is when the router stops waiting for an absent coordinator's analysis. It is zero while the router needs none.
	ownAnalysisTime time.Time
}

// Invalidate makes the next Refresh see the DDL that has committed, without waiting for the coordinator.
func (c *StateCatalog) Invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.invalidationCount++
	c.confirmedAt.Store(nil)
}

// Refresh keeps the catalog current while it is in use. It blocks only after a time without a confirmation.
func (c *StateCatalog) Refresh() { c.RefreshWithin(connectTimeout) }

// RefreshWithin returns false if Refresh would have blocked for longer than timeout.
func (c *StateCatalog) RefreshWithin(timeout time.Duration) bool {
	confirmedAt := c.confirmedAt.Load()
	if confirmedAt != nil && !c.isRefreshDue(*confirmedAt) || c.group.primary.Load() == nil {
		return true
	}
	done, start := c.startRefresh()
	deadline := start.Add(catalogWaitTimeout)
	if confirmedAt == nil && c.analysis.Load() == nil {
		deadline = start.Add(connectTimeout)
	}
	if confirmedAt == nil || time.Since(*confirmedAt) > catalogMaxAge {
		select {
		case <-done:
		case <-time.After(min(timeout, time.Until(deadline))):
			return time.Until(deadline) <= 0
		}
	}
	return true
}

// IsOutdated reports whether the summary can lack DDL that sample includes.
func (c *StateCatalog) IsOutdated(sample cellcode.VersionSample) bool {
	return c.getStamp().Precedes(sample)
}

// WaitForVersion returns false if IsOutdated still holds after analysisWaitTimeout. It causes no read beyond those of Refresh.
func (c *StateCatalog) WaitForVersion(sample cellcode.VersionSample) bool {
	for start := time.Now(); c.IsOutdated(sample); time.Sleep(analysisPollInterval) {
		if time.Since(start) > analysisWaitTimeout {
			return false
		}
		c.RefreshWithin(0)
	}
	return true
}

// followCoordinator runs periodically. It applies a reported change without a request, so that an idle router closes its obsolete backends too.
func (c *StateCatalog) followCoordinator(hasBackends bool) {
	confirmedAt, read, latest := c.confirmedAt.Load(), c.readVersion.Load(), c.group.codeVersion.Load()
	switch {
	case latest == nil || time.Since(latest.sampleTime) > catalogMaxAge:
	case confirmedAt != nil && read != nil && read.hash == latest.hash:
		c.confirmedAt.CompareAndSwap(confirmedAt, new(time.Now()))
	case hasBackends && c.group.primary.Load() != nil:
		c.startRefresh()
	}
}

func (c *StateCatalog) isRefreshDue(confirmedAt time.Time) bool {
	read, latest := c.readVersion.Load(), c.group.codeVersion.Load()
	switch {
	case read == nil:
		return time.Since(confirmedAt) > cutOffRefreshInterval
	case read.hash != latest.hash:
		return true
	case time.Since(latest.sampleTime) < catalogMaxAge:
		return false
	case c.group.quotas.isConnected():
		return time.Since(confirmedAt) > unsampledRefreshInterval
	default:
		return time.Since(confirmedAt) > cutOffRefreshInterval
	}
}

// isCoordinatorAnalyzing reports whether the coordinator can be expected to store an analysis of the latest DDL.
func (c *StateCatalog) isCoordinatorAnalyzing() bool {
	latest := c.group.codeVersion.Load()
	return latest != nil && time.Since(latest.sampleTime) < unsampledRefreshInterval && c.group.quotas.isConnected()
}

// startRefresh joins the running refresh, if there is one.
func (c *StateCatalog) startRefresh() (done <-chan struct{}, start time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refreshDone == nil {
		c.refreshDone, c.refreshStart = make(chan struct{}), time.Now()
		go c.runRefresh(c.refreshStart, c.invalidationCount, c.invalidationCount != c.analyzedCount)
	}
	return c.refreshDone, c.refreshStart
}

func (c *StateCatalog) runRefresh(start time.Time, invalidationCount uint64, isInvalidated bool) {
	version := c.group.codeVersion.Load()
	err := c.readCatalog(isInvalidated)
	if err != nil {
		slog.Debug("cannot read the catalog of a cell", "cell", c.group.Address.Name, "error", err)
		version = nil
	}
	c.readVersion.Store(version)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.analyzedCount = invalidationCount
	}
	if invalidationCount == c.invalidationCount {
		c.confirmedAt.Store(&start)
	}
	close(c.refreshDone)
	c.refreshDone = nil
}

// recordDefaults returns true if an open backend can have other defaults than those of hash. The first hash cannot show a
// change since the login of its own backend. Two equal reports of the coordinator can, which saves each router a login.
func (c *StateCatalog) recordDefaults(hash int32) bool {
	previous, initial, latest := c.defaultsHash, c.initialVersion, c.group.codeVersion.Load()
	c.defaultsHash = hash
	if c.firstReadTime.IsZero() {
		c.firstReadTime = time.Now()
		return initial == nil
	}
	c.initialVersion = nil
	return hash != previous || initial != nil && (!cellcode.Notice(latest.hash).HasEqualDefaults(cellcode.Notice(initial.hash)) || latest.sampleTime.Before(c.firstReadTime))
}

// readCatalog adopts the coordinator's analysis. The router makes its own only if it has none, for its own client's DDL, or without the coordinator.
func (c *StateCatalog) readCatalog(isInvalidated bool) error {
	state, err := c.readState()
	if err != nil {
		return err
	}
	c.group.loginTriggers.exist.Store(new(state.HasLoginTrigger))
	if c.recordDefaults(state.DefaultsHash) {
		c.group.replaceBackends()
	}
	if state.Stored != nil && state.Stored.Supersedes(c.getStamp(), state.Stamp) {
		c.adoptAnalysis(state.Stored, state.Stamp)
	}
	isOutdated := !c.getStamp().IsCurrent(state.Stamp)
	switch {
	case isOutdated && (isInvalidated || c.analysis.Load() == nil):
	case !isOutdated || c.isCoordinatorAnalyzing():
		c.ownAnalysisTime = time.Time{}
		return nil
	default:
		if c.ownAnalysisTime.IsZero() {
			c.ownAnalysisTime = time.Now().Add(rand.N(1 + time.Duration(max(c.group.quotas.getRouterCount()-1, 0))*analysisDelayPerRouter))
		}
		if time.Until(c.ownAnalysisTime) > analysisDelayPerRouter {
			return nil
		}
	}
	c.ownAnalysisTime = time.Time{}
	analysis, err := cellcode.Analyze(c.group.QueryPrimary)
	if err != nil {
		c.analysis.Store(nil)
		c.code.Store(cellcode.Unknown)
		return err
	}
	c.adoptAnalysis(analysis, analysis.Stamp)
	return nil
}

func (c *StateCatalog) readState() (cellcode.State, error) {
	var known cellcode.Content
	if analysis := c.analysis.Load(); analysis != nil {
		known = analysis.Content
	}
	return cellcode.ReadState(c.group.QueryPrimary, cellcode.SessionRole, known)
}

func (c *StateCatalog) adoptAnalysis(analysis *cellcode.Analysis, latest cellcode.Stamp) {
	// A new pointer would outdate each backend's fingerprint.
	if c.code.Load().Hash != analysis.Code.Hash {
		c.code.Store(analysis.Code)
	}
	c.analysis.Store(analysis)
	c.group.Types.updateSnapshot(analysis.Stamp, latest, analysis.Types)
}
