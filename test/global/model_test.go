package global_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

var modelSeed = flag.Uint64("seed", 1, "the seed of the operations and faults in TestCellsEqualTheModel")

const (
	modelClientCount = 3
	usersPerClient   = 5
	stepsPerEvent    = 8
	homeName         = domain.TenantKey("cell:cell-1")

	// A deletion gives the user's members to the successor that merges has for it. progress makes each transaction on the home idempotent.
	// The counter of orgs keeps the evidence of a deletion that has reached a tenant twice or never.
	modelSchemaSQL = `CREATE TABLE orgs (id int PRIMARY KEY, removed_count int NOT NULL DEFAULT 0);
		CREATE TABLE progress (client int PRIMARY KEY, step int NOT NULL);
		CREATE TABLE users (id int PRIMARY KEY, email text NOT NULL UNIQUE);
		CREATE TABLE merges (user_id int PRIMARY KEY, successor_id int NOT NULL);
		CREATE TABLE tokens (user_id int PRIMARY KEY, step int NOT NULL);
		CREATE TABLE members (id int PRIMARY KEY, org int NOT NULL REFERENCES orgs, user_id int NOT NULL REFERENCES users ON DELETE CASCADE,
			inviter_id int REFERENCES users ON DELETE SET NULL);
		CREATE FUNCTION merge_member() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO members SELECT OLD.id, OLD.org, successor_id, nullif(OLD.inviter_id, user_id) FROM merges WHERE user_id = OLD.user_id; RETURN NULL; END $$;
		CREATE TRIGGER merge_member AFTER DELETE ON members FOR EACH ROW EXECUTE FUNCTION merge_member();
		CREATE FUNCTION count_removal() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE orgs SET removed_count = removed_count + 1 WHERE id = OLD.org; RETURN NULL; END $$;
		CREATE TRIGGER count_removal AFTER DELETE ON members FOR EACH ROW EXECUTE FUNCTION count_removal()`
	// PostgreSQL shows a table as empty in a snapshot that precedes its rewrite, so such a transaction must be repeated.
	checkStorageSQL = `PERFORM FROM users, tokens LIMIT 0;
		IF (SELECT count(*) FROM pg_class WHERE oid IN (to_regclass('users'), to_regclass('tokens')) AND relfilenode = pg_relation_filenode(oid)) < 2 THEN RAISE serialization_failure; END IF;`
	modelFile = "root: {table: orgs, key: id}\ndefault_columns: [org]\nglobal_home: cell-1\ntables: {users: global, merges: global, tokens: global, progress: global}\n"
)

type modelMember struct{ tenant, userID, inviterID int }

// modelClient is sequential and has users of its own, so it knows the result of each operation. An inviterID of 0 is NULL.
type modelClient struct {
	cluster *testcluster.Cluster
	index   int
	random  *rand.Rand
	conns   map[domain.TenantKey]*pgx.Conn
	step    atomic.Int64
	emails  map[int]string
	tokens  map[int]int64
	members map[int]modelMember
	// removedCounts has the number of deleted members, by tenant.
	removedCounts [3]int
	// deletionCounts has the number of deleted users, by slot. Each user of a slot has a new ID.
	deletionCounts [usersPerClient]int
}

// executeSQL repeats sql, which is idempotent, until it is acknowledged.
func (client *modelClient) executeSQL(ctx context.Context, name domain.TenantKey, sql string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
	defer cancel()
	for {
		if client.conns[name] == nil || client.conns[name].IsClosed() {
			client.conns[name], err = pgx.Connect(ctx, string(client.cluster.GetTenantDSN(1, name)))
		}
		if conn := client.conns[name]; conn != nil {
			if _, err = conn.Exec(ctx, sql); err == nil {
				return nil
			}
			if !conn.IsClosed() && !pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected, pgerrcode.CannotConnectNow) {
				return fmt.Errorf("%s: %w", sql, err)
			}
		}
		if pg.Sleep(ctx, 20*time.Millisecond) != nil {
			return fmt.Errorf("%s: %w", sql, err)
		}
	}
}

