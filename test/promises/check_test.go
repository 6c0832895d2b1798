package promises

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type promise string

const (
	promiseExactlyOnce     promise = "an acknowledged write is on the owner exactly once"
	promiseRefusal         promise = "a refused write is not applied"
	promiseSingleOwner     promise = "one cell at a time accepts writes"
	promiseMonotonicReads  promise = "a request sees every earlier result"
	promiseConsistentReads promise = "a read sees whole transactions that committed"
	promiseRetryableErrors promise = "a router returns only documented errors"
	promiseNeighbours      promise = "other tenants are unaffected"
)

// entry is a final row of the table entries, on its tenant's owner.
type entry struct {
	CounterID        int
	RequestID, Value int64
	Cell             string
	WrittenAt        time.Time
}

// history is the input of the check.
type history struct {
	requests      []request
	entries       []entry
	counterValues map[int]int64
	// owners has the cells that owned each tenant, in order.
	owners map[int][]string
	// outages are the periods in which a router or a cell had failed.
	outages []period
}

type period struct{ startTime, endTime time.Time }

func (h history) overlapsOutage(sent request) bool {
	return slices.ContainsFunc(h.outages, func(outage period) bool {
		return !sent.endTime.Before(outage.startTime) && !sent.startTime.After(outage.endTime)
	})
}

type violations map[promise][]string

func (v violations) addViolation(broken promise, format string, arguments ...any) {
	v[broken] = append(v[broken], fmt.Sprintf(format, arguments...))
}

func (h history) findViolations() violations {
	found := violations{}
	h.checkWrites(found)
	h.checkOwners(found)
	h.checkOrder(found)
	h.checkErrors(found)
	return found
}

func (h history) checkWrites(found violations) {
	entriesByRequest, valuesByCounter := map[int64][]entry{}, map[int][]int64{}
	for _, stored := range h.entries {
		entriesByRequest[stored.RequestID] = append(entriesByRequest[stored.RequestID], stored)
		valuesByCounter[stored.CounterID] = append(valuesByCounter[stored.CounterID], stored.Value)
	}
	for _, sent := range h.requests {
		if !sent.isWrite {
			continue
		}
		stored := entriesByRequest[sent.id]
		delete(entriesByRequest, sent.id)
		switch {
		case sent.outcome == outcomeRefused && len(stored) > 0:
			found.addViolation(promiseRefusal, "%+v has entries %+v", sent, stored)
		case len(stored) > 1, sent.outcome == outcomeAcknowledged && (len(stored) == 0 || stored[0].Value != sent.value || stored[0].CounterID != sent.counterID):
			found.addViolation(promiseExactlyOnce, "%+v has entries %+v", sent, stored)
		}
	}
	for _, stored := range entriesByRequest {
		found.addViolation(promiseExactlyOnce, "no client sent %+v", stored)
	}
	for counterID, finalValue := range h.counterValues {
		values := slices.Sorted(slices.Values(valuesByCounter[counterID]))
		if len(values) != int(finalValue) || len(slices.Compact(values)) != int(finalValue) || finalValue > 0 && values[finalValue-1] != finalValue {
			found.addViolation(promiseExactlyOnce, "counter %d is %d, but its %d entries are not numbered from 1 to that", counterID, finalValue, len(values))
		}
	}
}

// checkOwners orders each tenant's entries by the servers' clock, which is the same on all
// cells of a local cluster. The cells that wrote them must not alternate more than the route did.
func (h history) checkOwners(found violations) {
	writers := map[int][]string{}
	for _, stored := range slices.SortedFunc(slices.Values(h.entries), func(left, right entry) int { return left.WrittenAt.Compare(right.WrittenAt) }) {
		writers[getTenantID(stored.CounterID)] = append(writers[getTenantID(stored.CounterID)], stored.Cell)
	}
	for tenantID, expected := range h.owners {
		if actual := slices.Compact(writers[tenantID]); !slices.Equal(actual, expected) {
			found.addViolation(promiseSingleOwner, "tenant %d was written by %v, expected %v", tenantID, actual, expected)
		}
	}
}

// checkOrder checks that each counter is linearizable. That is stricter than the promise, which is per client.
func (h history) checkOrder(found violations) {
	type version struct {
		counterID int
		value     int64
	}
	startTimes, writeStartTimes, byCounter := map[int64]time.Time{}, map[version]time.Time{}, map[int][]request{}
	for _, sent := range h.requests {
		startTimes[sent.id] = sent.startTime
		if sent.outcome == outcomeAcknowledged {
			byCounter[sent.counterID] = append(byCounter[sent.counterID], sent)
		}
	}
	for _, stored := range h.entries {
		writeStartTimes[version{stored.CounterID, stored.Value}] = startTimes[stored.RequestID]
	}
	for _, requests := range byCounter {
		slices.SortFunc(requests, func(left, right request) int { return left.endTime.Compare(right.endTime) })
		// maxValues[n] is the highest value among the first n results.
		maxValues := []int64{0}
		for index, sent := range requests {
			maxValues = append(maxValues, max(maxValues[index], sent.value))
		}
		for _, sent := range requests {
			earlierValue := maxValues[sort.Search(len(requests), func(index int) bool { return !requests[index].endTime.Before(sent.startTime) })]
			if sent.value < earlierValue || sent.isWrite && sent.value == earlierValue {
				found.addViolation(promiseMonotonicReads, "%+v began after value %d was returned", sent, earlierValue)
			}
			writeStartTime, isStored := writeStartTimes[version{sent.counterID, sent.value}]
			if !sent.isWrite && (sent.entryCount != sent.value || sent.value > 0 && (!isStored || writeStartTime.After(sent.endTime))) {
				found.addViolation(promiseConsistentReads, "%+v; its value is stored: %t", sent, isStored)
			}
		}
	}
}

