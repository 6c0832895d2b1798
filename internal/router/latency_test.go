package router_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// ReportLatency observes both cells, and adds up the requests of each class on each of them.
func (a *fakeAuthority) ReportLatency(_ context.Context, request *cellshiftv1.ReportLatencyRequest) (*cellshiftv1.ReportLatencyResponse, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.latencyReportCount++
	for _, cell := range request.GetCells() {
		for class, histogram := range map[string]*cellshiftv1.LatencyHistogram{"statements": cell.GetObserved().GetStatements(), "commits": cell.GetObserved().GetCommits()} {
			for _, count := range histogram.GetCounts() {
				a.requestCounts[cell.GetCell()+" "+class] += int(count)
			}
		}
	}
	return &cellshiftv1.ReportLatencyResponse{ObservedCells: []string{"cell-1", "cell-2"}}, nil
}

// waitForLatencyReports returns the counts once the router has reported all requests so far.
func (f *fixture) waitForLatencyReports() (counts map[string]int) {
	readCounts := func() int {
		f.authority.mutex.Lock()
		defer f.authority.mutex.Unlock()
		counts = maps.Clone(f.authority.requestCounts)
		return f.authority.latencyReportCount
	}
	expected := readCounts() + 2
	require.Eventually(f.t, func() bool { return readCounts() >= expected }, testTimeout, 10*time.Millisecond)
	return counts
}

func TestLatencyIsReportedByCellWithoutTheMovingTenant(t *testing.T) {
	f := newFixture(t)
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2"})
	f.stopRouter()
	f.startRouter() // It has the route when it is ready.
	f.waitForLatencyReports()
	f.executeSQL(f.connectClient("app@1"), incrementSQL, counterSQL)
	const updateSQL = "UPDATE item SET n = n + 1 WHERE org_id = '2'"
	f.executeSQL(f.connectClient("app@2"), updateSQL, "BEGIN", updateSQL, counterSQL, "COMMIT")
	f.executeSQL(f.connectClient("app@3"), counterSQL)
	require.Equal(t, map[string]int{"cell-1 commits": 2, "cell-1 statements": 2, "cell-2 statements": 1}, f.waitForLatencyReports())
}
