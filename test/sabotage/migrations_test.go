package sabotage

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

var (
	migrationSeed      = flag.Uint64("seed", 1, "seed of the random migrations and faults")
	migrationFlipCount = flag.Int("flips", 4, "number of cutovers under random migrations and faults")
)

// entriesSQL adds a table whose keys need quoting, and one without a key.
const entriesSQL = `CREATE TABLE entries (name text, writer int, project_id bigint NOT NULL REFERENCES projects, value int NOT NULL, PRIMARY KEY (name, writer));
	CREATE INDEX ON entries (project_id);
	CREATE TABLE events (organization_id bigint NOT NULL, writer int, name text)`

var entryPrefixes = []string{"", "NULL", `"`, `\`, "{a,b}", "$1'", " ", "é\n"}

// entryWriter is the only client of its rows, so its acknowledged writes say exactly what each of its reads must return.
type entryWriter struct {
	index   int
	random  *rand.Rand
	entries map[string]int
}

// chooseWrite returns a statement that changes an entry and its event, and the entries after it.
func (writer *entryWriter) chooseWrite(tenant *tenant) (sql string, next map[string]int) {
	chooseName := func() string {
		return entryPrefixes[writer.random.IntN(len(entryPrefixes))] + strings.Repeat("x", writer.random.IntN(8))
	}
	next = maps.Clone(writer.entries)
	name, newName, project := chooseName(), chooseName(), tenant.firstID+writer.random.IntN(10)
	condition := fmt.Sprintf("name = %s AND writer = %d", pg.QuoteLiteral(name), writer.index)
	value, isPresent := next[name]
	_, isTaken := next[newName]
	switch choice := writer.random.IntN(3); {
	case !isPresent:
		next[name] = 0
		return fmt.Sprintf("INSERT INTO entries (name, writer, project_id, value) VALUES (%[1]s, %[2]d, %[3]d, 0); INSERT INTO events (organization_id, writer, name) VALUES (%[4]s, %[2]d, %[1]s)",
			pg.QuoteLiteral(name), writer.index, project, tenant.key), next
	case choice == 0:
		delete(next, name)
		return fmt.Sprintf("DELETE FROM entries WHERE %s; DELETE FROM events WHERE %[1]s", condition), next
	case choice == 1 && !isTaken:
		delete(next, name)
		next[newName] = value
		return fmt.Sprintf("UPDATE entries SET name = %s WHERE %s; UPDATE events SET name = %[1]s WHERE %[2]s", pg.QuoteLiteral(newName), condition), next
	default:
		next[name]++
		return fmt.Sprintf("UPDATE entries SET value = value + 1, project_id = %d WHERE %s", project, condition), next
	}
}

// checkEntries fails unless the writer has exactly its acknowledged entries, each with one event.
func (writer *entryWriter) checkEntries(ctx context.Context, conn *pgx.Conn) error {
	var entries map[string]int
	var eventNames []string
	err := conn.QueryRow(ctx, `SELECT coalesce((SELECT json_object_agg(name, value) FROM entries WHERE writer = $1), '{}'),
		ARRAY(SELECT name FROM events WHERE writer = $1 ORDER BY name COLLATE "C")`, writer.index).Scan(&entries, &eventNames)
	if err == nil && (!maps.Equal(entries, writer.entries) || !slices.Equal(eventNames, slices.Sorted(maps.Keys(writer.entries)))) {
		return fmt.Errorf("writer %d has read entries %#v and events %q, expected %#v", writer.index, entries, eventNames, writer.entries)
	}
	return err
}

// startEntryWriters returns a function that stops the writers. Each has checked its rows after its last write.
func (tenant *tenant) startEntryWriters() (stop func()) {
	tenant.WaitUntil(func(ctx context.Context) error { // The tenant is registered asynchronously.
		conn, err := pgx.Connect(ctx, string(tenant.GetTenantDSN(1, tenant.key)))
		if err == nil {
			pg.Close(conn)
		}
		return err
	})
	var isStopped atomic.Bool
	var writeCount atomic.Int64
	var group sync.WaitGroup
	for index := range 4 {
		writer := &entryWriter{index: index, random: rand.New(rand.NewPCG(*migrationSeed, uint64(index))), entries: map[string]int{}}
		conn, ctx := pgtest.Connect(tenant.t, tenant.GetTenantDSN(1, tenant.key)), context.WithoutCancel(tenant.t.Context())
		group.Go(func() {
			for isLast := false; !isLast; time.Sleep(5 * time.Millisecond) {
				isLast = isStopped.Load()
				sql, next := writer.chooseWrite(tenant)
				_, err := conn.Exec(ctx, sql)
				if err == nil {
					writer.entries = next
					writeCount.Add(1)
					err = writer.checkEntries(ctx, conn)
				}
				if pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected) {
					isLast = false
				} else if !assert.NoError(tenant.t, err) {
					return
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		isStopped.Store(true)
		group.Wait()
		tenant.t.Logf("%d acknowledged writes", writeCount.Load())
	})
}

// chooseMigration returns statements that are applied one by one, each to both cells.
func chooseMigration(random *rand.Rand) []string {
	table := []string{"entries", "events", "projects"}[random.IntN(3)]
	name := fmt.Sprint("column_", random.Uint32())
	addColumn := func(definition string) string {
		return fmt.Sprintf("ALTER TABLE %s ADD %s %s", table, name, definition)
	}
	migrations := [][]string{
		{addColumn("timestamptz DEFAULT now()")},
		{addColumn("float DEFAULT random()")},
		{addColumn("varchar(9) DEFAULT 'a'"), fmt.Sprintf("ALTER TABLE %s ALTER %s TYPE text", table, name), fmt.Sprintf("ALTER TABLE %s DROP %s", table, name)},
		{"ALTER TABLE projects RENAME counter TO renamed", "ALTER TABLE projects RENAME renamed TO counter"},
		{fmt.Sprintf("CREATE INDEX %s_index ON entries (value)", name), fmt.Sprintf("DROP INDEX %s_index", name)},
		{"VACUUM FULL " + table},
	}
	return migrations[random.IntN(len(migrations))]
}

// injectRandomEvent migrates the cells in either order, or suspends or kills the mover.
func (tenant *tenant) injectRandomEvent(random *rand.Rand) {
	sleepRandomly := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	switch random.IntN(6) {
	case 0:
		tenant.t.Log("suspend the mover")
		tenant.Suspend(moverName)
		sleepRandomly(4 * time.Second)
		tenant.Resume(moverName)
	case 1:
		tenant.t.Log("kill the mover")
		tenant.Kill(moverName)
		tenant.StartAll()
	default:
		for _, statement := range chooseMigration(random) {
			tenant.t.Log(statement)
			for _, index := range random.Perm(2) {
				tenant.execSQL(index+1, "%s", statement)
				sleepRandomly(600 * time.Millisecond)
			}
		}
	}
}

// The events fall before, in and after each flip. Every audit is repeated after them, so a false alarm fails the test too.
func TestRowsSurviveRandomMigrationsAndMoverFaults(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.ExecOnCells(entriesSQL)
	f.MustRun("tenancy", "apply", f.WriteTenancyFile("tenancy.yaml", tenancyFile+"  entries: {parent: {column: project_id, table: projects}}\n"))
	tenant, random := f.createTenant(t), rand.New(rand.NewPCG(*migrationSeed, 100))
	stopWriters := tenant.startEntryWriters()
	defer stopWriters()
	for index := range *migrationFlipCount {
		tenant.runMoveCommand("start", "--to", fmt.Sprint("cell-", 2-index%2), "--cutover", "manual", "--unthrottled")
		// Preflight refuses cells whose schemas differ.
		tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool { return move.GetPhase() > cellshiftv1.Phase_PHASE_PREFLIGHT })
		tenant.injectRandomEvent(random)
		_, err := tenant.API.Operator.CutoverMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: string(tenant.key)})
		require.NoError(t, err)
		tenant.injectRandomEvent(random)
		tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_MOVED)
		tenant.injectRandomEvent(random)
		t.Log(tenant.runMoveCommand("audit"))
		if random.IntN(3) == 0 {
			tenant.runMoveCommand("purge")
		}
	}
	stopWriters()
	require.Len(t, tenant.listRows(1+*migrationFlipCount%2), noteCount+10)
}
