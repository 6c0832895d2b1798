// Package collisions tests moves between cells whose IDs overlap, on a cluster of real processes.
package collisions

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const movingTenant domain.TenantKey = "1"

// readRows returns the sorted rows of each query, as text.
func readRows(t *testing.T, dsn domain.DSN, queries ...string) []string {
	var selects []string
	for index, query := range queries {
		selects = append(selects, fmt.Sprintf("SELECT '%d ' || r::text FROM (%s) r", index, query))
	}
	return pgtest.QueryValue[[]string](t, dsn, "SELECT ARRAY("+strings.Join(selects, " UNION ALL ")+" ORDER BY 1)")
}

// requireFailure requires a command to exit with status 1 and to print each of expected.
func requireFailure(t *testing.T, result testcluster.Result, expected ...string) {
	require.Equal(t, 1, result.ExitCode, result.Stdout+result.Stderr)
	for _, text := range expected {
		require.Contains(t, result.Stdout+result.Stderr, text)
	}
}

// waitForValue waits until the boolean query is true.
func waitForValue(t *testing.T, c *testcluster.Cluster, dsn domain.DSN, query string) {
	conn := pgtest.Connect(t, dsn)
	c.WaitUntil(func(ctx context.Context) error {
		var isTrue bool
		if err := conn.QueryRow(ctx, query).Scan(&isTrue); err != nil || isTrue {
			return err
		}
		return fmt.Errorf("not true: %s", query)
	})
}
