package connquota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
)

func TestBudgetLeavesConnectionsForACutover(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ limit, cellshiftCount, expectedBudget int }{
		{57, 5, 35},     // Without a move, the reserve has room for one.
		{57, 16, 31},    // A move that holds 16 connections before its cutover can hold 24 during it.
		{597, 120, 448}, // The headroom exceeds the burst.
	} {
		usage := pg.ConnectionUsage{Limit: test.limit, CellshiftCount: test.cellshiftCount}
		require.EqualValues(t, test.expectedBudget, new(account).recordUsage(usage, time.Unix(1, 0), 1, nil).GetBudget(), "%+v", usage)
	}
}
