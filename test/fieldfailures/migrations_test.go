package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/test/testcluster"
)

var partitionedApplication = application{
	schema: `CREATE TABLE events (id int, organization_id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
		CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1); CREATE TABLE events_3 PARTITION OF events FOR VALUES IN (3);
		CREATE TABLE metrics (organization_id int NOT NULL, month int) PARTITION BY LIST (month);
		CREATE TABLE metrics_1 PARTITION OF metrics FOR VALUES IN (1); CREATE TABLE metrics_3 PARTITION OF metrics FOR VALUES IN (3);
		CREATE TYPE color AS ENUM ('red', 'green'); CREATE TABLE labels (id int PRIMARY KEY, organization_id int NOT NULL, color color)`,
	rules: "  comments: {parent: {column: note_id, table: notes}}\n",
	sourceRows: `INSERT INTO events VALUES (1, 1, 1), (2, 1, 3), (3, 1, 3); INSERT INTO metrics VALUES (1, 1), (1, 3), (1, 3);
		INSERT INTO notes VALUES (1, 1), (2, 2); INSERT INTO labels VALUES (1, 1, 'red'), (2, 1, 'green')`,
}

// migration runs ddl on both cells. writes runs on the source right after its ddl.
type migration struct{ name, ddl, writes string }

// runMigrations applies the migrations during one move, once with each cell first. The copy
// must become equal after each one, without a verification request.
func runMigrations(t *testing.T, migrations ...migration) {
	t.Parallel()
	for name, order := range map[string][]int{"source-first": {source, target}, "target-first": {target, source}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, partitionedApplication)
			f.startReadyMove()
			for _, migration := range migrations {
				t.Log(migration.name)
				for _, cellNumber := range order {
					f.execSQL(cellNumber, migration.ddl)
					if cellNumber == source {
						f.execThroughRouter(migration.writes)
					}
					// This pause only lets the mover see the unequal schemas. The result must not depend on it.
					f.execSQL(source, "SELECT pg_sleep(0.5)")
				}
				f.waitForRound()
			}
			f.finishMoveWithRepairs()
			f.requireEqualTenantRows()
		})
	}
}

// The partition's source: https://github.com/spiceai/spiceai/issues/11290
func TestAdditiveMigrationsInEitherOrder(t *testing.T) {
	runMigrations(t,
		migration{"column", "ALTER TABLE notes ADD weight int DEFAULT 3", "UPDATE notes SET weight = 4 WHERE id = 1"},
		migration{"column with a default that differs by cell", "ALTER TABLE labels ADD created_at timestamptz DEFAULT now()", "INSERT INTO labels VALUES (3, 1)"},
		migration{"index", "CREATE INDEX CONCURRENTLY ON projects (counter)", incrementSQL},
		migration{"unique index", "CREATE UNIQUE INDEX CONCURRENTLY ON notes (weight)", "UPDATE notes SET weight = 5 WHERE id = 1"},
		migration{"table", "CREATE TABLE tags (id int PRIMARY KEY, organization_id bigint)", "INSERT INTO tags VALUES (1, 1)"},
		migration{"child table", "CREATE TABLE comments (id int PRIMARY KEY, note_id bigint NOT NULL REFERENCES notes)", "INSERT INTO comments VALUES (1, 1)"},
		migration{"partition", "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)", "UPDATE events SET month = 2 WHERE id = 1"},
		migration{"enum label", "ALTER TYPE color ADD VALUE 'blue'", "UPDATE labels SET color = 'blue' WHERE id = 1"},
	)
}

func TestRewritingMigrationsInEitherOrder(t *testing.T) {
	runMigrations(t,
		migration{"rewrite that changes values", "ALTER TABLE notes ALTER id TYPE bigint USING id + 10", "INSERT INTO notes VALUES (3, 1)"},
		migration{"volatile default", "ALTER TABLE labels ADD token uuid NOT NULL DEFAULT gen_random_uuid()", incrementSQL},
		migration{"new primary key", "ALTER TABLE labels DROP CONSTRAINT labels_pkey, ADD PRIMARY KEY (organization_id, id)", "UPDATE labels SET id = 5 WHERE id = 1"},
		migration{"renamed table and column", "ALTER TABLE labels RENAME TO badges; ALTER TABLE badges RENAME id TO number", "DELETE FROM badges WHERE number = 5"},
		migration{"detach", "ALTER TABLE events DETACH PARTITION events_3", "DELETE FROM events_3 WHERE id = 2; INSERT INTO events_3 VALUES (4, 1, 3)"},
		migration{"detach without a key", "ALTER TABLE metrics DETACH PARTITION metrics_3 CONCURRENTLY", "INSERT INTO metrics_3 VALUES (1, 3)"},
		migration{"attach", "ALTER TABLE events ATTACH PARTITION events_3 FOR VALUES IN (3)", "DELETE FROM events WHERE id = 3"},
	)
}

