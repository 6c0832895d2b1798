package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// Tenants 1 to 3 move at the same time, one of them in the opposite direction. Tenants 4 and 5 never move.
var (
	initialCellNumbers = map[int]int{1: 1, 2: 1, 3: 2, 4: 1, 5: 2}
	movingTenantIDs    = []int{1, 2, 3}
)

func getTenantKey(tenantID int) domain.TenantKey { return domain.TenantKey(strconv.Itoa(tenantID)) }

func getOtherCell(name string) string {
	return map[string]string{"cell-1": "cell-2", "cell-2": "cell-1"}[name]
}

// environment is a cluster under load.
type environment struct {
	*testcluster.Cluster
	*recorder
	t      *testing.T
	owners map[int][]string
	// rollbackCounts has each tenant's commits that never took effect. Each uses two epochs.
	rollbackCounts map[int]int
	outages        []period
	// onCollision and limits apply to every move that starts.
	onCollision cellshiftv1.CollisionPolicy
	limits      *cellshiftv1.Limits
}

func newEnvironment(t *testing.T, options ...testcluster.Option) *environment {
	e := newUnregisteredEnvironment(t, options...)
	e.RegisterGuardedCells(tenancyFile)
	return e
}

func newUnregisteredEnvironment(t *testing.T, options ...testcluster.Option) *environment {
	e := &environment{Cluster: testcluster.Start(t, options...), recorder: &recorder{writeCounts: map[int]int{}}, t: t, owners: map[int][]string{}, rollbackCounts: map[int]int{}}
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		pgtest.Exec(t, e.GetAdminDSN(cellNumber), fmt.Sprintf("ALTER DATABASE app SET app.cell = '%s'", e.GetCellName(cellNumber)))
	}
	e.ExecOnCells(schemaSQL)
	for tenantID, cellNumber := range initialCellNumbers {
		pgtest.Exec(t, e.GetAppDSN(cellNumber), fmt.Sprintf(
			"INSERT INTO organizations VALUES (%d); INSERT INTO counters SELECT %[1]d * 100 + g - 1, %[1]d FROM generate_series(1, %d) g", tenantID, countersPerTenant))
		e.owners[tenantID] = []string{string(e.GetCellName(cellNumber))}
	}
	return e
}

// startLoad gives each tenant clients on both routers, and each moving tenant a direct writer on both cells.
func (e *environment) startLoad() {
	e.t.Cleanup(func() { e.isStopping.Store(true) })
	for tenantID := range initialCellNumbers {
		for number := 1; number <= 2; number++ {
			dsn := e.GetTenantDSN(number, getTenantKey(tenantID))
			clients := []*client{{dsn: dsn, writeFraction: 0.7}, {dsn: dsn + "&cellshift.standby_reads=on", writeFraction: 0.2}}
			if tenantID <= len(movingTenantIDs) {
				clients = append(clients, &client{dsn: e.GetUnguardedDSN(number), isDirect: true, writeFraction: 1})
			}
			for index, c := range clients {
				c.tenantID, c.random = tenantID, rand.New(rand.NewPCG(uint64(tenantID), uint64(10*number+index)))
				e.startClient(c)
			}
		}
	}
	e.waitForWrites(1, 2, 3, 4, 5)
}

// waitForWrites returns when each tenant has had more writes acknowledged than can have been in flight.
func (e *environment) waitForWrites(tenantIDs ...int) {
	e.t.Helper()
	expectedCounts := map[int]int{}
	for _, tenantID := range tenantIDs {
		expectedCounts[tenantID] = e.getWriteCount(tenantID) + 20
	}
	e.WaitUntil(func(context.Context) error {
		for tenantID, expected := range expectedCounts {
			if count := e.getWriteCount(tenantID); count < expected {
				return fmt.Errorf("tenant %d has %d acknowledged writes, expected %d", tenantID, count, expected)
			}
		}
		return nil
	})
}

// recordOutage notes that a router or a cell, which is running again, failed after startTime.
func (e *environment) recordOutage(startTime time.Time) {
	e.waitForWrites(1, 2, 3, 4, 5)
	e.outages = append(e.outages, period{startTime, time.Now()})
}

func (e *environment) getOwner(tenantID int) string {
	return e.owners[tenantID][len(e.owners[tenantID])-1]
}

