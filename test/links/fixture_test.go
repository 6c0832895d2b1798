package links

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	moverName = "mover-1"
	// Tenants 1 and 2 stay on the cell of that number. The move of anchorTenant holds the slot, whose creation would wait for a schedule's writers.
	anchorTenant       tenantID = 3
	firstMovingTenant  tenantID = 10
	movingTenantCount           = 8
	historiesPerTenant          = 16
	maxReportedRows             = 3

	// progressTimeout bounds a wait for the mover, which can itself wait for a transaction of the schedule.
	progressTimeout = 2500 * time.Millisecond
)

// scheduledHistory is a history with the schedule under which it ran.
type scheduledHistory struct {
	*history
	schedule []event
}

// fixture moves several tenants at once, and changes their rows on ownerCell.
type fixture struct {
	t                   *testing.T
	cluster             *testcluster.Cluster
	random              *rand.Rand
	tenants             []tenantID
	ownerCell, copyCell int
	heartbeat           int
	// histories has those since the last change of owner, by their first key.
	histories                     map[rowKey]scheduledHistory
	lastFirstKey                  rowKey
	operationCount, acceptedCount int
}

func newFixture(t *testing.T, seed uint64) *fixture {
	nameHash := fnv.New64()
	_, _ = nameHash.Write([]byte(t.Name()))
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, nameHash.Sum64())), ownerCell: 1, copyCell: 2, histories: map[rowKey]scheduledHistory{}}
	f.cluster = testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithSetting("max_connections", "500"), testcluster.WithSetting("max_locks_per_transaction", "256"))
	schema, tenancyFile := formatDefinitions()
	f.cluster.ExecOnCells(schema)
	f.execute(2, listStableRows(2))
	for index := range tenantID(movingTenantCount) {
		f.tenants = append(f.tenants, firstMovingTenant+index)
	}
	for _, tenant := range append([]tenantID{1, anchorTenant}, f.tenants...) {
		f.execute(1, listStableRows(tenant))
	}
	f.cluster.RegisterCells(tenancyFile)
	f.startMove(anchorTenant)
	f.cluster.WaitForPhase(anchorTenant.getKey(), cellshiftv1.Phase_PHASE_READY)
	return f
}

func (tenant tenantID) getKey() domain.TenantKey { return domain.TenantKey(fmt.Sprint(int(tenant))) }

func (f *fixture) execute(cell int, statements []string) {
	pgtest.Exec(f.t, f.cluster.GetAppDSN(cell), strings.Join(statements, ";"))
}

// runBatch runs new histories of every moving tenant under one schedule, and calls change at a random step of it unless that is nil.
func (f *fixture) runBatch(change func()) {
	operationCount := 2 + f.random.IntN(levelCount-1)
	schedule := generateSchedule(f.random, operationCount, change != nil)
	histories := f.generateHistories(operationCount, schedule)
	f.waitForRounds() // The initial rows must not share a round with the operations.

	sessions := map[int]*pgx.Conn{}
	for _, step := range schedule {
		session := sessions[step.transactionIndex]
		switch step.kind {
		case beginReadCommitted, beginRepeatableRead:
			sessions[step.transactionIndex] = pgtest.Connect(f.t, f.cluster.GetAppDSN(f.ownerCell))
			_, err := sessions[step.transactionIndex].Exec(f.t.Context(), string(step.kind)+"; SET lock_timeout = 2; SET cellshift.max_wait_ms = 0; SELECT FROM organizations")
			require.NoError(f.t, err)
		case executeOperation:
			var operations []string
			for _, h := range histories {
				operations = append(operations, h.operations[step.operationIndex])
			}
			acceptedCount := f.runOperations(session, operations)
			f.operationCount, f.acceptedCount = f.operationCount+len(operations), f.acceptedCount+acceptedCount
		case commitTransaction:
			if _, err := session.Exec(f.t.Context(), "COMMIT"); !pg.HasCode(err, pgerrcode.SerializationFailure) {
				require.NoError(f.t, err)
			}
			require.NoError(f.t, session.Close(f.t.Context()))
		case waitForRounds:
			f.waitForRounds()
		case changeMoves:
			change()
		}
	}
}

