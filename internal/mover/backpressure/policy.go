package backpressure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

const (
	// A smaller round mostly measures fixed costs, which no delay of the writers lowers.
	minKeyCount = 100
	// A smaller round is not incomplete because of the backlog's size.
	minIncompleteKeyCount = 10_000
	// A round can take this many round trips whatever its size, so they do not count towards an overload.
	fixedRoundTripCount = 60
	// The backlog shrinks if less than this fraction of a round's keys arrives during that round.
	shrinkingFraction = 0.75
	// The target is overloaded once this many rounds in a row, which together take minOverloadDuration, have been slow and have not shrunk the backlog.
	minOverloadRoundCount = 2
	minOverloadDuration   = 5 * time.Second
	// The delayed tables are the most expensive ones that together have this fraction of a round's cost.
	delayedCostFraction = 0.8
	// They may change at this fraction of the rate at which the target has applied their changes.
	rateFraction = 0.5
	// Each adjustmentInterval the delay is multiplied by the ratio of their measured rate to that limit, within these bounds.
	adjustmentInterval           = time.Second
	minAdjustment, maxAdjustment = 0.5, 4.0
	// The delay ends below this fraction of the delay that would limit a single writer.
	minDelayFraction = 0.01
	// ineffectiveDuration is how long no delay is tried after the longest one has not helped.
	ineffectiveDuration = time.Minute
)

// TableChanges is one table's part of a round.
type TableChanges struct {
	OID      uint32
	Name     string
	KeyCount int
	// KeyDuration is the cost of one key, or zero if it is unknown.
	KeyDuration time.Duration
}

func (table TableChanges) getCost() time.Duration {
	return time.Duration(table.KeyCount) * max(table.KeyDuration, time.Microsecond)
}

// Round describes a round. Duration is zero until it has ended.
type Round struct {
	Tables     []TableChanges
	Duration   time.Duration
	IsComplete bool
	// UsualDuration is that of the slowest round that allows the usual drain. No attempt can follow one above MaxDuration.
	UsualDuration, MaxDuration time.Duration
}

func (round Round) countKeys(isCounted func(tableOID uint32) bool) (keyCount int) {
	for _, table := range round.Tables {
		if isCounted(table.OID) {
			keyCount += table.KeyCount
		}
	}
	return keyCount
}

func (round Round) getCost() (cost time.Duration) {
	for _, table := range round.Tables {
		cost += table.getCost()
	}
	return cost
}

func isAnyTable(uint32) bool { return true }

// isShrinking reports whether the changes between two samples arrive slowly enough for round to shrink the backlog.
func (round Round) isShrinking(previous, current sample) bool {
	return current.getRateSince(previous, isAnyTable)*round.Duration.Seconds() < shrinkingFraction*float64(round.countKeys(isAnyTable))
}

// sample is a result of Config.GetReceivedCounts.
type sample struct {
	counts map[uint32]int
	time   time.Time
}

// getRateSince returns the changes per second of the tables that isCounted selects.
func (current sample) getRateSince(previous sample, isCounted func(tableOID uint32) bool) float64 {
	changeCount := 0
	for tableOID, count := range current.counts {
		if isCounted(tableOID) {
			changeCount += count - previous.counts[tableOID]
		}
	}
	return float64(changeCount) / max(current.time.Sub(previous.time), time.Millisecond).Seconds()
}

// policy decides which tables are delayed, and by how much. It does no I/O.
type policy struct {
	roundTrip time.Duration
	// connectionCount is the most that a round uses.
	connectionCount int
	// roundSample is from the end of the latest round, and delaySample from the latest adjustment.
	roundSample, delaySample sample
	roundDuration            time.Duration
	// These describe the latest consecutive rounds that were slow and have not shrunk the backlog.
	overloadRoundCount int
	overloadDuration   time.Duration

	// hasBeenOverloaded makes one round enough. Otherwise a single stall of the target would look like an overload.
	hasBeenOverloaded bool
	// isBehind is true from an overload until the rounds are short, or no longer get shorter.
	isBehind bool
	// tables has the names of the tables that cause the overload. It only grows during one, since their share of a round falls.
	tables map[uint32]string
	// maxRate is the limit of their changes per second. It is zero until the cost of a resumed delay's first round is known.
	maxRate  float64
	rowDelay time.Duration
	// saturatedAt is zero unless rowDelay has been at its maximum since then.
	saturatedAt, ineffectiveUntil time.Time
}

func (policy *policy) isDelayed(tableOID uint32) bool { return policy.tables[tableOID] != "" }

func (policy *policy) listTableNames() []string { return slices.Sorted(maps.Values(policy.tables)) }

// resumeDelay keeps an earlier mover's delay in effect until the next round's duration is known or predicted.
func (policy *policy) resumeDelay(delay fence.WriteDelay, getTableName func(uint32) string) {
	policy.rowDelay, policy.tables = delay.RowDelay, map[uint32]string{}
	for _, tableOID := range delay.Tables {
		if name := getTableName(tableOID); name != "" {
			policy.tables[tableOID] = name
		}
	}
}

func (policy *policy) isTooLong(round Round) bool {
	return round.Duration > round.MaxDuration+fixedRoundTripCount*policy.roundTrip && round.countKeys(isAnyTable) >= minKeyCount
}

