package fence_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func (f *fixture) queryInteger(sql string) int {
	f.t.Helper()
	value, err := strconv.Atoi(f.queryText(f.admin, sql))
	require.NoError(f.t, err)
	return value
}

// A session visits every cached plan whenever any table is analyzed, so on hundreds of tables
// the triggers' plans decide what an autovacuum pass costs.
func TestTriggerCachesFewPlansPerTable(t *testing.T) {
	t.Parallel()
	const (
		columnRule = "column: owner"
		parentRule = "parent: {column: owner, table: public.project}"
		// usageSQL sums the contexts of functions and cached plans. It omits their free space, which depends on the catalog lookups during a compilation.
		usageSQL = `SELECT sum(used_bytes)::bigint / 1024 FROM pg_backend_memory_contexts WHERE name IN ('PL/pgSQL function', 'SPI Plan') OR starts_with(name, 'CachedPlan')`
	)
	for _, kind := range []struct {
		name, rule             string
		hasChild, hasReference bool
		// The expected values are for one more table, together with its child. The memory is a fifth above that of PostgreSQL 15, which needs the most.
		planCount, maxKilobytes int
	}{
		{"column rule", columnRule, false, false, 1, 24}, {"parent rule", parentRule, false, false, 1, 32},
		{"column rule and a reference", columnRule, false, true, 1, 28}, {"parent rule and a reference", parentRule, false, true, 1, 36},
		{"column rule and a child", columnRule, true, false, 3, 88}, {"parent rule and a child", parentRule, true, false, 3, 102},
	} {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			tables, rules, references := "INSERT INTO project VALUES (1, 1), (2, 2);", "", []string{}
			for index := range 4 {
				tables += fmt.Sprintf("CREATE TABLE item_%d (id int PRIMARY KEY, owner bigint NOT NULL, note_id bigint, n int);", index)
				rules += fmt.Sprintf("  public.item_%d: {%s}\n", index, kind.rule)
				if kind.hasChild {
					tables += fmt.Sprintf("CREATE TABLE child_%d (item_id int NOT NULL);", index)
					rules += fmt.Sprintf("  public.child_%d: {parent: {column: item_id, table: public.item_%[1]d}}\n", index)
				}
				if kind.hasReference {
					references = append(references, fmt.Sprintf("{from: item_%d, column: note_id, to: note}", index))
				}
			}
			f := newFixtureIn(t, newDatabaseWithStablePlans(t), tables, rules+"references: ["+strings.Join(references, ", ")+"]")
			f.beginExport()
			f.execute(f.admin, "SET plan_cache_mode = force_generic_plan")
			measureAfterWrites := func(index int) (planCount, kilobytes int) {
				f.execute(f.admin, fmt.Sprintf("INSERT INTO item_%d VALUES (1, 1, 100), (2, 2, 200); UPDATE item_%[1]d SET n = 1", index))
				if kind.hasChild {
					f.execute(f.admin, fmt.Sprintf("INSERT INTO child_%d VALUES (1), (2); DELETE FROM child_%[1]d", index))
				}
				f.execute(f.admin, fmt.Sprint("DELETE FROM item_", index))
				return f.queryInteger("SELECT count(*) FROM pg_backend_memory_contexts WHERE name = 'CachedPlanSource'"), f.queryInteger(usageSQL)
			}
			measureAfterWrites(0) // The session also caches the plans of the two queries.
			for _, firstIndex := range []int{0, 2} {
				firstPlanCount, firstKilobytes := measureAfterWrites(firstIndex)
				planCount, kilobytes := measureAfterWrites(firstIndex + 1)
				t.Logf("%d plans and %d KB", planCount-firstPlanCount, kilobytes-firstKilobytes)
				require.Equal(t, kind.planCount, planCount-firstPlanCount)
				require.LessOrEqual(t, kilobytes-firstKilobytes, kind.maxKilobytes)
				f.beginImport(fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
			}
		})
	}
}

func TestLookupOfATextKeyUsesItsIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE folder (name text PRIMARY KEY, org_id bigint REFERENCES org); CREATE TABLE file (id int PRIMARY KEY, folder text REFERENCES folder);
		INSERT INTO folder SELECT generate_series(1, 5000), 2; ANALYZE folder`, "  file: {parent: {column: folder, table: folder}}")
	f.beginExport()
	const readCountSQL = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relname = 'folder'"
	f.execute(f.admin, "BEGIN")
	firstCount := f.queryInteger(readCountSQL)
	// The foreign key reads one row for each of the 2,501. The fence reads one for the single row, and one for the bulk statement.
	f.execute(f.admin, "INSERT INTO file VALUES (0, '4999'); INSERT INTO file SELECT generate_series(1, 2500), '4999'")
	require.Less(t, f.queryInteger(readCountSQL)-firstCount, 2600)
}

func TestDeletedKeyIsLoggedIfItsSuccessorHasNoTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE board (id int PRIMARY KEY, project_id bigint REFERENCES project); CREATE TABLE card (id int PRIMARY KEY, board_id int REFERENCES board);
		INSERT INTO board VALUES (1, 20), (2, 20); INSERT INTO card VALUES (1, 1)`,
		"  board: {parent: {column: project_id, table: project}}\n  card: {parent: {column: board_id, table: board}}")
	f.startLog()
	f.beginExport()
	f.requireLogged("DELETE FROM board WHERE id = 2")
	f.requireLogged("WITH deleted AS (DELETE FROM board RETURNING id) INSERT INTO board SELECT id FROM deleted", "t 1 board id 1")
}

func TestSnapshotWithTwoAncestorsOfOneKeyIsRefused(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string]struct{ deletion, insertion string }{
		"parent":      {"DELETE FROM note WHERE id = 200", "INSERT INTO note VALUES (200, 10)"},
		"grandparent": {"DELETE FROM project WHERE id = 20", "INSERT INTO project VALUES (20, 1)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "", "")
			f.beginExport()
			conn := f.openSnapshot("REPEATABLE READ")
			f.execute(f.app, statements.deletion)
			f.execute(conn, statements.insertion)
			require.ErrorContains(t, f.try(conn, "UPDATE attachment SET n = 1 WHERE id = 2000"), "a deleted and a new parent row with one key (SQLSTATE 40001)")
		})
	}
}

func TestEachNewReferenceOfARowIsChecked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE link (id int PRIMARY KEY, project_id bigint REFERENCES project, first_id bigint REFERENCES note, second_id int); INSERT INTO note VALUES (300, NULL)",
		"  link: {parent: {column: project_id, table: project}}\nreferences: [{from: link, column: second_id, to: attachment}]")
	f.requireBoundaryWrites("INSERT INTO link VALUES (1, 20, 100, 1000)", "")
	f.beginExport()
	f.requireBoundaryWrites("INSERT INTO link VALUES (2, 20, 200, 2000), (3, 10, 100, 1000), (4, 10, 200, 2000), (5, 20, 300, 9999), (6, 20, NULL, NULL)", "")
	f.requireBoundaryWrites("INSERT INTO link VALUES (7, 20, 100, 2000), (8, 20, 200, 1000)", "1 referrer {7}; 1 referrer {8}")
	f.requireBoundaryWrites("UPDATE link SET second_id = 1000 WHERE id IN (2, 6)", "1 referrer {2}; 1 referrer {6}")
	f.requireBoundaryWrites("INSERT INTO link SELECT id, 20, CASE id WHEN 2900 THEN 100 ELSE 200 END FROM generate_series(100, 3000) AS id", "1 referrer {2900}")
}

// The planner inlines the flag into another inlined function, and must still record the dependency.
func TestCachedPlanFollowsTheStartOfAnImport(t *testing.T) {
	t.Parallel()
	f := newFixtureIn(t, newDatabaseWithStablePlans(t), "", "")
	f.beginExport()
	const reservationCountSQL = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"
	conn := f.connectApp("BEGIN; INSERT INTO project VALUES (21, 2)")
	require.Equal(t, "0", f.queryText(conn, reservationCountSQL))
	f.execute(conn, "COMMIT")
	f.beginImport(fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
	f.execute(conn, "BEGIN; INSERT INTO project VALUES (22, 2)")
	require.Equal(t, "1", f.queryText(conn, reservationCountSQL))
}
