package fieldfailures

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// scenario is a sequence of transactions that run on the source while the move is ready.
type scenario struct {
	application
	transactions []string
	// expected has the target's rows for each query. With nil, they are the source's.
	expected map[string][]string
}

// runScenario runs s on two clusters: with a round after each
// transaction, and with all transactions in one round. Then it purges the source.
func runScenario(t *testing.T, s scenario) {
	t.Parallel()
	for name, isCoalesced := range map[string]bool{"separate-rounds": false, "one-round": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, s.application)
			f.startReadyMove()
			if isCoalesced {
				f.Suspend(moverName)
			}
			for _, sql := range s.transactions {
				f.execSQL(source, sql)
				if !isCoalesced {
					f.waitForRound()
				}
			}
			f.Resume(moverName)
			f.finishMove()
			f.requireCopied(tenantProjects)
			for _, query := range slices.Sorted(maps.Keys(s.expected)) {
				if expected := s.expected[query]; expected != nil {
					f.requireRows(target, query, expected...)
				} else {
					f.requireCopied(query)
				}
			}

			// Every row is on exactly one cell after the purge.
			sourceRows, targetRows := f.listApplicationRows(source), f.listApplicationRows(target)
			f.runMoveCommand("purge")
			residentRows := []string{"organizations (9,0)", "projects (900,9,resident,0,)"}
			require.Equal(t, targetRows, f.listApplicationRows(target))
			require.Equal(t, slices.Sorted(slices.Values(slices.Concat(sourceRows, residentRows))),
				slices.Sorted(slices.Values(slices.Concat(f.listApplicationRows(source), targetRows))))
		})
	}
}

// Source: https://github.com/vitessio/vitess/issues/14296
func TestUniqueValuesMoveBetweenRows(t *testing.T) {
	runScenario(t, scenario{
		application: application{sourceRows: manyProjectsSQL},
		transactions: []string{
			"DELETE FROM projects WHERE id = 1",
			"INSERT INTO projects VALUES (5, 1, 'a')",
			"UPDATE projects SET path = 't' WHERE id = 5; UPDATE projects SET path = 'a' WHERE id = 2; UPDATE projects SET path = 'b' WHERE id = 5",
			// Enough rows exchange their values for the round to use several connections.
			"UPDATE projects SET path = NULL WHERE id > 1000; UPDATE projects SET path = 'path-' || 8001 - id WHERE id > 1000",
		},
		expected: map[string][]string{"SELECT id, path FROM projects WHERE id < 10": {"(2,a)", "(5,b)"}},
	})
}

// Source: https://github.com/bruin-data/ingestr/issues/805
func TestUnchangedTOASTValueSurvivesUpdates(t *testing.T) {
	runScenario(t, scenario{
		transactions: []string{
			"INSERT INTO projects VALUES (6, 1, 'f', 0, repeat('x', 9000))",
			"UPDATE projects SET counter = 1 WHERE id = 6",
			"UPDATE projects SET id = 7 WHERE id = 6",
		},
		expected: map[string][]string{"SELECT id, counter, body = repeat('x', 9000) FROM projects WHERE id IN (6, 7)": {"(7,1,t)"}},
	})
}

// Sources: https://github.com/dimitri/pgcopydb/issues/705, and for the neighbour's
// updates of tables without a replica identity, https://github.com/citusdata/citus/issues/6727
func TestKeylessTablesKeepDuplicatesAndStayWritable(t *testing.T) {
	runScenario(t, scenario{
		application: application{
			schema: `CREATE TABLE full_identity (organization_id int, value int, doubled int GENERATED ALWAYS AS (value * 2) STORED);
				ALTER TABLE full_identity REPLICA IDENTITY FULL;
				CREATE TABLE no_identity (organization_id int NOT NULL, kind text NOT NULL, payload json);
				CREATE TABLE keyless_children (project_id bigint, label text)`,
			rules: "  keyless_children: {parent: {column: project_id, table: projects}}\n" +
				"references: [{from: full_identity, column: organization_id, to: none}, {from: keyless_children, column: project_id, to: none}]\n",
			sourceRows: `INSERT INTO full_identity VALUES (1, NULL), (1, NULL), (2, 0), (NULL, 0);
				INSERT INTO no_identity VALUES (1, 'a', '1'), (1, 'a', '1'), (1, 'a', '1'), (2, 'a', '1');
				INSERT INTO keyless_children VALUES (1, NULL), (1, NULL), (2, 'x'), (3, 'neighbour'), (NULL, 'unowned')`,
		},
		transactions: []string{
			"UPDATE full_identity SET value = 1 WHERE ctid = (SELECT min(ctid) FROM full_identity)",
			"UPDATE full_identity SET value = 1 WHERE organization_id = 2; UPDATE no_identity SET kind = 'b' WHERE organization_id = 2",
			"DELETE FROM no_identity WHERE ctid = (SELECT min(ctid) FROM no_identity)",
			"INSERT INTO keyless_children VALUES (1, NULL); DELETE FROM keyless_children WHERE project_id = 2",
		},
		expected: map[string][]string{
			"TABLE full_identity": {"(1,1,2)", "(1,,)"}, "TABLE no_identity": {"(1,a,1)", "(1,a,1)"}, "TABLE keyless_children": {"(1,)", "(1,)", "(1,)"},
		},
	})
}