func (e *environment) getOwnerDSN(tenantID int) domain.DSN {
	return e.GetAdminDSN(map[string]int{"cell-1": 1, "cell-2": 2}[e.getOwner(tenantID)])
}

func (e *environment) startMoves(mode cellshiftv1.CutoverMode) {
	for _, tenantID := range movingTenantIDs {
		_, err := e.API.Operator.StartMove(e.t.Context(), &cellshiftv1.StartMoveRequest{
			Tenant: string(getTenantKey(tenantID)), Target: getOtherCell(e.getOwner(tenantID)),
			Options: &cellshiftv1.MoveOptions{Cutover: mode, OnCollision: e.onCollision, Limits: e.limits},
		})
		require.NoError(e.t, err)
	}
}

func (e *environment) requestForMoves(call func(context.Context, *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error)) {
	for _, tenantID := range movingTenantIDs {
		_, err := call(e.t.Context(), &cellshiftv1.MoveRequest{Tenant: string(getTenantKey(tenantID))})
		require.NoError(e.t, err)
	}
}

// waitForMoves waits until every moving tenant is in phase, and is writable on the expected owner.
func (e *environment) waitForMoves(phase cellshiftv1.Phase) {
	for _, tenantID := range movingTenantIDs {
		move := e.WaitForPhaseAfterFaults(getTenantKey(tenantID), phase)
		if phase == cellshiftv1.Phase_PHASE_MOVED {
			for _, attempt := range move.GetAttempts() {
				if attempt.GetRolledBack() {
					e.rollbackCounts[tenantID]++
				}
			}
			e.owners[tenantID] = append(e.owners[tenantID], getOtherCell(e.getOwner(tenantID)))
		}
		route := e.GetRoute(getTenantKey(tenantID))
		require.Equal(e.t, e.getOwner(tenantID), route.GetCell())
		require.EqualValues(e.t, len(e.owners[tenantID])+2*e.rollbackCounts[tenantID], route.GetEpoch())
	}
	e.waitForWrites(1, 2, 3, 4, 5)
}

// requireNoCopies requires that each cell has rows only of the tenants that it owns.
func (e *environment) requireNoCopies() {
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		var expected []int
		for tenantID := range e.owners {
			if e.getOwner(tenantID) == string(e.GetCellName(cellNumber)) {
				expected = append(expected, tenantID)
			}
		}
		require.ElementsMatch(e.t, expected, pgtest.QueryValue[[]int](e.t, e.GetAdminDSN(cellNumber),
			"SELECT ARRAY(SELECT id FROM organizations UNION SELECT organization_id FROM counters UNION SELECT counter_id / 100 FROM entries)"))
	}
}

// checkHistory stops the clients, reads each tenant's rows from its owner and requires that no promise was broken.
func (e *environment) checkHistory() history {
	e.stopClients()
	recorded := history{requests: e.requests, owners: e.owners, counterValues: map[int]int64{}, outages: e.outages}
	for tenantID := range e.owners {
		conn := pgtest.Connect(e.t, e.getOwnerDSN(tenantID))
		rows, _ := conn.Query(e.t.Context(), "SELECT counter_id, request_id, value, cell, written_at FROM entries WHERE counter_id / 100 = $1", tenantID)
		entries, err := pgx.CollectRows(rows, pgx.RowToStructByPos[entry])
		require.NoError(e.t, err)
		recorded.entries = append(recorded.entries, entries...)
		for counterID := tenantID * 100; counterID < tenantID*100+countersPerTenant; counterID++ {
			var value int64
			require.NoError(e.t, conn.QueryRow(e.t.Context(), "SELECT value FROM counters WHERE id = $1", counterID).Scan(&value))
			recorded.counterValues[counterID] = value
		}
	}
	e.t.Logf("%d cutovers; %s", len(movingTenantIDs)*(len(e.owners[1])-1), recorded.formatSummary())
	for broken, descriptions := range recorded.findViolations() {
		assert.Empty(e.t, descriptions[:min(3, len(descriptions))], "%d violations of: %s", len(descriptions), broken)
	}
	if slow := recorded.listSlowRequests(); *testcluster.ChecksTimeLimits {
		assert.Empty(e.t, slow[:min(3, len(slow))], "%d requests exceeded their time limit", len(slow))
	}
	return recorded
}
