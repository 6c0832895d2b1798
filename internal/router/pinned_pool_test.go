package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestPinnedSessionsCountOnlyTowardsTheShare(t *testing.T) {
	// One tenant can hold three quarters of the share.
	const maxShare, maxPinnedCount = 12, 9
	f := newFixture(t)
	f.stopRouter()
	f.authority.setShareFunction(func(report *cellshiftv1.ConnectionReport) int32 { return min(max(report.GetDemand(), 1), maxShare) })
	f.startRouter(withPoolSize(4, 3))
	for range maxPinnedCount - 1 {
		f.executeSQL(f.connectClient("app@1"), "LISTEN jobs")
	}
	last, waiting, neighbour := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@2")
	require.Equal(t, "0", f.queryText(waiting, counterSQL))

	f.executeSQL(last, "LISTEN jobs")
	result := f.startSQL(waiting, counterSQL)
	require.Equal(t, "0", f.queryText(neighbour, counterSQL))
	f.requireWaiting(result)
	f.executeSQL(last, "UNLISTEN jobs")
	require.NoError(t, <-result)
}