// These migrations change stored values without touching a table. A row that is copied
// between the two cells' migrations is changed twice, so it must be verified again.
func TestTypeMigrationThatChangesValuesVoidsTheVerification(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]string{
		"swapped-labels":     "ALTER TYPE color RENAME VALUE 'red' TO 'x'; ALTER TYPE color RENAME VALUE 'green' TO 'red'; ALTER TYPE color RENAME VALUE 'x' TO 'green'",
		"replaced-attribute": "ALTER TYPE style DROP ATTRIBUTE width; ALTER TYPE style ADD ATTRIBUTE width int",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, application{
				schema: `CREATE TYPE color AS ENUM ('red', 'green'); CREATE TYPE style AS (color color, width int); CREATE DOMAIN styles AS style[];
					CREATE TABLE labels (id int PRIMARY KEY, organization_id int NOT NULL, styles styles)`,
				sourceRows: `INSERT INTO labels VALUES (1, 1, '{"(red,1)"}')`,
			})
			f.startReadyMove()
			f.suspendBeforeAttempt()
			f.execSQL(source, ddl)
			f.execSQL(source, `INSERT INTO labels VALUES (2, 1, '{"(red,2)"}')`)
			f.Resume(moverName)
			// The attempt's final round copies the row, unless the attempt ends before it.
			f.waitForMove(func(move *cellshiftv1.Move) bool {
				return len(move.GetAttempts()) > 0 && move.GetPhase() != cellshiftv1.Phase_PHASE_CUTOVER
			})
			if name == "swapped-labels" {
				f.waitForReason("schemas must become equal")
				f.execSQL(target, ddl)
			}
			f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
			f.requireEqualTenantRows()
		})
	}
}

// Each change runs after the mover's last round before the freeze, and logs no key.
func TestUnloggedChangeJustBeforeTheFreezeIsDetected(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct {
		cellNumber int
		sql        string
	}{
		"truncate":          {source, "TRUNCATE notes, events_3; INSERT INTO notes VALUES (7, 1)"},
		"rewrite":           {source, "ALTER TABLE notes ALTER id TYPE bigint USING id + 10"},
		"detach-and-drop":   {source, "ALTER TABLE events DETACH PARTITION events_3; DROP TABLE events_3"},
		"disabled-triggers": {source, "ALTER TABLE labels DISABLE TRIGGER USER; DELETE FROM labels WHERE id = 1; ALTER TABLE labels ENABLE TRIGGER USER"},
		"target-partition":  {target, "DROP TABLE events_3; CREATE TABLE events_3 PARTITION OF events FOR VALUES IN (3)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, partitionedApplication)
			f.startReadyMove()
			f.suspendBeforeAttempt()
			f.execSQL(change.cellNumber, change.sql)
			f.Resume(moverName)
			f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
			f.requireEqualTenantRows()
		})
	}
}

// Source: https://github.com/supabase/etl/issues/716
func TestColumnAddedDuringTheCopyBlocksTheCutoverUntilBothCellsHaveIt(t *testing.T) {
	t.Parallel()
	const ddl = "ALTER TABLE projects ADD weight int DEFAULT 3;"
	f := newFixture(t, application{})
	f.ArmFailpoint(moverName, "copy/after-chunk", "sleep=1s")
	f.startMove()
	f.WaitForFailpoint("copy/after-chunk")
	f.execSQL(source, ddl+"UPDATE projects SET weight = 4 WHERE id = 1")
	f.requestCutover()
	require.Contains(t, f.waitForReason("schemas must become equal").GetWaitingFor(), "weight")
	f.execSQL(target, ddl)
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	f.requireRows(target, "SELECT id, weight FROM projects WHERE organization_id = 1", "(1,4)", "(2,3)")

	// A table that is created after the cutover is fenced from its first row.
	f.requireRefusedSQL(source, "CREATE TABLE tags (organization_id bigint); INSERT INTO tags VALUES (1)")
}