// Sources: https://github.com/dimitri/pgcopydb/issues/127, https://github.com/xataio/pgstream/issues/743
func TestValuesKeepTheirExactRepresentation(t *testing.T) {
	const valuesSQL = `INSERT INTO samples VALUES (9007199254740993, 1, '"s"', 'NaN', 'infinity', '[0:1]={1,NULL}'), (2, 1, 'null', 1.10, NULL, '{}');`
	runScenario(t, scenario{
		application: application{
			schema:     "CREATE TABLE samples (id bigint PRIMARY KEY, organization_id int, document jsonb, amount numeric, created_at timestamptz, numbers int[])",
			sourceRows: valuesSQL + "UPDATE samples SET id = -id",
		},
		transactions: []string{valuesSQL},
		expected: map[string][]string{"TABLE samples": {
			`(9007199254740993,1,"""s""",NaN,infinity,"[0:1]={1,NULL}")`, "(2,1,null,1.10,,{})",
			`(-9007199254740993,1,"""s""",NaN,infinity,"[0:1]={1,NULL}")`, "(-2,1,null,1.10,,{})",
		}},
	})
}

// Source: https://github.com/Shopify/ghostferry/pull/57
func TestRowsWithoutATenantKeyFollowTheirParent(t *testing.T) {
	runScenario(t, scenario{
		application: application{sourceRows: "INSERT INTO projects VALUES (4, 1, 'leaves'); INSERT INTO notes VALUES (19, 4)"},
		transactions: []string{
			"WITH project AS (INSERT INTO projects VALUES (8, 1)) INSERT INTO notes VALUES (20, 8)",
			"INSERT INTO notes VALUES (21, 2), (22, 3)",
			"DELETE FROM projects WHERE id = 2",
			"UPDATE projects SET organization_id = 1 WHERE id = 3",
			"UPDATE projects SET organization_id = 2 WHERE id = 4",
		},
		expected: map[string][]string{allNotes: {"(20,8)", "(22,3)"}},
	})
}

func TestApplicationTriggersRunOnce(t *testing.T) {
	runScenario(t, scenario{
		application: application{
			schema: `CREATE TABLE audit_events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, organization_id bigint NOT NULL, operation text);
				CREATE TABLE documents (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, organization_id bigint NOT NULL, title text, version int DEFAULT 0,
					title_length int GENERATED ALWAYS AS (length(title)) STORED);
				CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := NEW.version + 1; RETURN NEW; END';
				CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					INSERT INTO public.audit_events (organization_id, operation) VALUES (1, TG_OP);
					UPDATE public.projects SET counter = counter + 1 WHERE id = 1; RETURN NULL; END $$;
				CREATE TRIGGER increment_version BEFORE INSERT OR UPDATE ON documents FOR EACH ROW EXECUTE FUNCTION increment_version();
				CREATE CONSTRAINT TRIGGER record_event AFTER INSERT OR UPDATE OR DELETE ON documents INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_event();
				CREATE TRIGGER record_statement AFTER DELETE ON documents EXECUTE FUNCTION record_event();
				CREATE RULE record_note AS ON DELETE TO notes DO ALSO INSERT INTO audit_events (organization_id, operation) VALUES (1, 'rule')`,
			sourceRows: "INSERT INTO documents (organization_id, title) VALUES (1, 'one'), (1, 'two'); INSERT INTO notes VALUES (1, 1), (2, 1)",
		},
		transactions: []string{
			"UPDATE documents SET title = 'first' WHERE id = 1", "DELETE FROM documents WHERE id = 2",
			"INSERT INTO documents (organization_id, title) VALUES (1, 'three')", "DELETE FROM notes WHERE id = 1",
		},
		expected: map[string][]string{
			"SELECT title, version, title_length FROM documents": {"(first,2,5)", "(three,1,5)"},
			"SELECT count(*) FROM audit_events":                  {"(7)"}, "TABLE audit_events": nil, "TABLE documents": nil, firstCounter: {"(6)"},
		},
	})
}

