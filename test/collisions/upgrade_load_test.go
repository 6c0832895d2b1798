package collisions

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// The sessions have cached the previous release's functions and filter.
func TestUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	for _, isSuperuser := range []bool{true, false} {
		t.Run(fmt.Sprint("superuser=", isSuperuser), func(t *testing.T) {
			t.Parallel()
			c := startFormat2Release(t, `INSERT INTO proj VALUES (5, 1), (6, 2)`, isSuperuser)
			startManualMove(c)
			var group sync.WaitGroup
			var isStopped atomic.Bool
			var nextID atomic.Int64
			defer group.Wait()
			defer isStopped.Store(true)
			for _, writer := range []struct {
				cellNumber int
				sql        string
				isRefused  bool
			}{
				{1, `INSERT INTO note VALUES (%d, 5)`, false},
				{1, `INSERT INTO proj VALUES (%d, 1); SELECT pg_sleep(0.02); INSERT INTO label VALUES (%[1]d, 5, 1)`, false},
				{1, `INSERT INTO proj VALUES (-%d, 2); SELECT pg_sleep(0.02); DELETE FROM proj WHERE id = -%[1]d`, false},
				{2, `INSERT INTO proj VALUES (-%d, 9); SELECT pg_sleep(0.02); DELETE FROM proj WHERE id = -%[1]d`, false},
				{1, `INSERT INTO proj VALUES (%d, 9)`, true},
				{2, `INSERT INTO note VALUES (%d, 5)`, true},
			} {
				conn := pgtest.Connect(t, c.GetAppDSN(writer.cellNumber))
				group.Go(func() {
					for errorCount := 0; !isStopped.Load() && errorCount < 3; {
						err := executeScript(t, conn, "SELECT pg_sleep(0.002);"+fmt.Sprintf(writer.sql, 100+nextID.Add(1)))
						if writer.isRefused && !assert.ErrorContains(t, err, "40001", writer.sql) || !writer.isRefused && !assert.NoError(t, err, writer.sql) {
							errorCount++
						}
					}
				})
			}
			upgradeCluster(t, c, func() {})
			waitForCurrentFence(t, c, 1)
			isStopped.Store(true)
			group.Wait()
			queries := []string{"SELECT * FROM proj WHERE org = 1", "TABLE label", "TABLE note"}
			c.MustRun("move", "cutover", "1")
			require.Equal(t, readRows(t, c.GetAdminDSN(1), queries...), readRows(t, c.GetAdminDSN(2), queries...))
			require.Empty(t, c.GetMove(movingTenant).GetProgress().GetVerification().GetMismatches())
			t.Logf("%d writes", nextID.Load())
		})
	}
}
