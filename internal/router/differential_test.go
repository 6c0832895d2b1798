package router_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

const (
	differentialClientCount = 9
	differentialStepCount   = 120
	// differentialTimeout only ends a hang. With the race detector on a busy machine, the episodes take longer than a fixture lasts.
	differentialTimeout = 10 * time.Minute

	// observationSQL shows every kind of session state. In these statements, # stands for the client's number and ? for a random one.
	observationSQL = `SELECT current_user, current_setting('work_mem'), current_setting('search_path'), current_setting('TimeZone'),
		current_setting('application_name'), coalesce(current_setting('shop.customer', true), ''), coalesce(current_setting('shop.region', true), ''),
		ARRAY(SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1),
		ARRAY(SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND objsubid = 2 AND classid <> 1129533525 ORDER BY 1),
		ARRAY(SELECT pg_listening_channels()), ARRAY(SELECT name FROM pg_cursors WHERE is_holdable),
		ARRAY(SELECT name FROM pg_prepared_statements WHERE from_sql), (SELECT n FROM public.item WHERE org_id = '@' AND id = 100 + #)`
	nextValueSQL = "SELECT nextval('public.ids')"

	// statefulFunctionsSQL creates state that no statement's text shows.
	statefulFunctionsSQL = `
		CREATE FUNCTION log_in(id text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('shop.customer', id, false) $$;
		CREATE FUNCTION assign(name text, value text) RETURNS text LANGUAGE sql AS $$ SELECT set_config(name, value, false) $$;
		CREATE FUNCTION take_lock(id int) RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(0, id)';
		CREATE FUNCTION release_lock(id int) RETURNS boolean LANGUAGE sql AS 'SELECT pg_advisory_unlock(0, id)';
		CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
		CREATE PROCEDURE set_region(id text) LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('shop.region', id, false); END $$`
)

// An episode is a list of statements. Random statements and observations run between them.
var (
	plainEpisodes = [][]string{
		{"SET work_mem = '?MB'"}, {"RESET work_mem"}, {"SET shop.customer = '#-?'"}, {"SET shop.region = ''"}, {"RESET shop.region"},
		{`SELECT "set_config"('shop.region', '#-?', false)`}, {"SET search_path = s#, public"}, {"SET search_path TO DEFAULT"},
		{"SET TIME ZONE ?"}, {"SET ROLE %"}, {"SET ROLE NONE"}, {"RESET ALL"}, {"SET application_name = 'a#'"},
		{"UPDATE pg_settings SET setting = '?MB' WHERE name = 'work_mem'"}, {"SELECT 1 / 0"},
		{"UPDATE public.item SET n = n + ? WHERE org_id = '@' AND id = 100 + #"},
		{nextValueSQL, "SELECT currval('public.ids')"}, {"SELECT lastval()"},
		{"BEGIN", "SET LOCAL work_mem = '?MB'", "COMMIT"}, {"BEGIN", "RESET ALL", "ROLLBACK"},
		{"BEGIN", "SAVEPOINT a", "SET shop.customer = '#-?'", "ROLLBACK TO a", "COMMIT"},
		{"CREATE TEMP TABLE scratch_# ()", "DISCARD TEMP"}, {"LISTEN channel_#", "UNLISTEN *"},
		{"SELECT pg_advisory_lock(0, #)", "SELECT pg_advisory_unlock_all()"},
		{"DECLARE cursor_# CURSOR WITH HOLD FOR SELECT #", "FETCH cursor_#", "CLOSE cursor_#"},
		{"PREPARE plan_# AS SELECT set_config('shop.region', '#-?', false)", "EXECUTE plan_#", "DEALLOCATE plan_#"},
		{"SELECT set_config('shop.' || 'customer', '#-?', false)", "RESET ALL"},
	}
	functionEpisodes = [][]string{
		{"SELECT public.log_in('#-?')"}, {"SELECT public.assign('work_mem', '?MB')"}, {"SELECT public.assign('shop.region', '#-?')"},
		{"SELECT public.run('SET ROLE %')"}, {"SELECT public.run('SET search_path = f#')"}, {"CALL public.set_region('#-?')"},
		{"SELECT public.take_lock(#)", "SELECT public.release_lock(#)", "SELECT pg_advisory_unlock_all()"},
		{"SELECT public.run('CREATE TEMP TABLE hidden_# ()')", "DISCARD TEMP"},
		{"SELECT public.run('LISTEN hidden_#')", "UNLISTEN *"},
		{"SELECT public.run('PREPARE hidden_# AS SELECT 1')", "DEALLOCATE hidden_#"},
	}
)