func TestForeignKeyCyclesAndConstraintsOfEveryKind(t *testing.T) {
	runScenario(t, scenario{
		application: application{
			adminSchema: "CREATE EXTENSION btree_gist",
			schema: `CREATE TABLE teams (id int PRIMARY KEY, organization_id bigint NOT NULL, leader_id int NOT NULL, parent_id int REFERENCES teams ON DELETE SET NULL);
				CREATE TABLE members (id int PRIMARY KEY, team_id int NOT NULL REFERENCES teams ON UPDATE CASCADE INITIALLY DEFERRED);
				ALTER TABLE teams ADD FOREIGN KEY (leader_id) REFERENCES members INITIALLY DEFERRED;
				CREATE TABLE cards (id int PRIMARY KEY DEFERRABLE, organization_id bigint NOT NULL, position int UNIQUE INITIALLY DEFERRED);
				CREATE TABLE accounts (id int PRIMARY KEY, organization_id bigint NOT NULL, email text, is_default bool, code int UNIQUE NULLS NOT DISTINCT);
				CREATE UNIQUE INDEX ON accounts (lower(email)); CREATE UNIQUE INDEX ON accounts (organization_id) WHERE is_default;
				CREATE TABLE bookings (id int PRIMARY KEY, organization_id bigint NOT NULL, room int, period int4range, EXCLUDE USING gist (room WITH =, period WITH &&));
				CREATE TABLE shifts (organization_id bigint NOT NULL, period int4range, EXCLUDE USING gist (period WITH &&) INITIALLY DEFERRED);`,
			rules: "  members: {parent: {column: team_id, table: teams}}\n",
			sourceRows: `INSERT INTO teams VALUES (1, 1, 1, NULL), (2, 1, 2, 1), (3, 2, 3, NULL); INSERT INTO members VALUES (1, 1), (2, 2), (3, 3);
				INSERT INTO cards SELECT g, 1, g FROM generate_series(1, 3000) g;
				INSERT INTO accounts VALUES (1, 1, 'A@x', true, NULL), (2, 1, 'b@x', false, 1);
				INSERT INTO bookings VALUES (1, 1, 1, '[1,5)'), (2, 1, 1, '[5,9)'); INSERT INTO shifts VALUES (1, '[1,5)'), (1, '[5,9)')`,
		},
		transactions: []string{
			"INSERT INTO members VALUES (4, 4); INSERT INTO teams VALUES (4, 1, 4, 2)",
			"DELETE FROM members WHERE id = 1; DELETE FROM teams WHERE id = 1",
			"UPDATE teams SET id = 5 WHERE id = 4",
			"UPDATE cards SET position = 3001 - position", "UPDATE cards SET id = id + 1",
			"UPDATE accounts SET email = NULL, is_default = false, code = 2 WHERE id = 1; UPDATE accounts SET email = 'a@X', is_default = true, code = NULL WHERE id = 2",
			"UPDATE bookings SET period = '[20,30)' WHERE id = 1; UPDATE bookings SET period = '[2,9)' WHERE id = 2",
			"UPDATE shifts SET period = int4range(lower(period) + 2, upper(period) + 2)",
		},
		expected: map[string][]string{
			"TABLE teams": {"(2,1,2,)", "(5,1,4,2)"}, "TABLE members": {"(2,2)", "(4,5)"},
			"TABLE cards": nil, "TABLE accounts": nil, "TABLE bookings": nil, "TABLE shifts": nil,
		},
	})
}

func TestRowSecurityAndQuotedNamesInSeveralSchemas(t *testing.T) {
	runScenario(t, scenario{
		application: application{
			schema: `CREATE SCHEMA "Sales Team"; CREATE SCHEMA billing;
				CREATE TABLE "Sales Team"."Order's ""Items"" %s" ("select" text PRIMARY KEY, "Org ID" bigint NOT NULL, t int, k int, key text, rows text);
				CREATE TABLE billing.projects (id bigint PRIMARY KEY, "order $1 \" text NOT NULL REFERENCES "Sales Team"."Order's ""Items"" %s" ON UPDATE CASCADE);
				CREATE TABLE billing.secrets (id int PRIMARY KEY, organization_id bigint NOT NULL, owner text);
				ALTER TABLE billing.secrets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
				CREATE POLICY by_owner ON billing.secrets USING (owner = current_setting('app.user_name'));
				CREATE TABLE billing.secret_versions (id int PRIMARY KEY, secret_id int NOT NULL REFERENCES billing.secrets)`,
			rules: `  '"Sales Team"."Order''s ""Items"" %s"': {column: '"Org ID"'}
  billing.projects: {parent: {column: '"order $1 \"', table: '"Sales Team"."Order''s ""Items"" %s"'}}
  billing.secret_versions: {parent: {column: secret_id, table: billing.secrets}}
`,
			sourceRows: `INSERT INTO "Sales Team"."Order's ""Items"" %s" VALUES ('a"b', 1), ('NULL', 1), ('', 1), ('neighbour', 2);
				INSERT INTO billing.projects VALUES (1, 'a"b'), (2, 'NULL'), (3, ''), (4, 'neighbour');
				SET app.user_name = 'ann'; INSERT INTO billing.secrets VALUES (1, 1, 'ann'), (2, 2, 'ann')`,
		},
		transactions: []string{
			`UPDATE "Sales Team"."Order's ""Items"" %s" SET "select" = "select" || E'\\{,}''\n\té😀 ' WHERE "select" = 'a"b'`,
			`UPDATE "Sales Team"."Order's ""Items"" %s" SET t = 1`,
			// The policy hides the parent of version 1 from this writer.
			"SET app.user_name = 'bob'; INSERT INTO billing.secrets VALUES (3, 1, 'bob'); INSERT INTO billing.secret_versions VALUES (1, 1), (2, 2), (3, 3)",
		},
		expected: map[string][]string{
			`SELECT * FROM "Sales Team"."Order's ""Items"" %s" WHERE "Org ID" = 1`: nil, "SELECT id FROM billing.projects": {"(1)", "(2)", "(3)"},
			"TABLE billing.secrets": {"(1,1,ann)", "(3,1,bob)"}, "TABLE billing.secret_versions": {"(1,1)", "(3,3)"},
		},
	})
}