func (client *modelClient) writeHome(ctx context.Context, sql string) error {
	isolation := []string{"read committed", "repeatable read"}[client.random.IntN(2)]
	if isolation == "repeatable read" {
		sql = checkStorageSQL + sql
	}
	return client.executeSQL(ctx, homeName, fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL %s;
		DO $$ BEGIN UPDATE progress SET step = %[2]d WHERE client = %d AND step < %[2]d; IF FOUND THEN %[4]s END IF; END $$`,
		isolation, client.step.Load(), client.index, sql))
}

func (client *modelClient) getUserID(slot int) int {
	return 1 + slot + usersPerClient*(client.index+modelClientCount*client.deletionCounts[slot])
}

func (client *modelClient) insertUser(id int) string {
	client.emails[id] = fmt.Sprint(id, "-", client.step.Load())
	return fmt.Sprintf("INSERT INTO users (id, email) VALUES (%d, '%s');", id, client.emails[id])
}

// deleteUser merges the user into successorID, unless that is 0.
func (client *modelClient) deleteUser(id, successorID int) string {
	delete(client.emails, id)
	client.deletionCounts[(id-1)%usersPerClient]++
	for memberID, member := range client.members {
		if member.inviterID == id {
			member.inviterID = 0
		}
		if member.userID == id {
			member.userID = successorID
			client.removedCounts[member.tenant]++
		}
		if client.members[memberID] = member; member.userID == 0 {
			delete(client.members, memberID)
		}
	}
	return fmt.Sprintf("INSERT INTO merges SELECT %d, %d WHERE %[2]d <> 0; DELETE FROM users WHERE id = %[1]d;", id, successorID)
}

func (client *modelClient) runStep(ctx context.Context) error {
	step := client.step.Add(1)
	slot := client.random.IntN(usersPerClient)
	id, otherID := client.getUserID(slot), client.getUserID(client.random.IntN(usersPerClient))
	if client.emails[otherID] == "" || otherID == id {
		otherID = 0
	}
	switch choice := client.random.IntN(12); {
	case client.emails[id] == "":
		return client.writeHome(ctx, client.insertUser(id))
	case choice < 5:
		memberID, member := int(step)*modelClientCount+client.index, modelMember{1 + client.random.IntN(2), id, otherID}
		client.members[memberID] = member
		return client.executeSQL(ctx, domain.TenantKey(strconv.Itoa(member.tenant)),
			fmt.Sprintf("INSERT INTO members VALUES (%d, %d, %d, nullif(%d, 0)) ON CONFLICT DO NOTHING", memberID, member.tenant, id, otherID))
	case choice < 6:
		return client.writeHome(ctx, client.deleteUser(id, 0))
	case choice < 7:
		return client.writeHome(ctx, client.deleteUser(id, 0)+client.insertUser(client.getUserID(slot)))
	case choice < 9 && otherID != 0:
		return client.writeHome(ctx, client.deleteUser(id, otherID))
	case choice < 10 && otherID != 0:
		client.emails[id], client.emails[otherID] = client.emails[otherID], client.emails[id]
		return client.writeHome(ctx, fmt.Sprintf("UPDATE users SET email = id WHERE id = %[1]d; UPDATE users SET email = '%[4]s' WHERE id = %[2]d; UPDATE users SET email = '%[3]s' WHERE id = %[1]d;",
			id, otherID, client.emails[id], client.emails[otherID]))
	}
	delete(client.tokens, otherID)
	client.tokens[id] = step
	return client.writeHome(ctx, fmt.Sprintf("DELETE FROM tokens WHERE user_id = %d; INSERT INTO tokens VALUES (%d, %d) ON CONFLICT (user_id) DO UPDATE SET step = %[3]d;", otherID, id, step))
}

// listRows returns the expected rows of the global tables if tenant is 0, and otherwise the tenant's.
func (client *modelClient) listRows(tenant int) (rows []string) {
	for id, member := range client.members {
		if member.tenant == tenant {
			rows = append(rows, fmt.Sprint("member ", id, member.userID, member.inviterID))
		}
	}
	if tenant == 0 {
		for id, email := range client.emails {
			rows = append(rows, fmt.Sprintf("user %d %s", id, email))
		}
		for id, step := range client.tokens {
			rows = append(rows, fmt.Sprint("token ", id, step))
		}
	}
	return rows
}

// Clients insert, exchange, merge, delete and replace a few users, and reference them at once. Meanwhile tenants move, migrations run, and processes fail.
func TestCellsEqualTheModel(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithCells(3), testcluster.WithStandby(true), func(options *local.Options) { options.Movers = 2 })
	c.ExecOnCells(modelSchemaSQL)
	pgtest.Exec(t, c.GetAppDSN(1), fmt.Sprintf("INSERT INTO orgs VALUES (1); INSERT INTO progress SELECT generate_series(0, %d), 0", modelClientCount-1))
	pgtest.Exec(t, c.GetAppDSN(3), "INSERT INTO orgs VALUES (2)")
	c.RegisterCells(modelFile)

	var isStopped atomic.Bool
	running, ctx := errgroup.WithContext(t.Context())
	t.Cleanup(func() { _ = running.Wait() }) // The test reports the error, unless it has failed before.
	clients := make([]*modelClient, modelClientCount)
	for index := range clients {
		client := &modelClient{cluster: c, index: index, random: rand.New(rand.NewPCG(*modelSeed, uint64(index))),
			conns: map[domain.TenantKey]*pgx.Conn{}, emails: map[int]string{}, tokens: map[int]int64{}, members: map[int]modelMember{}}
		clients[index] = client
		running.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				if err = client.runStep(ctx); err == nil {
					err = pg.Sleep(ctx, time.Duration(client.random.IntN(100))*time.Millisecond)
				}
			}
			for conn := range maps.Values(client.conns) {
				if conn != nil {
					pg.Close(conn)
				}
			}
			return err
		})
	}
	waitForSteps := func() {
		for _, client := range clients {
			expected := client.step.Load() + stepsPerEvent
			c.WaitUntil(func(context.Context) error {
				if step := client.step.Load(); step < expected && ctx.Err() == nil {
					return fmt.Errorf("client %d is at step %d, expected %d", client.index, step, expected)
				}
				return nil
			})
		}
		require.NoError(t, context.Cause(ctx))
	}

	faults := []func(){
		func() { c.Restart("mover-1"); c.Restart("mover-2") },
		func() { c.Suspend("mover-1"); waitForSteps(); c.Resume("mover-1") },
		func() { c.FailOver(1) },
		func() { c.FailOver(3) },
		func() { migrateCells(t, c, "ALTER TABLE users ADD salt uuid DEFAULT gen_random_uuid()") },
		func() {
			migrateCells(t, c, "LOCK tokens; CREATE TABLE new_tokens (LIKE tokens INCLUDING ALL); INSERT INTO new_tokens TABLE tokens; DROP TABLE tokens; ALTER TABLE new_tokens RENAME TO tokens")
		},
	}
	rand.New(rand.NewPCG(*modelSeed, modelClientCount)).Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
	waitForSteps()
	for index, move := range []string{"start 1 --to cell-2 --wait", "start 2 --to cell-2 --wait", "revert 1"} {
		runMove := func() { c.MustRun(strings.Fields("move " + move)...) }
		for _, event := range []func(){faults[2*index], runMove, faults[2*index+1]} {
			event()
			waitForSteps()
		}
	}
	isStopped.Store(true)
	require.NoError(t, running.Wait())

	requireRows := func(tenant int, dsn domain.DSN, sql string) {
		var expected []string
		for _, client := range clients {
			expected = append(expected, client.listRows(tenant)...)
		}
		actual := pgtest.QueryValue[[]string](t, dsn, "SELECT ARRAY("+sql+")")
		require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual)), "seed %d", *modelSeed)
	}
	const saltsSQL = "SELECT coalesce(string_agg(salt::text, ' ' ORDER BY id), '') FROM users"
	for number := 1; number <= 3; number++ {
		waitForGlobalTables(c, number)
		requireRows(0, c.GetAppDSN(number), "SELECT concat_ws(' ', 'user', id, email) FROM users UNION ALL SELECT concat_ws(' ', 'token', user_id, step) FROM tokens")
		require.Equal(t, pgtest.QueryValue[string](t, c.GetAppDSN(1), saltsSQL), pgtest.QueryValue[string](t, c.GetAppDSN(number), saltsSQL))
	}
	for tenant := 1; tenant <= 2; tenant++ {
		expectedCount := 0
		for _, client := range clients {
			expectedCount += client.removedCounts[tenant]
		}
		dsn := c.GetTenantDSN(1, domain.TenantKey(strconv.Itoa(tenant)))
		require.Equal(t, expectedCount, pgtest.QueryValue[int](t, dsn, fmt.Sprint("SELECT removed_count FROM orgs WHERE id = ", tenant)), "seed %d", *modelSeed)
		requireRows(tenant, dsn, fmt.Sprint("SELECT concat_ws(' ', 'member', id, user_id, coalesce(inviter_id, 0)) FROM members WHERE org = ", tenant))
	}
	t.Logf("the first client has run %d steps", clients[0].step.Load())
}
