package collisions

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

var raceSeedCount = flag.Uint64("race-seeds", 3, "number of moves in each case of TestRandomKeyRaces")

// The tenant and three neighbours race for eight parent keys. Most moves fail, but none may lose or leave a row.
func TestRandomKeyRaces(t *testing.T) {
	t.Parallel()
	for _, isTree := range []bool{false, true} {
		t.Run(fmt.Sprint("tree=", isTree), func(t *testing.T) {
			t.Parallel()
			ddl, tenancyFile := danglingDDL, danglingTenancy
			if isTree {
				ddl += `; ALTER TABLE proj ALTER org DROP NOT NULL, ADD parent int`
				tenancyFile += "  proj: {any_of: [{parent: {column: parent, table: proj}}, {column: org}]}\n"
			}
			c := startCluster(t, ddl, "", "", tenancyFile)
			var commitCount, refusalCount, failureCount int
			for seed := range *raceSeedCount {
				c.ExecOnCells(`DELETE FROM note; DELETE FROM label; DELETE FROM proj`)
				startManualMove(c)
				var group sync.WaitGroup
				var mutex sync.Mutex
				expected := []string{}
				for worker := range 4 {
					random := rand.New(rand.NewPCG(seed, uint64(worker)))
					conn := pgtest.Connect(t, c.GetAppDSN(min(worker+1, 2)))
					group.Go(func() {
						defer pg.Close(conn)
						for step := range 12 {
							key, id := random.IntN(8), worker*1000+step
							delay := time.Duration(random.IntN(100)) * time.Millisecond
							if worker == 0 {
								statements := []string{`INSERT INTO proj VALUES (%[1]d, 1), ((%[1]d + 1) %% 8, 1), ((%[1]d + 2) %% 8, 1) ON CONFLICT DO NOTHING; INSERT INTO note VALUES (%[2]d, %[1]d)`, `DELETE FROM proj WHERE id = %[1]d`, `INSERT INTO label VALUES (%[2]d, %[1]d, 1)`}
								if isTree {
									statements = append(statements, `INSERT INTO proj SELECT %[1]d, NULL, id FROM proj LIMIT 1 ON CONFLICT DO NOTHING`)
								}
								assert.NoError(t, executeScript(t, conn, fmt.Sprintf(statements[random.IntN(len(statements))], key, id)))
								time.Sleep(delay * time.Duration(step) / 8)
								continue
							}
							operation := random.IntN(5)
							statement := []string{`INSERT INTO note VALUES (%[2]d, %[1]d)`, `INSERT INTO label VALUES (%[2]d, %[1]d, 9)`,
								`INSERT INTO proj VALUES (%[1]d, 9); INSERT INTO note VALUES (%[2]d, %[1]d); DELETE FROM proj WHERE id = %[1]d`,
								`INSERT INTO proj VALUES (%[1]d, 9)`, `DELETE FROM proj WHERE org = 9 AND id >= %[1]d`}[operation]
							err := executeScript(t, conn, "BEGIN ISOLATION LEVEL "+isolationLevels[worker-1]+"; SELECT 1")
							time.Sleep(delay / 2)
							if err == nil {
								err = executeScript(t, conn, fmt.Sprintf(statement, key, id))
							}
							time.Sleep(delay)
							if commitError := executeScript(t, conn, "COMMIT"); err == nil {
								err = commitError
							}
							mutex.Lock()
							if err != nil {
								refusalCount++
								assert.Regexp(t, "40001|23505", err.Error())
							} else {
								commitCount++
								if operation < 3 {
									expected = append(expected, fmt.Sprintf("0 (%d)", id))
								}
							}
							mutex.Unlock()
						}
					})
				}
				group.Wait()
				if endMove(c).GetError() != "" {
					failureCount++
				}
				actual := readRows(t, c.GetAdminDSN(2), `SELECT id FROM label UNION ALL SELECT id FROM note`)
				require.Subset(t, actual, expected, "seed %d deleted a neighbour's row", seed)
				assert.Empty(t, readRows(t, c.GetAdminDSN(2), `SELECT * FROM label WHERE id < 1000`, `SELECT * FROM note WHERE id < 1000`,
					`SELECT * FROM proj WHERE org IS DISTINCT FROM 9`), "seed %d left a tenant's row", seed)
			}
			t.Logf("%d failed moves, %d commits, %d refusals", failureCount, commitCount, refusalCount)
		})
	}
}