func (h history) checkErrors(found violations) {
	connectionCodes := []string{errorCodeConnection, "08006", "08007", "57P03"}
	for _, sent := range h.requests {
		switch {
		case sent.outcome == outcomeAcknowledged, sent.isDirect:
		case h.overlapsOutage(sent) && slices.Contains(connectionCodes, sent.errorCode):
		case sent.errorCode == "40001" && strings.Contains(sent.errorMessage, "could not serialize access"):
			// PostgreSQL's own conflict between two clients.
		case sent.errorCode != "40001":
			found.addViolation(promiseRetryableErrors, "%+v", sent)
		case len(h.owners[getTenantID(sent.counterID)]) == 1:
			found.addViolation(promiseNeighbours, "%+v", sent)
		}
	}
}

// listSlowRequests allows a request in an outage one wait for its login, one for its statement, and the suspension of its router.
func (h history) listSlowRequests() []request {
	return slices.DeleteFunc(slices.Clone(h.requests), func(sent request) bool {
		if h.overlapsOutage(sent) {
			return sent.getDuration() <= 2*maxWait+faultDuration
		}
		return sent.getDuration() <= maxWait
	})
}

func (sent request) getDuration() time.Duration { return sent.endTime.Sub(sent.startTime) }

// formatSummary returns the number of requests of each kind and outcome, and the longest request.
func (h history) formatSummary() string {
	counts := map[string]int{}
	for _, sent := range h.requests {
		kind := "read"
		switch {
		case sent.isDirect:
			kind = "direct write"
		case sent.isWrite:
			kind = "write"
		case sent.isFromStandby:
			kind = "standby read"
		}
		counts[strings.TrimSpace(fmt.Sprintf("%s %s %s", kind, sent.outcome, sent.errorCode))]++
	}
	longest := slices.MaxFunc(h.requests, func(left, right request) int { return cmp.Compare(left.getDuration(), right.getDuration()) })
	return fmt.Sprintf("%d requests, the longest %s: %v", len(h.requests), longest.getDuration().Round(time.Millisecond), counts)
}

func TestCheckDetectsEachViolation(t *testing.T) {
	t.Parallel()
	getTime := func(second int64) time.Time { return time.Unix(second, 0) }
	newHistory := func() history {
		return history{
			requests: []request{
				{id: 1, counterID: 100, isWrite: true, startTime: getTime(1), endTime: getTime(2), outcome: outcomeAcknowledged, value: 1},
				{id: 2, counterID: 100, isWrite: true, startTime: getTime(3), endTime: getTime(4), outcome: outcomeAcknowledged, value: 2},
				{id: 3, counterID: 100, startTime: getTime(5), endTime: getTime(6), outcome: outcomeAcknowledged, value: 2, entryCount: 2},
				{id: 4, counterID: 100, isWrite: true, outcome: outcomeRefused, errorCode: "40001"},
			},
			entries:       []entry{{100, 1, 1, "cell-1", getTime(1)}, {100, 2, 2, "cell-2", getTime(3)}},
			counterValues: map[int]int64{100: 2}, owners: map[int][]string{1: {"cell-1", "cell-2"}},
		}
	}
	appendEntry := func(h *history, requestID int64) {
		h.entries, h.counterValues[100] = append(h.entries, entry{100, requestID, 3, "cell-2", getTime(7)}), 3
	}
	require.Empty(t, newHistory().findViolations())
	for name, test := range map[string]struct {
		expected promise
		corrupt  func(*history)
	}{
		"lost write": {promiseExactlyOnce, func(h *history) {
			h.entries, h.counterValues[100], h.requests, h.owners[1] = h.entries[:1], 1, h.requests[:2], h.owners[1][:1]
		}},
		"lost update":      {promiseExactlyOnce, func(h *history) { h.counterValues[100] = 1 }},
		"duplicate write":  {promiseExactlyOnce, func(h *history) { appendEntry(h, 2) }},
		"applied refusal":  {promiseRefusal, func(h *history) { appendEntry(h, 4) }},
		"two owners":       {promiseSingleOwner, func(h *history) { h.entries[0].WrittenAt = getTime(4) }},
		"stale read":       {promiseMonotonicReads, func(h *history) { h.requests[2].value, h.requests[2].entryCount = 1, 1 }},
		"partial read":     {promiseConsistentReads, func(h *history) { h.requests[2].entryCount = 1 }},
		"uncommitted read": {promiseConsistentReads, func(h *history) { h.requests[2].value, h.requests[2].entryCount = 3, 3 }},
		"read of no rows":  {promiseRetryableErrors, func(h *history) { h.requests[3].errorCode = errorCodeNoRows }},
		"refused neighbour": {promiseNeighbours, func(h *history) {
			h.owners[1], h.entries[1].Cell, h.outages = []string{"cell-1"}, "cell-1", []period{{endTime: getTime(9)}}
		}},
		"lost connection outside an outage": {promiseRetryableErrors, func(h *history) {
			h.requests[3].errorCode, h.outages = errorCodeConnection, []period{{getTime(8), getTime(9)}}
		}},
	} {
		corrupted := newHistory()
		test.corrupt(&corrupted)
		require.Equal(t, []promise{test.expected}, slices.Collect(maps.Keys(corrupted.findViolations())), name)
	}
}
