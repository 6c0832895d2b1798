package tenancy_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestOpenQuestionsOfADraftBlockMoves(t *testing.T) {
	t.Parallel()
	c := startCluster(t, `CREATE TABLE org (id int PRIMARY KEY, parent_id int REFERENCES org);
		CREATE TABLE fields (id int PRIMARY KEY); INSERT INTO fields VALUES (1);
		CREATE TABLE issue (id int PRIMARY KEY, org_id int NOT NULL REFERENCES org, field_id int, invoice_id text);
		CREATE TABLE field_value (id int PRIMARY KEY, field_id int NOT NULL, subject_type text NOT NULL, subject_id int NOT NULL, value text)`,
		`INSERT INTO org VALUES (1, NULL), (2, 1); INSERT INTO issue VALUES (1, 2, 1)`, `INSERT INTO org VALUES (3, NULL), (4, 3)`)
	draft := inferDraft(c)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO field_value VALUES (1, 1, 'Issue', 1, 'moved')`)
	c.RegisterCells(draft)
	require.Len(t, testcluster.RunJSON[struct{ Tenants []struct{} }](c, "tenant", "list").Tenants, 2, "only the top-level rows of the root are tenants")

	refusal := requireRefusal(t, c, "move", "start", "1", "--to", "cell-2", "--wait")
	require.Contains(t, refusal, "table public.field_value on cell cell-1 has no tenancy rule")
	require.Contains(t, refusal, "column invoice_id of table public.issue unresolved")

	file := regexp.MustCompile(`# public.field_value: .*`).ReplaceAllString(draft, "public.field_value: {parent: {column: subject_id, table: public.issue}}")
	require.Zero(t, applyTenancy(c, file).ExitCode)
	refusal = requireRefusal(t, c, "move", "plan", "1", "--to", "cell-2")
	require.NotContains(t, refusal, "subject_id", "the rule has answered it")
	file = strings.Replace(file, "column: invoice_id, to: UNRESOLVED", "column: invoice_id, to: none", 1)
	require.Zero(t, applyTenancy(c, file).ExitCode)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.MustRun("move", "wait", "1", "--phase", "ready")

	t.Log("a move under way waits for an answer too")
	require.Zero(t, applyTenancy(c, strings.Replace(file, "to: none", "to: UNRESOLVED", 1)).ExitCode)
	cutover := c.NewCommand(t.Context(), "move", "cutover", "1")
	require.NoError(t, cutover.Start())
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetProgress().GetWaitingFor(), "invoice_id")
	})
	require.Zero(t, applyTenancy(c, file).ExitCode)
	require.NoError(t, cutover.Wait())
	require.Equal(t, "moved", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), `SELECT value FROM field_value`))
}

// runPrintedCommand runs the command for policy that output names.
func runPrintedCommand(t *testing.T, c *testcluster.Cluster, output, policy string) {
	t.Helper()
	c.MustRun(strings.Fields(findSubmatch(t, "`cellshift (move start [^`]* "+policy+")`", output) + " --wait")...)
}

