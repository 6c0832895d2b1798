package global_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	clientCount = 4
	// firstKey is above the IDs of the seeded users.
	firstKey         = 100
	deletionInterval = 500 * time.Millisecond
)

// Each statement yields the row's version, or no row.
var statements = map[history.GlobalKind]string{
	history.GlobalInsert:     "INSERT INTO users (id, email) VALUES ($1::int, $1::int) RETURNING version",
	history.GlobalUpdate:     "UPDATE users SET version = version + 1 WHERE id = $1 RETURNING version",
	history.GlobalDelete:     "DELETE FROM users WHERE id = $1 RETURNING version",
	history.GlobalHomeRead:   "SELECT version FROM users WHERE id = $1",
	history.GlobalTenantRead: "SELECT version FROM users WHERE id = $1",
	history.GlobalReference: `WITH added AS (INSERT INTO members (org, user_id) VALUES (current_setting('cellshift.tenant')::int, $1) RETURNING id)
		INSERT INTO tasks (member_id) SELECT id FROM added RETURNING 0`,
}

// traffic uses a few recent users, on the home and in tenants 1 and 2, all through a router.
type traffic struct {
	cluster   *testcluster.Cluster
	start     time.Time
	cancel    context.CancelFunc
	clients   sync.WaitGroup
	latestKey atomic.Int32
	// insertions is read-locked by each insertion of latestKey. A deletion first advances that key, so no deleted key is inserted again.
	insertions        sync.RWMutex
	mutex             sync.Mutex
	operations        []history.GlobalOperation
	referenceCounts   [3]atomic.Int64
	unexpectedFailure error
}

func startTraffic(t *testing.T, c *testcluster.Cluster) *traffic {
	started := &traffic{cluster: c, start: time.Now()}
	started.latestKey.Store(firstKey)
	ctx, cancel := context.WithCancel(t.Context())
	started.cancel = cancel
	t.Cleanup(started.stop)
	for index := range clientCount {
		started.clients.Go(func() { started.runClient(ctx, index) })
	}
	return started
}

func (traffic *traffic) stop() {
	traffic.cancel()
	traffic.clients.Wait()
}

func (traffic *traffic) runClient(ctx context.Context, index int) {
	random, conns, deletionTime := rand.New(rand.NewPCG(uint64(index), 1)), map[history.TenantID]*pgx.Conn{}, time.Now()
	defer func() {
		for _, conn := range conns {
			pg.Close(conn)
		}
	}()
	for pg.Sleep(ctx, 10*time.Millisecond) == nil {
		tenant, key := history.TenantID(1+random.IntN(2)), history.GlobalKey(max(firstKey, traffic.latestKey.Load()-random.Int32N(5)))
		kinds := []history.GlobalKind{history.GlobalTenantRead, history.GlobalUpdate, history.GlobalTenantRead, history.GlobalHomeRead}
		switch {
		case index == 0 && time.Since(deletionTime) > deletionInterval:
			kinds, deletionTime = []history.GlobalKind{history.GlobalReference, history.GlobalDelete, history.GlobalReference}, time.Now()
			traffic.insertions.Lock()
			traffic.latestKey.Add(1)
			traffic.insertions.Unlock()
		case random.IntN(4) == 0:
			traffic.insertions.RLock()
			kinds, key = []history.GlobalKind{history.GlobalReference, history.GlobalTenantRead}, history.GlobalKey(traffic.latestKey.Add(random.Int32N(2)))
			traffic.runOperation(context.WithoutCancel(ctx), conns, history.GlobalOperation{Kind: history.GlobalInsert, Key: key})
			traffic.insertions.RUnlock()
		}
		for _, kind := range kinds {
			operation := history.GlobalOperation{Kind: kind, Key: key}
			if kind >= history.GlobalTenantRead {
				operation.Tenant = tenant
			}
			traffic.runOperation(context.WithoutCancel(ctx), conns, operation)
		}
	}
}

// runOperation uses conns[0] for the home.
func (traffic *traffic) runOperation(ctx context.Context, conns map[history.TenantID]*pgx.Conn, operation history.GlobalOperation) {
	ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
	defer cancel()
	if conn := conns[operation.Tenant]; conn == nil || conn.IsClosed() {
		name := domain.TenantKey("cell:cell-1")
		if operation.Tenant != 0 {
			name = domain.TenantKey(operation.Tenant.String())
		}
		conn, err := pgx.Connect(ctx, string(traffic.cluster.GetTenantDSN(1, name)))
		if err != nil {
			return
		}
		conns[operation.Tenant] = conn
	}
	operation.Start = time.Since(traffic.start)
	err := conns[operation.Tenant].QueryRow(ctx, statements[operation.Kind], int32(operation.Key)).Scan(&operation.Version)
	operation.End, operation.Found = time.Since(traffic.start), err == nil
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	switch {
	case err == nil || errors.Is(err, pgx.ErrNoRows) || pg.HasCode(err, pgerrcode.ForeignKeyViolation):
	case pg.HasCode(err, pgerrcode.UniqueViolation, pgerrcode.SerializationFailure, pgerrcode.CannotConnectNow, pgerrcode.DeadlockDetected):
		operation.Outcome = history.OutcomeRefused
	case conns[operation.Tenant].IsClosed():
		operation.Outcome = history.OutcomeUnknown
	default:
		operation.Outcome, traffic.unexpectedFailure = history.OutcomeUnknown, fmt.Errorf("%+v: %w", operation, err)
	}
	if operation.Kind == history.GlobalReference && operation.Found {
		traffic.referenceCounts[operation.Tenant].Add(1)
	}
	traffic.operations = append(traffic.operations, operation)
}

// waitForReferences returns when both tenants have referenced further users.
func (traffic *traffic) waitForReferences() {
	for tenant := 1; tenant <= 2; tenant++ {
		expected := traffic.referenceCounts[tenant].Load() + 5
		traffic.cluster.WaitUntil(func(context.Context) error {
			if count := traffic.referenceCounts[tenant].Load(); count < expected {
				return fmt.Errorf("tenant %d has %d references, expected %d", tenant, count, expected)
			}
			return nil
		})
	}
}

func (traffic *traffic) stopAndCheck(t *testing.T, cellCount int) {
	traffic.stop()
	require.NoError(t, traffic.unexpectedFailure)
	final := history.GlobalState{ReferenceCounts: map[history.GlobalKey]int64{}}
	for number := 1; number <= cellCount; number++ {
		waitForGlobalTables(traffic.cluster, number)
		dsn := traffic.cluster.GetAppDSN(number)
		final.Versions = append(final.Versions, queryCounts(t, dsn, "SELECT id, version FROM users"))
		for key, count := range queryCounts(t, dsn, "SELECT user_id, count(*) FROM members JOIN tasks ON member_id = members.id GROUP BY 1") {
			final.ReferenceCounts[key] += count
		}
		requireValidForeignKeys(t, dsn)
	}
	report := history.CheckGlobal(traffic.operations, final)
	require.NoError(t, report.GetError())
	t.Logf("checked %d operations on %d users", report.OperationCount, report.RowCount)
}
