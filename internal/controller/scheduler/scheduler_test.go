package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestWindowContains(t *testing.T) {
	t.Parallel()
	// 2026-01-02 is a Friday.
	for _, test := range []struct {
		window, moment string
		isExpected     bool
	}{
		{"02:00-04:00", "2026-01-02T02:00:00Z", true},
		{"02:00-04:00", "2026-01-02T04:00:00Z", false},
		{"Mon-Fri 22:00-04:00", "2026-01-03T03:59:00Z", true},
		{"Mon-Fri 22:00-04:00", "2026-01-03T22:30:00Z", false},
		{"Mon-Fri 22:00-04:00", "2026-01-05T03:00:00Z", false},
		{"Fri-Mon 00:00-24:00", "2026-01-04T23:59:00Z", true},
		{"tue,THU 00:00-24:00", "2026-01-02T12:00:00Z", false},
		{"Sat 00:00-01:00 Europe/Berlin", "2026-01-02T23:30:00Z", true},
		{"Sat 00:00-01:00 Europe/Berlin", "2026-07-03T23:30:00Z", false},
	} {
		window, err := ParseWindow(test.window)
		require.NoError(t, err)
		moment, err := time.Parse(time.RFC3339, test.moment)
		require.NoError(t, err)
		require.Equal(t, test.isExpected, window.Contains(moment), "%s at %s", test.window, test.moment)
	}
	for _, invalid := range []string{"", "nightly", "25:00-26:00", "Funday 01:00-02:00", "01:00-02:00 Mars/Olympus"} {
		_, err := ParseWindow(invalid)
		require.ErrorContains(t, err, "cutover window")
	}
}

func newTenants(cell string, sizes ...int64) (tenants []*cellshiftv1.Tenant) {
	for _, size := range sizes {
		tenants = append(tenants, &cellshiftv1.Tenant{Route: &cellshiftv1.Route{Tenant: fmt.Sprint(cell, size), Cell: cell}, SizeBytes: size})
	}
	return tenants
}

func TestRebalanceEvensOutCellsAndThenStops(t *testing.T) {
	t.Parallel()
	loads := map[string]float64{"a": 120, "b": 0, "c": 0}
	proposals := ProposeRebalance(newTenants("a", 40, 30, 25, 15, 10), loads, cellshiftv1.LoadMetric_LOAD_METRIC_SIZE, 10)
	require.Len(t, proposals, 3)
	require.Equal(t, map[string]float64{"a": 40, "b": 40, "c": 40}, loads)
	require.Empty(t, ProposeRebalance(newTenants("a", 100), map[string]float64{"a": 100, "b": 0}, cellshiftv1.LoadMetric_LOAD_METRIC_SIZE, 10),
		"moving the only tenant does not reduce the difference")
}

func TestDrainFillsTheSmallestTargetFirst(t *testing.T) {
	t.Parallel()
	sizes := map[string]float64{"b": 50, "c": 0}
	require.Len(t, ProposeDrain(newTenants("a", 10, 60, 20), sizes), 3)
	require.Equal(t, map[string]float64{"b": 70, "c": 70}, sizes)
}
