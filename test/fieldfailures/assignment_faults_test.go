package fieldfailures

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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// Each of the users from firstUnusedID on has one token, and no membership at first.
	firstUnusedID   = 1000
	unusedUserCount = 20_000
	// writeWindow is how many users around the latest membership the writers use.
	writeWindow = 4
	// With membershipInterval, the users last for five minutes.
	membershipInterval = 30 * time.Millisecond
)

var writerIsolationLevels = []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead, pgx.Serializable}

// assignmentTraffic makes tenants 1 and 2 reference unused users, one after the other, through the router. Direct
// connections that name no tenant meanwhile increment the counters of those users and their tokens, on both cells.
type assignmentTraffic struct {
	f         *fixture
	isStopped atomic.Bool
	clients   sync.WaitGroup
	// latestIndex is that of the last user that a tenant has tried to reference.
	latestIndex atomic.Int64
	// The acknowledged writes, by user index. owners has the tenant of the user's membership, or 0.
	loginCounts, useCounts, owners [unusedUserCount]atomic.Int64
}

func startAssignmentTraffic(t *testing.T) *assignmentTraffic {
	app := exclusiveApplication
	app.schema += "; ALTER TABLE tokens ADD use_count int NOT NULL DEFAULT 0"
	app.sourceRows += fmt.Sprintf(`; INSERT INTO users (id) SELECT generate_series(%d, %d);
		INSERT INTO tokens SELECT id, id FROM users WHERE id >= %[1]d; ANALYZE users, tokens`, firstUnusedID, firstUnusedID+unusedUserCount-1)
	traffic := &assignmentTraffic{f: newFixture(t, app, func(options *local.Options) { options.Movers = 2 })}
	// It is registered last, so that the clients stop before their connections close.
	defer t.Cleanup(traffic.stopClients)
	for tenant := int64(1); tenant <= 2; tenant++ {
		conn := pgtest.Connect(t, traffic.f.GetTenantDSN(1, domain.TenantKey(fmt.Sprint(tenant))))
		traffic.runClient(func() error { return traffic.addMembership(t.Context(), conn, tenant) })
	}
	for _, cellNumber := range []int{source, target} {
		for _, level := range writerIsolationLevels {
			conn := pgtest.Connect(t, traffic.f.GetAppDSN(cellNumber))
			traffic.runClient(func() error { return traffic.incrementCounter(t.Context(), conn, level) })
		}
	}
	return traffic
}

func (traffic *assignmentTraffic) runClient(runTransaction func() error) {
	traffic.clients.Go(func() {
		for !traffic.isStopped.Load() {
			err := runTransaction()
			if errors.Is(err, context.Canceled) || !pg.HasCode(err, pgerrcode.SerializationFailure) && !assert.NoError(traffic.f.t, err) {
				return
			}
		}
	})
}

func (traffic *assignmentTraffic) stopClients() {
	traffic.isStopped.Store(true)
	traffic.clients.Wait()
}

// addMembership has no effect if the user is not on the tenant's cell.
func (traffic *assignmentTraffic) addMembership(ctx context.Context, conn *pgx.Conn, tenant int64) error {
	index := traffic.latestIndex.Add(1)
	if index+1 >= unusedUserCount {
		return errors.New("all users are in use")
	}
	tag, err := conn.Exec(ctx, "INSERT INTO memberships SELECT id, $2, id FROM users WHERE id = $1", firstUnusedID+index, tenant)
	if err == nil && tag.RowsAffected() == 1 {
		traffic.owners[index].Store(tenant)
	}
	return errors.Join(err, pg.Sleep(ctx, membershipInterval))
}

