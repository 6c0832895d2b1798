package router_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// In a history script, READ and WRITE stand for statements that return the tenant's counter, and " | " separates those of a pipeline.
var historyScripts = [][]string{
	{"READ"}, {"WRITE"}, {"READ | READ"}, {"READ | WRITE"}, {"READ; READ"},
	{"BEGIN", "READ", "READ", "READ", "COMMIT"},
	{"BEGIN READ ONLY | READ", "READ | READ", "COMMIT"},
	{"BEGIN", "READ", "WRITE", "COMMIT"},
	{"BEGIN", "READ FOR UPDATE", "WRITE", "COMMIT"},
	{"BEGIN ISOLATION LEVEL REPEATABLE READ", "READ", "READ", "COMMIT"},
	{"BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY", "SET LOCAL work_mem = '5MB'", "READ", "READ", "COMMIT"},
	{"BEGIN", "READ", "SAVEPOINT a", "READ", "SELECT 1 / 0", "ROLLBACK TO a", "READ", "COMMIT"},
	{"BEGIN", "READ", "COMMIT AND CHAIN", "READ", "READ", "COMMIT"},
	{"BEGIN", "SELECT 1", "DECLARE counter CURSOR FOR READ | FETCH counter", "READ", "COMMIT"},
	{"BEGIN", "READ", "DEALLOCATE ALL", "READ", "RESET ALL", "READ", "COMMIT"},
	{"DISCARD ALL", "READ"}, {"DISCARD PLANS", "READ"},
	{"SET plan_cache_mode = force_custom_plan", "BEGIN", "READ", "READ", "COMMIT", "RESET plan_cache_mode"},
	{"SET client_encoding = LATIN1", "READ", "RESET client_encoding"},
}

// tenantHistory is what all clients of a tenant have seen of its counter.
type tenantHistory struct {
	key                               string
	maxValue, writeCount, scriptCount atomic.Int64
}

func (h *tenantHistory) recordValue(value int64) {
	for known := h.maxValue.Load(); known < value && !h.maxValue.CompareAndSwap(known, value); known = h.maxValue.Load() {
		continue
	}
}

// runHistoryRequest returns the counters in the results.
func (f *fixture) runHistoryRequest(conn *pgx.Conn, key, template string, isExtended bool) (values []int64, err error) {
	condition := " WHERE id = 1 AND org_id = pg_catalog.convert_from(decode('" + fmt.Sprintf("%x", key) + "', 'hex'), 'UTF8')"
	sql := strings.NewReplacer("READ ONLY", "READ ONLY", "REPEATABLE READ", "REPEATABLE READ",
		"READ", "SELECT n FROM item"+condition, "WRITE", "UPDATE item SET n = n + 1"+condition+" RETURNING n").Replace(template)
	var results []*pgconn.Result
	if strings.Contains(sql, " | ") || isExtended && !strings.Contains(sql, ";") {
		var batch pgconn.Batch
		for statement := range strings.SplitSeq(sql, " | ") {
			batch.ExecParams(statement, nil, nil, nil, nil)
		}
		results, err = conn.PgConn().ExecBatch(f.ctx, &batch).ReadAll()
	} else {
		results, err = conn.PgConn().Exec(f.ctx, sql).ReadAll()
	}
	for _, result := range results {
		if len(result.Rows) == 1 && result.FieldDescriptions[0].Name == "n" {
			value, _ := strconv.ParseInt(string(result.Rows[0][0]), 10, 64) // The column is an integer.
			values = append(values, value)
		}
	}
	return values, err
}

