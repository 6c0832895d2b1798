package tenancy_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/feature/tenantsequence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	ticketDDL = `CREATE TABLE org (id int PRIMARY KEY);
		CREATE TABLE ticket (id bigint PRIMARY KEY, org int NOT NULL REFERENCES org, number int NOT NULL, UNIQUE (org, number));
		CREATE SEQUENCE ticket_id; CREATE SEQUENCE job_run;
		CREATE FUNCTION create_counter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE format('CREATE SEQUENCE ticket_number_%s MAXVALUE 1000000000 OWNED BY ticket.number; GRANT SELECT ON ticket_number_%1$s TO PUBLIC', NEW.id);
			RETURN NULL; END $$;
		CREATE TRIGGER create_counter AFTER INSERT ON org FOR EACH ROW EXECUTE FUNCTION create_counter();
		CREATE FUNCTION assign_numbers() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.id := nextval('ticket_id'); NEW.number := nextval('ticket_number_' || NEW.org); RETURN NEW; END $$;
		CREATE TRIGGER assign_numbers BEFORE INSERT ON ticket FOR EACH ROW EXECUTE FUNCTION assign_numbers()`
	insertTicketSQL = `INSERT INTO ticket (org) VALUES (1) RETURNING number`
)

func TestStandaloneSequencesFollowTheirRules(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ticketDDL, `INSERT INTO org VALUES (1), (2); INSERT INTO ticket (org) VALUES (1), (1), (1), (2), (2)`, `INSERT INTO org VALUES (3)`)
	draft := inferDraft(c)
	c.RegisterCells(draft)
	drawValue := func(cellNumber int, name string) int64 {
		return pgtest.QueryValue[int64](t, c.GetAppDSN(cellNumber), `SELECT nextval($1)`, name)
	}

	t.Log("a sequence without a rule keeps its position, also if it is created later, and blocks moves")
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO org VALUES (4); ALTER TABLE ticket ALTER number SET STATISTICS 50`)
	require.EqualValues(t, 3, drawValue(1, "ticket_number_2"))
	require.EqualValues(t, 1, drawValue(2, "ticket_number_4"))
	require.Contains(t, applyTenancy(c, draft+`allowed_differences: ["sequence *"]`).Stdout, "sequence public.ticket_number_1 on cell cell-1")
	require.Contains(t, requireRefusal(t, c, "move", "start", "1", "--to", "cell-2", "--wait"), "`NAME: KIND`")

	t.Log("a key jumps as announced")
	file := regexp.MustCompile(`# (.*: (key|tenant)) # UNCLASSIFIED.*`).ReplaceAllString(draft, "$1")
	file = strings.Replace(file, "public.job_run: key", "public.job_*: local", 1)
	plan := c.MustRun("tenancy", "apply", c.WriteFile("answered.yaml", file), "--dry-run")
	require.Regexp(t, `^.*\nCELL.*\ncell-1 +public.ticket_id +5 .*\ncell-2 +public.ticket_id +1 .*\n$`, plan)
	require.EqualValues(t, 5, pgtest.QueryValue[int64](t, c.GetAppDSN(1), `SELECT last_value FROM ticket_id`))
	require.Equal(t, plan, applyTenancy(c, file).Stderr)

	t.Log("an open transaction that has drawn a value aborts an attempt, and the sequence then continues on the target")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	holder := pgtest.Connect(t, c.GetAppDSN(1))
	_, err := holder.Exec(t.Context(), `BEGIN; SELECT nextval('ticket_number_1')`)
	require.NoError(t, err)
	cutover := c.NewCommand(t.Context(), "move", "cutover", "1")
	require.NoError(t, cutover.Start())
	c.WaitUntil(func(context.Context) error {
		if !strings.Contains(c.ReadLog("mover-1"), tenantsequence.ErrInUse.Error()) {
			return errors.New("no attempt has met the transaction")
		}
		return nil
	})
	_, err = holder.Exec(t.Context(), `SELECT nextval('ticket_number_1'); COMMIT`)
	require.NoError(t, err)
	require.NoError(t, cutover.Wait())
	routed := c.GetTenantDSN(1, "1")
	require.Equal(t, 6, pgtest.QueryValue[int](t, routed, insertTicketSQL))
	require.Equal(t, "app 1000000000 t", pgtest.QueryValue[string](t, c.GetAppDSN(2), `SELECT concat_ws(' ', sequenceowner, max_value,
		has_sequence_privilege('public', 'ticket_number_1', 'SELECT')) FROM pg_sequences WHERE sequencename = 'ticket_number_1'`))
	require.Greater(t, drawValue(2, "ticket_id"), drawValue(1, "ticket_id")+1000)
	require.EqualValues(t, 1, drawValue(2, "job_run"))
	require.EqualValues(t, 4, drawValue(1, "ticket_number_2"))

	_, err = pgtest.Connect(t, c.GetAppDSN(1)).Exec(t.Context(), `SELECT nextval('ticket_number_1')`)
	require.True(t, pg.HasCode(err, pgerrcode.SequenceGeneratorLimitExceeded), "the old cell issued a value: %v", err)

	t.Log("no value repeats across reverts under load")
	numbers := startNumberWriters(t, c)
	for _, command := range [][]string{{"revert", "1"}, {"start", "1", "--to", "cell-2", "--wait"}} {
		numbers.waitForProgress(c)
		c.MustRun(append([]string{"move"}, command...)...)
	}
	numbers.waitForProgress(c)
	numbers.stopAndCheck(t)

	t.Log("the source's sequence continues after a mover's death before the commit, and is exhausted after one that follows it")
	c.MustRun("move", "revert", "1")
	drawRoutedValue := func() (number int64) {
		conn := pgtest.Connect(t, routed)
		c.WaitUntil(func(ctx context.Context) error {
			return conn.QueryRow(ctx, `SELECT nextval('ticket_number_1')`).Scan(&number)
		})
		return number
	}
	lastNumber := drawValue(1, "ticket_number_1")
	c.ArmFailpoint("mover-1", "cutover/before-commit", "kill")
	c.MustRun("move", "start", "1", "--to", "cell-2")
	c.WaitForExit("mover-1")
	require.Equal(t, lastNumber+1, drawRoutedValue())
	c.MustRun("move", "pause", "1")
	c.Restart("mover-1")
	c.ArmFailpoint("mover-1", "cutover/before-activate", "kill")
	c.MustRun("move", "resume", "1")
	c.WaitForExit("mover-1")
	require.Equal(t, lastNumber+2, drawRoutedValue())
	c.Restart("mover-1")
	_, err = pgtest.Connect(t, c.GetAppDSN(1)).Exec(t.Context(), `SELECT nextval('ticket_number_1')`)
	require.True(t, pg.HasCode(err, pgerrcode.SequenceGeneratorLimitExceeded), "the old cell issued a value: %v", err)
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)

	t.Log("a restart is carried too")
	pgtest.Exec(t, c.GetAppDSN(2), `ALTER SEQUENCE ticket_number_1 RESTART INCREMENT 2`)
	c.MustRun("move", "revert", "1")
	require.Equal(t, []int64{1, 3}, []int64{drawValue(1, "ticket_number_1"), drawValue(1, "ticket_number_1")})
}

