package machine

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgramNameHasTheSubcommandOrTheRole(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"cellshift router":    {"/usr/bin/cellshift", "router", "--listen", ":6432"},
		"postgres app":        {"postgres: app main 192.0.2.1(4711) idle"},
		"postgres cellshift":  {"postgres: cellshift_4f2a main 192.0.2.1(4712) COPY"},
		"postgres autovacuum": {"postgres: autovacuum worker main"},
		"pgbouncer":           {"pgbouncer", "/tmp/cell-1.ini"},
		"kernel":              nil,
	} {
		require.Equal(t, expected, getProgramName(arguments))
	}
}

func TestUsageCoversTheEnclosingSamples(t *testing.T) {
	monitor := &Monitor{samples: [][]sample{{
		{0, Counters{AvailableBytes: 1}},
		{time.Second, Counters{UserSeconds: 2, AvailableBytes: 9, ProgramSeconds: map[string]float64{"old": 2}}},
		{2 * time.Second, Counters{UserSeconds: 3, IdleSeconds: 1, AvailableBytes: 5}},
		{3 * time.Second, Counters{UserSeconds: 3, IdleSeconds: 3, SentBytes: 100, AvailableBytes: 7, ProgramSeconds: map[string]float64{"old": 2, "new": 1}}},
		{4 * time.Second, Counters{UserSeconds: 5, IdleSeconds: 3}},
	}}}
	usage, isKnown := monitor.GetUsage(0, 1500*time.Millisecond, 2500*time.Millisecond)
	require.True(t, isKnown)
	require.Equal(t, Usage{User: 0.25, Idle: 0.75, SentBytes: 50, MinAvailableBytes: 5, ProgramCores: map[string]float64{"old": 0, "new": 0.5}}, usage)
	_, isKnown = monitor.GetUsage(0, 5*time.Second, 6*time.Second)
	require.False(t, isKnown)
}

func TestExporterServesThisMachine(t *testing.T) {
	if _, err := os.Stat("/proc/diskstats"); err != nil {
		t.Skipf("%s has no /proc/diskstats", runtime.GOOS)
	}
	response := httptest.NewRecorder()
	new(Exporter).ServeHTTP(response, nil)
	require.Equal(t, http.StatusOK, response.Code, response.Body.String())
	var counters Counters
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &counters))
	require.Positive(t, counters.getCoreSeconds())
	require.Positive(t, counters.AvailableBytes)
}