// generateHistories also inserts their initial rows.
func (f *fixture) generateHistories(operationCount int, schedule []event) (histories []*history) {
	// A row below an absent parent is logged for every moving tenant, so half of the batches have none.
	kindCount := chooseItem(f.random, deleteRow, operationKindCount)
	// So is a parent from which rows can fall back.
	batchFamilies := chooseItem(f.random, families, slices.DeleteFunc(slices.Clone(families), func(candidate family) bool { return candidate.hasFallback }))
	var initialRows []string
	for _, tenant := range f.tenants {
		kinds, family := chooseKinds(f.random, operationCount, kindCount), chooseItem(f.random, batchFamilies...)
		for range historiesPerTenant {
			f.lastFirstKey += keysPerHistory
			h := &history{family: family, tenant: tenant, neighbour: tenantID(f.ownerCell), firstKey: f.lastFirstKey}
			h.generateInitialRows(f.random)
			h.generateOperations(f.random, kinds)
			histories, initialRows = append(histories, h), append(initialRows, h.initialRows...)
			f.histories[h.firstKey] = scheduledHistory{h, schedule}
		}
	}
	f.execute(f.ownerCell, initialRows)
	return histories
}

// waitForProgress returns whether isDone has become true within progressTimeout.
func waitForProgress(isDone func() bool) bool {
	for deadline := time.Now().Add(progressTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// waitForRounds waits for two rounds of each job. The second follows every wait of the first that no transaction delays.
func (f *fixture) waitForRounds() {
	if _, err := f.cluster.API.Operator.GetMove(f.t.Context(), &cellshiftv1.MoveRequest{Tenant: string(firstMovingTenant.getKey())}); err != nil {
		return // The moves have not started.
	}
	owner, copied := pgtest.Connect(f.t, f.cluster.GetAppDSN(f.ownerCell)), pgtest.Connect(f.t, f.cluster.GetAppDSN(f.copyCell))
	defer func() { require.NoError(f.t, errors.Join(owner.Close(f.t.Context()), copied.Close(f.t.Context()))) }()
	for range 2 {
		f.heartbeat++
		// A sealed tenant's row is skipped.
		var operations []string
		for _, tenant := range f.tenants {
			operations = append(operations, fmt.Sprintf("UPDATE organizations SET heartbeat = %d WHERE id = %d", f.heartbeat, tenant))
		}
		f.executeScript(owner, "BEGIN; SET LOCAL cellshift.max_wait_ms = 0")
		expectedCount := f.runOperations(owner, operations)
		f.executeScript(owner, "COMMIT")
		if !waitForProgress(func() bool {
			var count int
			require.NoError(f.t, copied.QueryRow(f.t.Context(), "SELECT count(*) FROM organizations WHERE heartbeat = $1", f.heartbeat).Scan(&count))
			return count == expectedCount
		}) {
			return
		}
	}
}

func (f *fixture) startMove(tenant tenantID) {
	f.cluster.MustRun("move", "start", string(tenant.getKey()), "--to", "cell-2", "--cutover", "manual", "--unthrottled")
}

func (f *fixture) startMoves() {
	for _, tenant := range f.tenants {
		f.startMove(tenant)
	}
	waitForProgress(func() bool {
		return !slices.ContainsFunc(f.tenants, func(tenant tenantID) bool {
			return f.cluster.GetMove(tenant.getKey()).GetPhase() < cellshiftv1.Phase_PHASE_COPYING
		})
	})
}

func (f *fixture) requireReadyMoves() {
	for _, tenant := range f.tenants {
		f.cluster.WaitForPhase(tenant.getKey(), cellshiftv1.Phase_PHASE_READY)
	}
	f.waitForRounds()
}

func (f *fixture) restartMover() {
	f.cluster.Restart(moverName)
	f.waitForRounds()
}

func (f *fixture) restartMoverWithoutSlot() {
	conn := pgtest.Connect(f.t, f.cluster.GetAdminDSN(f.ownerCell))
	f.cluster.WaitUntil(func(ctx context.Context) error {
		_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'logical'")
		return err
	})
	f.restartMover()
}

func (f *fixture) requestCutovers() { f.requestFlips(f.cluster.API.Operator.CutoverMove) }
func (f *fixture) requestReverts()  { f.requestFlips(f.cluster.API.Operator.RevertMove) }

func (f *fixture) requestFlips(request func(context.Context, *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error)) {
	for _, tenant := range f.tenants {
		_, err := request(f.t.Context(), &cellshiftv1.MoveRequest{Tenant: string(tenant.getKey())})
		require.NoError(f.t, err)
	}
	waitForProgress(func() bool {
		return !slices.ContainsFunc(f.tenants, func(tenant tenantID) bool {
			return f.cluster.GetRoute(tenant.getKey()).GetCell() != string(f.cluster.GetCellName(f.copyCell))
		})
	})
}

// readRows returns the stable rows and those of f.histories.
func (f *fixture) readRows(cell int) rowSet {
	conn, rows := pgtest.Connect(f.t, f.cluster.GetAppDSN(cell)), rowSet{}
	for _, family := range families {
		for _, table := range family.listTables() {
			result, _ := conn.Query(f.t.Context(), "SELECT id, coalesce(tenant, 0), coalesce(parent, 0), version FROM "+table) // CollectRows reports the error.
			tableRows, err := pgx.CollectRows(result, pgx.RowToStructByPos[row])
			require.NoError(f.t, err)
			for _, tableRow := range tableRows {
				if _, isCurrent := f.findHistory(tableRow.Key); isCurrent || tableRow.Key < 0 {
					rows[tableRow.Key] = tableRow
				}
			}
		}
	}
	return rows
}

func (f *fixture) findHistory(key rowKey) (scheduledHistory, bool) {
	h, exists := f.histories[key-key%keysPerHistory]
	return h, exists
}

// requireMovedRows waits for the requested flips. The new owner must have exactly the moving tenants' rows, and the previous one must be unchanged.
func (f *fixture) requireMovedRows() {
	expected := f.readRows(f.ownerCell)
	for _, tenant := range f.tenants {
		f.cluster.WaitForMove(tenant.getKey(), func(move *cellshiftv1.Move) bool {
			require.NotEqual(f.t, cellshiftv1.Phase_PHASE_FAILED, move.GetPhase(), move.GetError())
			return move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED && move.GetTarget() == string(f.cluster.GetCellName(f.copyCell))
		})
	}
	actual := f.readRows(f.copyCell)
	var problems []string
	for _, h := range f.histories {
		for key := h.firstKey; key < h.firstKey+keysPerHistory; key++ {
			var expectedRow row
			if slices.Contains(f.tenants, expected.findOwner(key)) {
				expectedRow = expected[key]
			}
			if actual[key] != expectedRow {
				problems = append(problems, fmt.Sprintf("the owner has %+v instead of %+v\n%v\nschedule: %v", actual[key], expectedRow, h.history, h.schedule))
				break
			}
		}
	}
	require.Empty(f.t, strings.Join(problems[:min(len(problems), maxReportedRows)], "\n\n"), "%d of %d histories are wrong", len(problems), len(f.histories))
	for _, tenant := range f.tenants {
		f.cluster.MustRun("move", "audit", string(tenant.getKey()))
	}
	require.Equal(f.t, expected, f.readRows(f.ownerCell), "the rows of the previous owner have changed")
	f.t.Logf("%d histories; %d of %d operations were accepted", len(f.histories), f.acceptedCount, f.operationCount)
	require.Greater(f.t, f.acceptedCount, f.operationCount/3)

	f.ownerCell, f.copyCell, f.acceptedCount, f.operationCount = f.copyCell, f.ownerCell, 0, 0
	clear(f.histories)
}