// incrementCounter keeps its transaction open before and after the write, so that an assignment can fall on either side.
func (traffic *assignmentTraffic) incrementCounter(ctx context.Context, conn *pgx.Conn, level pgx.TxIsoLevel) error {
	index := min(unusedUserCount-1, max(0, traffic.latestIndex.Load()+1-rand.Int64N(writeWindow)))
	sql, counter := "UPDATE users SET login_count = login_count + 1 WHERE id = $1", &traffic.loginCounts[index]
	if rand.IntN(2) == 0 {
		sql, counter = "UPDATE tokens SET use_count = use_count + 1 WHERE id = $1", &traffic.useCounts[index]
	}
	var rowCount int64
	err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: level}, func(transaction pgx.Tx) error {
		const sleepSQL = "SELECT pg_sleep(0.05 * random() ^ 3)"
		if _, err := transaction.Exec(ctx, sleepSQL); err != nil {
			return err
		}
		tag, err := transaction.Exec(ctx, sql, firstUnusedID+index)
		rowCount = tag.RowsAffected()
		if err == nil {
			_, err = transaction.Exec(ctx, sleepSQL)
		}
		return err
	})
	if err == nil {
		counter.Add(rowCount)
	}
	return err
}

// requireAcknowledgedWrites requires that each user is on one cell, with exactly its acknowledged writes. Both tenants must be purged.
func (traffic *assignmentTraffic) requireAcknowledgedWrites() {
	f := traffic.f
	query := fmt.Sprintf(`SELECT users.id, login_count, use_count, coalesce(organization_id, 0) FROM users
		FULL JOIN tokens ON tokens.user_id = users.id FULL JOIN memberships ON memberships.user_id = users.id
		WHERE coalesce(users.id, tokens.id, memberships.id) >= %d`, firstUnusedID)
	copyCounts := map[string]int{}
	for _, row := range append(f.listRows(source, query), f.listRows(target, query)...) {
		copyCounts[row]++
	}
	var writeCount, membershipCount int64
	for index := range unusedUserCount {
		logins, uses, owner := traffic.loginCounts[index].Load(), traffic.useCounts[index].Load(), traffic.owners[index].Load()
		row := fmt.Sprintf("(%d,%d,%d,%d)", firstUnusedID+index, logins, uses, owner)
		if copyCounts[row] != 1 {
			userQuery := fmt.Sprintf("%s AND coalesce(users.id, tokens.id, memberships.id) = %d", query, firstUnusedID+index)
			require.FailNow(f.t, "lost or duplicated write", "expected one (id, login_count, use_count, organization_id) = %s; the source has %v, and the target %v",
				row, f.listRows(source, userQuery), f.listRows(target, userQuery))
		}
		delete(copyCounts, row)
		writeCount, membershipCount = writeCount+logins+uses, membershipCount+min(owner, 1)
	}
	require.Empty(f.t, copyCounts)
	require.Positive(f.t, writeCount)
	f.t.Logf("%d acknowledged increments, %d memberships", writeCount, membershipCount)
}

// Two tenants move at once, and one of them back. Their mover is killed or suspended in a step of an assignment, and another takes over.
func TestAssignmentsSurviveAMoverFault(t *testing.T) {
	t.Parallel()
	for _, point := range []failpoint.Name{"assignment/after-request", "assignment/before-commit", "assignment/after-commit"} {
		for _, action := range []string{"kill", "stop"} {
			t.Run(string(point)+"/"+action, func(t *testing.T) {
				t.Parallel()
				traffic := startAssignmentTraffic(t)
				first := traffic.f
				second := &fixture{Cluster: first.Cluster, t: t, tenant: "2"}
				first.MustRun("movers", "drain", "mover-2")
				for _, f := range []*fixture{first, second} {
					f.runMoveCommand("start", "--to", "cell-2", "--cutover", "manual")
				}
				first.waitForPhase(cellshiftv1.Phase_PHASE_READY)
				second.waitForPhase(cellshiftv1.Phase_PHASE_READY)
				first.MustRun("movers", "drain", "mover-2", "--cancel")
				first.ArmFailpoint(moverName, point, action)
				first.WaitForFailpoint(point)
				first.requestCutover()
				second.requestCutover()
				first.waitForCutover()
				second.waitForCutover()
				if action == "stop" {
					first.Resume(moverName)
				}
				first.runMoveCommand("revert")
				first.runMoveCommand("purge")
				second.runMoveCommand("purge")
				traffic.stopClients()
				traffic.requireAcknowledgedWrites()
			})
		}
	}
}