func TestUnloggedInheritedAndPartitionedTables(t *testing.T) {
	runScenario(t, scenario{
		application: application{
			schema: `CREATE UNLOGGED TABLE sessions (id int PRIMARY KEY, organization_id bigint NOT NULL);
				CREATE TABLE assets (id int PRIMARY KEY, organization_id bigint NOT NULL); CREATE TABLE images (width int) INHERITS (assets);
				CREATE TABLE events (id int, organization_id bigint, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
				CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
				CREATE TABLE events_2 (month int NOT NULL, organization_id bigint, id int NOT NULL); ALTER TABLE events ATTACH PARTITION events_2 DEFAULT`,
			sourceRows: "INSERT INTO sessions VALUES (1, 1); INSERT INTO assets VALUES (1, 1); INSERT INTO images VALUES (1, 1, 5); INSERT INTO events VALUES (1, 1, 1), (2, 2, 1)",
		},
		transactions: []string{
			"UPDATE sessions SET id = 2", "UPDATE assets SET id = 2", "UPDATE events SET month = 2", "INSERT INTO events_2 VALUES (7, 1, 3)",
			"MERGE INTO events USING (VALUES (3), (4)) new_rows(id) ON events.id = new_rows.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (new_rows.id, 1, 1)",
		},
		expected: map[string][]string{
			"TABLE sessions": {"(2,1)"}, "TABLE ONLY assets": {"(2,1)"}, "TABLE images": {"(2,1,5)"}, "TABLE events": {"(1,1,2)", "(4,1,1)"},
		},
	})
}

func TestGeneratedColumnsAsTenantKeyAndPrimaryKey(t *testing.T) {
	runScenario(t, scenario{
		application: application{
			schema: `CREATE TABLE documents (content jsonb, id int GENERATED ALWAYS AS ((content ->> 'id')::int) STORED PRIMARY KEY,
				organization_id bigint GENERATED ALWAYS AS ((content ->> 'owner')::bigint) STORED)`,
			sourceRows: `INSERT INTO documents VALUES ('{"id": 1, "owner": 1}'), ('{"id": 2, "owner": 2}'), ('{"id": 3, "owner": 1}')`,
		},
		transactions: []string{
			`UPDATE documents SET content = '{"id": 4, "owner": 1}' WHERE id = 1`,
			`UPDATE documents SET content = jsonb_build_object('id', id, 'owner', 3 - organization_id) WHERE id IN (2, 3)`,
		},
		expected: map[string][]string{"SELECT id, organization_id FROM documents": {"(2,1)", "(4,1)"}},
	})
}

func TestRowChangesOwnerBetweenTwoMovingTenants(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: "INSERT INTO notes VALUES (1, 1), (2, 2), (3, 3)"})
	neighbour := &fixture{Cluster: f.Cluster, t: t, tenant: "2"}
	f.startReadyMove()
	neighbour.startReadyMove()
	f.execSQL(source, "UPDATE projects SET organization_id = 3 - organization_id WHERE id IN (2, 3)")
	// A move can meet the other's stale copy of a row. It must then fail safely, and succeed when it is repeated.
	var failed []*fixture
	for _, tenant := range []*fixture{f, neighbour} {
		result := f.Run("move", "cutover", string(tenant.tenant))
		if result.ExitCode != 0 {
			require.Contains(t, f.WaitForPhase(tenant.tenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), "collision")
			failed = append(failed, tenant)
		}
	}
	for _, tenant := range failed {
		tenant.startReadyMove()
		tenant.finishMove()
	}
	f.requireCopied("SELECT * FROM projects WHERE id < 900", allNotes)
}