// differentialClient runs each statement through the router, and then on its own direct connection to a reference database.
type differentialClient struct {
	f              *fixture
	number         int
	tenant, role   string
	random         *rand.Rand
	episodes       [][]string
	reference      pgtest.Database
	routed, direct *pgx.Conn
	// lastValue is the client's last result of nextval through the router.
	lastValue              string
	history                []string
	totalCount, errorCount *atomic.Int64
}

// errReconnected ends an episode whose session the router has ended.
var errReconnected = errors.New("the client has reconnected")

func (c *differentialClient) connect() error {
	parameters := map[string]string{"application_name": fmt.Sprint("client ", c.number)}
	if c.number%2 == 0 {
		parameters["work_mem"], parameters["search_path"], parameters["shop.region"] = "99MB", "startup", fmt.Sprint("startup ", c.number)
	}
	config, err := pgx.ParseConfig(string(c.reference.AppDSN))
	if err != nil {
		return err
	}
	var pairs []string
	for name, value := range parameters {
		config.RuntimeParams[name], pairs = value, append(pairs, name, value)
	}
	var routedErr, directErr error
	c.routed, routedErr = c.f.tryConnect("app@"+c.tenant, pairs...)
	c.direct, directErr = pgx.ConnectConfig(c.f.ctx, config)
	if err := errors.Join(routedErr, directErr); err != nil {
		return err
	}
	c.lastValue = ""
	for _, conn := range []*pgx.Conn{c.routed, c.direct} {
		if _, err := conn.PgConn().Prepare(c.f.ctx, "observe", c.expandTemplate(observationSQL), nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *differentialClient) disconnect() {
	pg.Close(c.routed)
	// The next direct connection takes the same locks, so they must be free when this returns.
	_ = c.f.trySQL(c.direct, "ROLLBACK; SELECT pg_advisory_unlock_all()")
	pg.Close(c.direct)
}

func (c *differentialClient) expandTemplate(template string) string {
	return strings.NewReplacer("#", fmt.Sprint(c.number), "@", c.tenant, "%", c.role, "?", fmt.Sprint(1+c.random.IntN(12))).Replace(template)
}

func (c *differentialClient) runEpisode() error {
	episode := c.episodes[c.random.IntN(len(c.episodes))]
	for index, template := range episode {
		templates := []string{template, observationSQL}
		if other := c.episodes[c.random.IntN(len(c.episodes))]; index+1 < len(episode) && len(other) == 1 {
			templates = append(templates, other[0], observationSQL)
		}
		for _, template := range templates {
			if err := c.compareStatement(template); err != nil {
				return err
			}
		}
	}
	return nil
}

// runStatement returns the rows and the tag, or the error's code.
func (c *differentialClient) runStatement(conn *pgx.Conn, sql string, protocol int) (outcome string, isError bool) {
	var result *pgconn.Result
	switch protocol {
	case 0:
		results, err := conn.PgConn().Exec(c.f.ctx, sql).ReadAll()
		result = (&pgconn.Result{Err: err})
		if err == nil {
			result = results[0]
		}
	case 1:
		result = conn.PgConn().ExecParams(c.f.ctx, sql, nil, nil, nil, nil).Read()
	default:
		result = conn.PgConn().ExecPrepared(c.f.ctx, "observe", nil, nil, nil).Read()
	}
	if failure, isServerError := errors.AsType[*pgconn.PgError](result.Err); isServerError {
		return failure.Code, true
	}
	return fmt.Sprintf("%s %s %v", result.Rows, result.CommandTag, result.Err), result.Err != nil
}

func (c *differentialClient) compareStatement(template string) error {
	sql, protocol := c.expandTemplate(template), c.random.IntN(2)
	if template == observationSQL {
		protocol = c.random.IntN(3)
	}
	actual, isError := c.runStatement(c.routed, sql, protocol)
	c.totalCount.Add(1)
	c.history = append(c.history, fmt.Sprintf("%.70s (protocol %d): %s", sql, protocol, actual))
	readsSequence := strings.Contains(sql, "currval") || strings.Contains(sql, "lastval")
	isRefusal := actual == pgerrcode.SerializationFailure && c.tenant == "1"
	if isRefusal || readsSequence && actual == pgerrcode.ObjectNotInPrerequisiteState {
		return c.recordExplicitError(sql)
	}
	expected, _ := c.runStatement(c.direct, sql, protocol)
	switch {
	case sql == nextValueSQL && !isError:
		c.lastValue, expected = actual, actual
	case readsSequence && !isError:
		expected = c.lastValue
	}
	if actual != expected || c.routed.PgConn().TxStatus() != c.direct.PgConn().TxStatus() {
		return fmt.Errorf("client %d: expected %s after\n%s", c.number, expected, strings.Join(c.history[max(0, len(c.history)-16):], "\n"))
	}
	return nil
}

// recordExplicitError gives the direct connection the state that the error implies.
func (c *differentialClient) recordExplicitError(sql string) error {
	c.errorCount.Add(1)
	switch {
	case c.routed.IsClosed():
		c.disconnect()
		return errors.Join(errReconnected, c.connect())
	case sql == "COMMIT":
		return c.f.trySQL(c.direct, "ROLLBACK")
	default:
		_ = c.f.trySQL(c.direct, "SELECT 1 / 0")
		return nil
	}
}

func TestRandomSessionsEqualDirectConnections(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runDifferentialTest(t, seed) })
	}
}

