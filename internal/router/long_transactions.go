package router

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// A write transaction of at least minLongDuration counts as long for its class. One of
	// minSessionLongDuration also predicts the session's next one, whatever the rest of the class does.
	minLongDuration        = 100 * time.Millisecond
	minSessionLongDuration = 400 * time.Millisecond
	// A session that ran minLongStreak of those in a row is expected to run another, whatever its first query.
	minLongStreak = 2
	// sampleWeight is the weight of the latest transaction in the long fraction of its class.
	sampleWeight  = 0.125
	maxClassCount = 16384
	// minClassSampleCount keeps one delayed transaction from making a rare class long.
	minClassSampleCount = 3
)

var classSeed = maphash.MakeSeed()

// transactionClass is a hash of a transaction's tenant, role, application name and first query.
type transactionClass uint64

// transactionClasses learns which transactions of moving tenants are long writers. The zero value is empty.
type transactionClasses struct {
	mutex      sync.Mutex
	statistics map[transactionClass]classStatistics
}

type classStatistics struct {
	longFraction float64
	sampleCount  int
}

func (c *transactionClasses) recordSample(sample transactionSample) {
	value := 0.0
	if sample.duration >= minLongDuration {
		value = 1
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	class, isKnown := c.statistics[sample.class]
	if !isKnown && (c.statistics == nil || len(c.statistics) >= maxClassCount) {
		c.statistics = map[transactionClass]classStatistics{}
	}
	class.sampleCount++
	class.longFraction += max(sampleWeight, 1/float64(class.sampleCount)) * (value - class.longFraction)
	c.statistics[sample.class] = class
}

// isExpectedLong prefers the session's own transactions, since long and short ones can share a class.
func (c *transactionClasses) isExpectedLong(class transactionClass, session sessionSamples) bool {
	if session.runsOnlyLong() {
		return true
	}
	if previous := session.previous; previous.class == class && (previous.duration < minLongDuration || previous.duration >= minSessionLongDuration) {
		return previous.duration >= minSessionLongDuration
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics[class].sampleCount >= minClassSampleCount && c.statistics[class].longFraction >= 0.5
}

// transactionSample describes a transaction that has ended. duration is zero if it has not written.
type transactionSample struct {
	class    transactionClass
	duration time.Duration
}

// sessionSamples summarizes the transactions that a session has ended.
type sessionSamples struct {
	previous transactionSample
	// longStreak counts the latest consecutive transactions of at least minSessionLongDuration.
	longStreak  int
	hasRunShort bool
}

func (samples sessionSamples) runsOnlyLong() bool {
	return samples.longStreak >= minLongStreak || samples.longStreak > 0 && !samples.hasRunShort
}

func (samples sessionSamples) addSample(sample transactionSample) sessionSamples {
	if sample.duration < minSessionLongDuration {
		return sessionSamples{previous: sample, hasRunShort: true}
	}
	return sessionSamples{previous: sample, longStreak: samples.longStreak + 1, hasRunShort: samples.hasRunShort}
}

// transactionTiming measures an open transaction. Unless its tenant is moving, class is zero,
// and so is start for an autocommit statement.
type transactionTiming struct {
	class                     transactionClass
	start                     time.Time
	hasAccessedData, hasWrite bool
	session                   sessionSamples
}

// delayLongTransaction keeps a transaction that is expected to be a long writer from starting while
// the mover asks for that. Otherwise it adds the statement to the transaction's timing.
func (a *attacher) delayLongTransaction(info *sqlscan.Statement, sql string) error {
	t := &a.transaction
	if t.tenant == nil || t.isReadOnly || !info.Kind.AccessesData() || info.Flags.Has(sqlscan.FlagEndsPrepared) {
		return nil
	}
	t.timing.hasWrite = t.timing.hasWrite || info.Kind != sqlscan.KindSelect
	if t.isStarted() || t.timing.hasAccessedData {
		return nil
	}
	route := t.tenant.GetRoute()
	if route.NextCell != "" {
		t.timing.class = a.classifyTransaction(sql)
		if a.requestAttempt.isReplayable() && !a.wait.hasFailed() && a.wait.getLongDelayDuration(route) > 0 && a.router.classes.isExpectedLong(t.timing.class, t.timing.session) {
			return a.scheduleRetry(retry{reason: retryHeldAsLong, route: route, cell: route.Cell, tenant: t.tenant})
		}
	}
	t.timing.hasAccessedData = true
	// A small tenant's move is too short to learn from, so explicit transactions are always timed.
	if route.NextCell != "" || t.isExplicit() {
		t.timing.start = time.Now()
	}
	return nil
}

func (a *attacher) classifyTransaction(sql string) transactionClass {
	var hash maphash.Hash
	hash.SetSeed(classSeed)
	maphash.WriteComparable(&hash, [...]string{string(a.transaction.tenant.Key), a.user.Name, a.settings.current.Values["application_name"]})
	sqlscan.WriteFingerprint(&hash, sql, a.settings.parameters.HasBackslashEscapes)
	return transactionClass(hash.Sum64())
}

// finishTiming records the transaction that has ended, and returns the timing of the next one.
func (c *transactionClasses) finishTiming(timing transactionTiming) transactionTiming {
	if !timing.hasAccessedData {
		return transactionTiming{session: timing.session}
	}
	sample := transactionSample{class: timing.class}
	if timing.hasWrite && !timing.start.IsZero() {
		sample.duration = time.Since(timing.start)
	}
	// A dedicated worker says nothing about other sessions that begin with the same query.
	if sample.class != 0 && !timing.session.runsOnlyLong() {
		c.recordSample(sample)
	}
	return transactionTiming{session: timing.session.addSample(sample)}
}