// recordRunningRound judges a round that has begun at start by the duration that its keys' costs predict. A stall of the target raises
// no cost before its end, so one round suffices.
func (policy *policy) recordRunningRound(round Round, start, current sample) {
	elapsed := current.time.Sub(start.time)
	round.Duration = round.getCost() / time.Duration(policy.connectionCount)
	if !policy.isTooLong(round) || elapsed < adjustmentInterval {
		return
	}
	round.Duration = max(round.Duration, elapsed)
	if policy.isBehind || policy.rowDelay > 0 || !round.isShrinking(start, current) && policy.overloadDuration+elapsed >= minOverloadDuration {
		policy.isBehind, policy.hasBeenOverloaded, policy.roundDuration = true, true, round.Duration
		policy.selectTables(round)
	}
}

func (policy *policy) recordRound(round Round, current sample) {
	isShrinking := round.isShrinking(policy.roundSample, current)
	isSlow := policy.isTooLong(round) || !round.IsComplete && round.countKeys(isAnyTable) >= minIncompleteKeyCount
	policy.roundSample, policy.roundDuration = current, round.Duration
	if isSlow && !isShrinking {
		policy.overloadRoundCount, policy.overloadDuration = policy.overloadRoundCount+1, policy.overloadDuration+round.Duration
	} else {
		policy.overloadRoundCount, policy.overloadDuration = 0, 0
	}
	if !isSlow && policy.maxRate == 0 {
		policy.rowDelay = 0
	}
	isOverloaded := (policy.overloadRoundCount >= minOverloadRoundCount || policy.hasBeenOverloaded) && policy.overloadDuration >= minOverloadDuration
	switch {
	case isOverloaded || isSlow && (policy.isBehind || policy.rowDelay > 0):
		policy.isBehind, policy.hasBeenOverloaded = true, true
		policy.selectTables(round)
	case policy.rowDelay > 0:
		// A stall of the target can have made the limit far too low.
		policy.maxRate = max(policy.maxRate, policy.getRateLimit(round))
		// Each further round halves the pause.
		policy.isBehind = policy.isBehind && isShrinking && round.Duration > round.UsualDuration
	default:
		policy.isBehind, policy.tables, policy.ineffectiveUntil = false, nil, time.Time{}
	}
	if isOverloaded && !policy.saturatedAt.IsZero() && current.time.Sub(policy.saturatedAt) > minOverloadRoundCount*round.Duration {
		policy.ineffectiveUntil = current.time.Add(ineffectiveDuration)
	}
}

// selectTables extends tables, and sets maxRate.
func (policy *policy) selectTables(round Round) {
	totalCost, selectedCost := round.getCost(), time.Duration(0)
	if policy.tables == nil {
		policy.tables = map[uint32]string{}
	}
	for _, table := range slices.SortedFunc(slices.Values(round.Tables), func(left, right TableChanges) int { return cmp.Compare(right.getCost(), left.getCost()) }) {
		if policy.isDelayed(table.OID) || float64(selectedCost) < delayedCostFraction*float64(totalCost) {
			policy.tables[table.OID] = table.Name
			selectedCost += table.getCost()
		}
	}
	policy.maxRate = policy.getRateLimit(round)
}

// getRateLimit returns the maxRate that round justifies.
func (policy *policy) getRateLimit(round Round) float64 {
	return rateFraction * float64(round.countKeys(policy.isDelayed)) / max(round.Duration, time.Millisecond).Seconds()
}

// adjustDelay returns the delay that is to be in effect now. Rounds can take minutes, so it follows the log instead.
func (policy *policy) adjustDelay(current sample, isAllowed bool) fence.WriteDelay {
	switch {
	case !isAllowed || current.time.Before(policy.ineffectiveUntil) || policy.rowDelay == 0 && !policy.isBehind:
		policy.rowDelay = 0
	case policy.rowDelay == 0:
		policy.rowDelay, policy.delaySample = policy.getSingleWriterDelay(), current
	case policy.maxRate == 0:
		policy.delaySample = current
	case current.time.Sub(policy.delaySample.time) >= adjustmentInterval:
		factor := min(max(current.getRateSince(policy.delaySample, policy.isDelayed)/policy.maxRate, minAdjustment), maxAdjustment)
		policy.rowDelay, policy.delaySample = min(time.Duration(factor*float64(policy.rowDelay)), fence.MaxWriteDelay), current
		if float64(policy.rowDelay) < minDelayFraction*float64(policy.getSingleWriterDelay()) {
			policy.rowDelay = 0
		}
	}
	if policy.rowDelay < fence.MaxWriteDelay {
		policy.saturatedAt = time.Time{}
	} else if policy.saturatedAt.IsZero() {
		policy.saturatedAt = current.time
	}
	if policy.rowDelay == 0 {
		return fence.WriteDelay{}
	}
	// The server's intervals have a resolution of one microsecond.
	return fence.WriteDelay{Tables: slices.Collect(maps.Keys(policy.tables)), RowDelay: max(policy.rowDelay, time.Microsecond)}
}

// getSingleWriterDelay returns the row delay that limits one writer to maxRate.
func (policy *policy) getSingleWriterDelay() time.Duration {
	return min(time.Duration(float64(time.Second)/policy.maxRate), fence.MaxWriteDelay)
}