// runDifferentialTest has no stateful function for seed 0, which selects the cheapest hand-over.
func runDifferentialTest(t *testing.T, seed uint64) {
	f := newFixture(t, withPoolSize(3, 3))
	ctx, cancel := context.WithTimeout(t.Context(), differentialTimeout)
	defer cancel()
	f.ctx = ctx
	reference, role := pgtest.NewDatabase(t), f.cells[0].Name+"_other"
	pgtest.Exec(t, reference.AppDSN, schemaSQL)
	f.executeSQL(f.admins[0], fmt.Sprintf("CREATE ROLE %[1]s; GRANT %[1]s TO app", role))
	setupSQL, episodes := "CREATE SEQUENCE ids; GRANT ALL ON ids, item TO "+role+";", plainEpisodes
	if seed != 0 {
		setupSQL, episodes = setupSQL+statefulFunctionsSQL, append(append(functionEpisodes, functionEpisodes...), plainEpisodes...)
	}
	for _, database := range []pgtest.Database{f.cells[0], f.cells[1], reference} {
		pgtest.Exec(t, database.AppDSN, setupSQL)
	}
	var totalCount, errorCount, episodeCount atomic.Int64
	var clients errgroup.Group
	for number := range differentialClientCount {
		client := &differentialClient{
			f: f, number: number, tenant: []string{"1", "1", "1", "1", "2", "2", "2", "3", "3"}[number], role: role, episodes: episodes,
			random: rand.New(rand.NewPCG(seed, uint64(number))), reference: reference, totalCount: &totalCount, errorCount: &errorCount,
		}
		require.NoError(t, client.connect())
		require.NoError(t, client.compareStatement("INSERT INTO public.item VALUES ('@', 100 + #)"))
		clients.Go(func() error {
			defer client.disconnect()
			for step := range differentialStepCount {
				episodeCount.Add(1)
				if err := client.runEpisode(); err != nil && err.Error() != errReconnected.Error() {
					episodeCount.Add(int64(differentialStepCount - step))
					return err
				}
			}
			return nil
		})
	}
	require.Eventually(t, func() bool { return episodeCount.Load() > differentialClientCount*differentialStepCount/3 }, differentialTimeout, time.Millisecond)
	f.beginMove()
	// As a mover does. A freeze does not wait for a transaction that wrote before the export, so the copy could miss its commit.
	require.NoError(t, fence.WaitForWriters(f.ctx, f.admins[0], lease, f.schemas[0], nil))
	f.runCutover()
	require.NoError(t, clients.Wait())
	t.Logf("%d of %d statements got an explicit error", errorCount.Load(), totalCount.Load())
	require.Less(t, errorCount.Load(), totalCount.Load()/40)
}