func TestChildrenOfATruncatedParentStayOnlyIfDeclared(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: "INSERT INTO notes VALUES (1, 1), (2, 2)"})
	f.ExecOnCells("ALTER TABLE notes DROP CONSTRAINT notes_project_id_fkey")
	f.startReadyMove()
	f.execSQL(source, "TRUNCATE projects; INSERT INTO projects VALUES (2, 1)")
	f.requestCutover()
	f.waitForReason("public.notes has 1 row whose parent")
	f.MustRun("tenancy", "apply", f.WriteTenancyFile("dangling.yaml", baseTenancyFile+"references: [{from: notes, column: project_id, to: projects, dangling: true}]\n"))
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	f.requireCopied(tenantProjects)
	f.requireRows(target, allNotes, "(2,2)")
}

func TestSequenceThatIsCreatedDuringTheMoveDoesNotRepeatAnID(t *testing.T) {
	t.Parallel()
	const insertSQL = "INSERT INTO tags (organization_id) SELECT 1 FROM generate_series(1, 100)"
	f := newFixture(t, application{})
	f.startReadyMove()
	f.suspendBeforeAttempt()
	f.execSQL(source, "CREATE TABLE tags (id serial PRIMARY KEY, organization_id bigint NOT NULL);"+insertSQL)
	f.execSQL(target, "CREATE TABLE tags (id serial PRIMARY KEY, organization_id bigint NOT NULL)")
	f.Resume(moverName)
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	f.execThroughRouter(insertSQL)
	f.requireRows(target, "SELECT count(*) FROM tags", "(200)")
}

func TestRowThatViolatesAnUnvalidatedCheckBlocksTheMoveUntilItIsFixed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.ExecOnCells("ALTER TABLE projects ADD CONSTRAINT path_is_not_a CHECK (path <> 'a') NOT VALID")
	f.startMove()
	require.Contains(t, f.WaitForPhase(f.tenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), "row (id) = (1) of table public.projects violates constraint path_is_not_a")
	f.execThroughRouter("UPDATE projects SET path = 'z' WHERE id = 1")
	f.startMove()
	f.finishMove()
	f.requireCopied(tenantProjects)
}

func TestTenancyFileChangesDuringTheMove(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema:     `CREATE TABLE settings (id int PRIMARY KEY, organization_id bigint); CREATE TABLE invoices (id int PRIMARY KEY, issuer_id bigint, payer_id bigint)`,
		rules:      "  settings: local\n  invoices: {column: issuer_id}\nreferences: [{from: invoices, column: issuer_id, to: none}]\n",
		sourceRows: "INSERT INTO settings VALUES (1, 1), (2, 2); INSERT INTO invoices VALUES (1, 1, 1), (2, 2, 1), (3, 1, 2), (4, NULL, 1)",
	})
	applyRule := func(rule string) testcluster.Result {
		return f.Run("tenancy", "apply", f.WriteTenancyFile("changed.yaml", baseTenancyFile+"  invoices: "+rule+"\n"))
	}
	// Each of these would leave the copy of invoice 3 behind for ever.
	requireRefusedChanges := func() {
		for _, rule := range []string{"{column: payer_id}", "local", "{any_of: [{column: payer_id}, {column: issuer_id}]}"} {
			require.Contains(t, applyRule(rule).Stderr, "the rule of table public.invoices cannot change", rule)
		}
	}
	f.startReadyMove()
	requireRefusedChanges()
	require.Zero(t, applyRule("{any_of: [{column: issuer_id}, {column: payer_id}]}").ExitCode)
	f.finishMoveWithRepairs()
	f.requireRows(target, "TABLE settings", "(1,1)")
	f.requireRows(target, "SELECT id FROM invoices", "(1)", "(3)", "(4)")

	requireRefusedChanges()
	f.runMoveCommand("purge")
	f.requireRows(source, "SELECT id FROM invoices", "(2)")
	require.Zero(t, applyRule("{column: payer_id}").ExitCode)
}