// numberWriters draw tenant 1's numbers through the router, in an INSERT and in a statement of their own.
type numberWriters struct {
	mutex     sync.Mutex
	numbers   []int
	isStopped atomic.Bool
	group     errgroup.Group
}

func startNumberWriters(t *testing.T, c *testcluster.Cluster) *numberWriters {
	writers := &numberWriters{}
	for _, sql := range []string{insertTicketSQL, insertTicketSQL, `SELECT nextval('ticket_number_1')`, `SELECT nextval('ticket_number_1') FROM pg_sleep(0.02)`} {
		conn := pgtest.Connect(t, c.GetTenantDSN(1, "1"))
		writers.group.Go(func() error {
			defer writers.isStopped.Store(true)
			for !writers.isStopped.Load() {
				var number int
				if err := conn.QueryRow(t.Context(), sql).Scan(&number); pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.SequenceGeneratorLimitExceeded) {
					continue
				} else if err != nil {
					return err
				}
				writers.mutex.Lock()
				writers.numbers = append(writers.numbers, number)
				writers.mutex.Unlock()
			}
			return nil
		})
	}
	return writers
}

func (writers *numberWriters) countNumbers() int {
	writers.mutex.Lock()
	defer writers.mutex.Unlock()
	return len(writers.numbers)
}

