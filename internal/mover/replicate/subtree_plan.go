package replicate

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// subtreePlan says what a round does with its subtree changes.
type subtreePlan struct {
	// These are applied in this round. newArrivals are also deferred until newWait has passed, and so are some of the others.
	newArrivals, passedArrivals, others []changelog.Change
	// passedWait is the last wait that had passed before the round's snapshot.
	newWait, passedWait              int64
	hasTransfers, hasWaitingArrivals bool
	waitingCount                     int
}

// hasOnlyLooseLeaves reports whether the plan names only children without a foreign key that are no parents themselves. A neighbour
// can take an intermediate parent out of a subtree without a message, and only the target's old version of that row leads to its children.
func (plan subtreePlan) hasOnlyLooseLeaves(catalog *transfer.Catalog) bool {
	return !slices.ContainsFunc(slices.Concat(plan.newArrivals, plan.passedArrivals, plan.others), func(change changelog.Change) bool {
		table := catalog.GetTable(change.TableOID)
		return change.Kind != changelog.KindLooseChildren || table != nil && slices.ContainsFunc(table.Source.Children, func(link *tenancy.ParentLink) bool {
			return !link.Enforced && len(link.Child.Children) > 0
		})
	})
}

// isArrival applies to a change that has a wait. A KindReparenting has one only if it can be an arrival.
func isArrival(change changelog.Change) bool {
	return change.Kind == changelog.KindArrival || change.Kind == changelog.KindReparenting
}

// planSubtrees adds to deferred the subtree changes whose wait had not ended before the
// round's snapshot. Each change is applied at once, after its wait, and in the final round.
// Only an arrival must finish its wait before the cutover: a write that another kind of
// change misses is equivalent to one that follows the cutover.
//
// A writer that has not seen a departure can move a parent out of the departed subtree, and so back to the tenant. The departure's
// wait includes that writer, so a batch with the whole backlog has both changes. A subtree that had only lost its root needs no wait, because
// the fence logs the writes of rows without a tenant.
func (barriers *subtreeBarriers) planSubtrees(changes, deferred changelog.Set, passed int64, isWholeBacklog, isFinal bool) subtreePlan {
	barriers.pruneCoveredParents()
	plan, kinds := subtreePlan{passedWait: passed}, map[changelog.Kind]bool{}
	for change := range changes {
		if change.TransactionID != 0 {
			kinds[change.Kind] = true
		}
	}
	mayHaveDeparture := kinds[changelog.KindDeparture] || kinds[changelog.KindDescendants] || !isWholeBacklog || !barriers.hasPlannedWholeBacklog
	barriers.hasPlannedWholeBacklog = barriers.hasPlannedWholeBacklog || isWholeBacklog
	for change := range changes {
		if change.Kind == changelog.KindRow {
			continue
		}
		if _, isKnown := barriers.required[change]; change.Kind != changelog.KindReparenting || isKnown || mayHaveDeparture {
			barriers.planChange(&plan, change, deferred, isFinal)
		} else if kinds[changelog.KindLooseChildren] {
			plan.others = append(plan.others, change)
		}
	}
	return plan
}

func (barriers *subtreeBarriers) planChange(plan *subtreePlan, change changelog.Change, deferred changelog.Set, isFinal bool) {
	required, isKnown := barriers.required[change]
	if !isKnown && change.TransactionID != 0 {
		required = barriers.started.Load() + 1
		barriers.required[change] = required
		sendSignal(barriers.requested)
		if isArrival(change) {
			barriers.lastArrivalAt = time.Now()
		}
	}
	isWaiting := required > plan.passedWait
	plan.hasTransfers = plan.hasTransfers || isArrival(change) || change.Kind == changelog.KindDeparture
	switch {
	case isArrival(change) && isWaiting && !isKnown:
		plan.newArrivals, plan.newWait = append(plan.newArrivals, change), required
	case isArrival(change) && !isWaiting && isKnown:
		plan.passedArrivals = append(plan.passedArrivals, change)
	case !isWaiting || !isKnown || isFinal:
		plan.others = append(plan.others, change)
	}
	if isWaiting {
		deferred.Add(change)
		plan.waitingCount++
		plan.hasWaitingArrivals = plan.hasWaitingArrivals || isArrival(change)
	} else if !isFinal { // A final round settles nothing, so the change will recur.
		delete(barriers.required, change)
	}
}

// pruneCoveredParents removes the entries of arrivals that are no longer pending.
func (barriers *subtreeBarriers) pruneCoveredParents() {
	oldestWait := int64(math.MaxInt64)
	for change, required := range barriers.required {
		if isArrival(change) {
			oldestWait = min(oldestWait, required)
		}
	}
	maps.DeleteFunc(barriers.coveredParents, func(_ changelog.Change, wait int64) bool { return wait < oldestWait })
}