// runHistoryScript fails on a value that is older than one that any client had seen before the request, or before its snapshot.
func (f *fixture) runHistoryScript(conn *pgx.Conn, history *tenantHistory, script []string, isExtended bool) error {
	minValue, maxValue := history.maxValue.Load(), int64(0)
	// Only an explicit transaction can be open across the flip.
	isExplicit := slices.Contains(script, "COMMIT")
	for _, template := range script {
		if !strings.Contains(script[0], "ISOLATION") {
			minValue = history.maxValue.Load()
		}
		values, err := f.runHistoryRequest(conn, history.key, template, isExtended)
		failure, isServerError := errors.AsType[*pgconn.PgError](err)
		switch {
		case isServerError && failure.Code == pgerrcode.DivisionByZero:
		case isServerError && history.key == "1" && failure.ConstraintName == "cellshift_fence" && isExplicit:
			return f.trySQL(conn, "ROLLBACK")
		case err != nil:
			return fmt.Errorf("tenant %s, %q of %q: %w", history.key, template, script, err)
		case strings.Contains(template, "READ") && !strings.HasPrefix(template, "BEGIN") && len(values) == 0:
			return fmt.Errorf("tenant %s, %q of %q: no row", history.key, template, script)
		}
		for _, value := range values {
			if value < minValue {
				return fmt.Errorf("tenant %s, %q of %q: read %d after %d", history.key, template, script, value, minValue)
			}
			maxValue = max(maxValue, value)
		}
	}
	history.recordValue(maxValue)
	if strings.Contains(strings.Join(script, ""), "WRITE") {
		history.writeCount.Add(1)
	}
	return nil
}

func TestCutOffRoutersServeNoStaleReadWhileAdmissionsEnd(t *testing.T) {
	for _, isAnnounced := range []bool{true, false} {
		t.Run(fmt.Sprint("announced=", isAnnounced), func(t *testing.T) { runHistoryTest(t, isAnnounced) })
	}
}

// runHistoryTest with isAnnounced ends the exporting tenant's admissions before the freeze, and otherwise with the seal.
func runHistoryTest(t *testing.T, isAnnounced bool) {
	const clientCount, phaseScriptCount = 4, 300
	f := newFixture(t)
	histories := []*tenantHistory{{key: "1"}, {key: "2"}, {key: unusualKey}}
	var conns []*pgx.Conn
	for index := range 2 * clientCount {
		if index%clientCount == 0 {
			// The first router's clients keep their backends, and the second router's share two.
			f.startRouter(withPoolSize(8-6*index/clientCount, 8-6*index/clientCount))
		}
		conns = append(conns, f.connectClient("app@"+histories[max(0, index%clientCount-1)].key))
	}
	f.authority.stopServer()
	var isStopped atomic.Bool
	clients, ctx := errgroup.WithContext(f.ctx)
	defer func() { isStopped.Store(true); require.NoError(t, clients.Wait()) }()
	for index, conn := range conns {
		history, random := histories[max(0, index%clientCount-1)], rand.New(rand.NewPCG(1, uint64(index)))
		clients.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); history.scriptCount.Add(1) {
				scripts := historyScripts
				if index%clientCount == 0 {
					// Without a change of settings, the backend reaches the bound guard.
					scripts = scripts[:10]
				}
				err = f.runHistoryScript(conn, history, scripts[random.IntN(len(scripts))], random.IntN(2) == 0)
			}
			return err
		})
	}
	revoker := pgtest.Connect(t, f.cells[0].AdminDSN)
	runPhase := func() {
		for end := histories[0].scriptCount.Load() + phaseScriptCount; histories[0].scriptCount.Load() < end && pg.Sleep(ctx, 20*time.Millisecond) == nil; {
			f.executeSQL(revoker, "SELECT cellshift.revoke_admissions(ARRAY(SELECT tenant FROM cellshift.ownership))")
		}
	}
	runPhase()
	f.beginMove()
	require.NoError(t, fence.WaitForWriters(f.ctx, f.admins[0], lease, f.schemas[0], nil))
	runPhase()
	if isAnnounced {
		require.NoError(t, fence.AnnounceCutover(f.ctx, f.admins[0], "1"))
	}
	f.sealTenant(f.freezeTenant())
	f.activateTenant()
	runPhase()
	isStopped.Store(true)
	require.NoError(t, clients.Wait())
	for index, history := range histories {
		owner := f.admins[max(0, 1-index)]
		require.Equal(t, fmt.Sprint(history.writeCount.Load()), f.queryText(owner, "SELECT n FROM item WHERE org_id = "+pg.QuoteLiteral(history.key)))
	}
}