func (writers *numberWriters) waitForProgress(c *testcluster.Cluster) {
	expectedCount := writers.countNumbers() + 100
	c.WaitUntil(func(context.Context) error {
		if count := writers.countNumbers(); count < expectedCount && !writers.isStopped.Load() {
			return fmt.Errorf("the writers have %d numbers, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (writers *numberWriters) stopAndCheck(t *testing.T) {
	writers.isStopped.Store(true)
	require.NoError(t, writers.group.Wait())
	slices.Sort(writers.numbers)
	for index := range len(writers.numbers) - 1 {
		require.Less(t, writers.numbers[index], writers.numbers[index+1], "a number was issued twice")
	}
}

func TestSequenceRemediesAndJumpsOfCellAdd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, `CREATE TABLE org (id serial PRIMARY KEY)`, `INSERT INTO org DEFAULT VALUES; CREATE SEQUENCE job_run`, `INSERT INTO org VALUES (3)`)
	pgtest.Exec(t, c.GetAdminDSN(1), `CREATE SEQUENCE counter_1 START 7; GRANT USAGE ON counter_1 TO app`)
	require.Zero(t, applyTenancy(c, "root: {table: org, key: id}\nsequences:\n  counter_{tenant}: tenant\n  job_run: local").ExitCode)

	addCell := []string{"cell", "add", "cell-1", "--dsn", string(c.GetAdminDSN(1))}
	plan := c.MustRun(append(addCell, "--dry-run")...)
	require.Equal(t, "1 0 0", pgtest.QueryValue[string](t, c.GetAdminDSN(1), `SELECT concat_ws(' ', last_value,
		(SELECT count(*) FROM pg_roles WHERE rolname LIKE 'cellshift%'), (SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'cellshift%')) FROM org_id_seq`))
	require.Equal(t, plan, c.Run(addCell...).Stderr)
	announced := strings.ReplaceAll(findSubmatch(t, `public.org_id_seq +1 +([0-9,]+)`, plan), ",", "")
	require.Equal(t, announced, pgtest.QueryValue[string](t, c.GetAdminDSN(1), `SELECT last_value::text FROM org_id_seq`))
	c.MustRun("cell", "add", "cell-2", "--dsn", string(c.GetAdminDSN(2)))

	t.Log("the cell's role cannot create a superuser's sequence")
	pgtest.Exec(t, c.GetAdminDSN(2), findSubmatch(t, "run on cell cell-2: `(.*)`", requireRefusal(t, c, "move", "plan", "1", "--to", "cell-2")))

	refusal := requireRefusal(t, c, "move", "plan", "1", "--to", "cell-2")
	require.NotContains(t, refusal, "allowed_differences")
	require.Contains(t, refusal, "create each sequence on cell cell-2")
	pgtest.Exec(t, c.GetAppDSN(2), "CREATE SEQUENCE "+findSubmatch(t, `sequence (\S+) is missing on cell cell-2`, refusal))

	require.Equal(t, 7, pgtest.QueryValue[int](t, c.GetAppDSN(1), `SELECT nextval('counter_1')`))
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	require.Equal(t, 8, pgtest.QueryValue[int](t, c.GetAppDSN(2), `SELECT nextval('counter_1')`))
}