func TestPrintedRemediesOfCollisionsWork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, `CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE users (id int PRIMARY KEY);
		CREATE TABLE priority (id int PRIMARY KEY, org int, creator int REFERENCES users);
		CREATE TABLE priority_name (priority int PRIMARY KEY REFERENCES priority, name text);
		CREATE TABLE proj (id serial PRIMARY KEY, org int NOT NULL, priority int REFERENCES priority);
		CREATE TABLE setting (proj int PRIMARY KEY REFERENCES proj, org int NOT NULL);
		CREATE TABLE contact (id int PRIMARY KEY, org int NOT NULL, email text UNIQUE);
		INSERT INTO users VALUES (1); INSERT INTO priority VALUES (1, NULL, NULL), (2, NULL, NULL), (3, NULL, 1); INSERT INTO priority_name VALUES (1, 'low'), (3, 'high')`,
		`INSERT INTO org VALUES (1), (2); INSERT INTO proj (org, priority) VALUES (1, 1), (2, 3); INSERT INTO setting VALUES (1, 1); INSERT INTO contact VALUES (1, 2, 'a@example.org');
		INSERT INTO priority VALUES (4, 2, NULL)`,
		`INSERT INTO org VALUES (3); INSERT INTO proj (org) VALUES (3); INSERT INTO setting VALUES (1, 3); INSERT INTO contact VALUES (2, 3, 'a@example.org');
		INSERT INTO priority VALUES (4, NULL, NULL)`)
	const file = "root: {table: org, key: id}\ndefault_columns: [org]\ntables:\n  users: shared\n  priority_name: {parent: {column: priority, table: priority}}\n"
	c.RegisterCells(file)

	t.Log("no remap changes an email address, and a new database lacks a built-in row that references a user")
	pgtest.Exec(t, c.GetAppDSN(1), `UPDATE priority SET id = 5 WHERE id = 4`)
	refusal := requireRefusal(t, c, "move", "plan", "2", "--to", "cell-2")
	require.Contains(t, refusal, "contact_email_key")
	require.NotContains(t, refusal, "remap")
	require.Contains(t, requireRefusal(t, c, "move", "plan", "2", "--to", "cell-2", "--on-collision", "isolate"), "a new database would lack")

	t.Log("the new database has the source's other built-in rows, also if the target uses one of the tenant's keys for its own")
	pgtest.Exec(t, c.GetAppDSN(1), `UPDATE priority SET id = 4 WHERE id = 5; UPDATE proj SET priority = 1 WHERE org = 2`)
	omission := requireRefusal(t, c, "move", "plan", "2", "--to", "cell-2", "--on-collision", "isolate")
	require.Contains(t, omission, "such as (id)=(3)")
	require.Zero(t, applyTenancy(c, file+"references:\n  "+findSubmatch(t, "references: `(- [^`]*)`", omission)).ExitCode)
	runPrintedCommand(t, c, refusal, "isolate")
	require.Equal(t, "1 2 4/2 low", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "2"),
		`SELECT string_agg(concat_ws('/', id, org), ' ' ORDER BY id) || ' ' || (SELECT string_agg(name, ' ') FROM priority_name) FROM priority`))

	t.Log("two collisions have one remedy, which names the table that defines the key")
	refusal = requireRefusal(t, c, "move", "plan", "1", "--to", "cell-2")
	require.Equal(t, 2, strings.Count(refusal, "Blocking (collision)"), refusal)
	require.Equal(t, 1, strings.Count(refusal, "--on-collision remap"), refusal)
	require.Zero(t, applyTenancy(c, file+"  "+findSubmatch(t, `setting_pkey.* a remap of (\S+) would`, refusal)+": {remap: true}\n").ExitCode)
	runPrintedCommand(t, c, refusal, "remap")
	require.Equal(t, 2, pgtest.QueryValue[int](t, c.GetAppDSN(2), `SELECT count(*) FROM setting JOIN proj ON (proj.id, proj.org) = (setting.proj, setting.org)`))
}

func TestTenantMovesWithPrivilegesRevokedFromPublic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, `CREATE TABLE org (id int PRIMARY KEY, name text)`, `INSERT INTO org VALUES (1)`, `INSERT INTO org VALUES (3)`)
	revokeOnCells := func(sql string) {
		for _, cellNumber := range []int{1, 2} {
			pgtest.Exec(t, c.GetAdminDSN(cellNumber), sql)
		}
	}
	revokeOnCells(`REVOKE SELECT ON pg_stat_activity, pg_settings, pg_roles FROM PUBLIC; REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC`)
	c.RegisterCells("root: {table: org, key: id}")
	revokeOnCells(`REVOKE SELECT ON pg_locks, pg_replication_slots FROM PUBLIC`)
	revokeOnCells(`REVOKE EXECUTE ON FUNCTION pg_stat_get_activity, pg_sleep FROM PUBLIC`)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.MustRun("move", "wait", "1", "--phase", "ready")
	pgtest.Exec(t, c.GetTenantDSN(1, "1"), `UPDATE org SET name = 'a' WHERE id = 1`)
	c.MustRun("move", "cutover", "1")
	require.Equal(t, "ab", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), `UPDATE org SET name = name || 'b' WHERE id = 1 RETURNING name`))
}
