package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const usersDDL = `CREATE TABLE users (id int PRIMARY KEY, login text UNIQUE); CREATE TABLE t (org int, author int REFERENCES users)`

func TestConflicts(t *testing.T) {
	t.Parallel()
	const (
		itemsDDL    = `CREATE TABLE items (id bigint PRIMARY KEY, org int, name text UNIQUE);`
		uploadsDDL  = itemsDDL + `CREATE TABLE uploads (kind text, model bigint);`
		uploadsRule = `uploads: {any_of: [{parent: {column: model, table: items}, when: {kind: Item}}]}`
		uploadsSQL  = `INSERT INTO uploads VALUES ('Item', 1), ('User', 2), ('Item', 3)`
	)
	for name, testCase := range map[string]struct {
		scenario
		expected []string
	}{
		"primary key and path": {scenario{ddl: itemsDDL,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 'a'), (2, 1, 'n"e,w'), (3, 2, 'c'), (4, 1, NULL)`,
			targetSQL: `INSERT INTO items VALUES (1, 9, 'z'), (99, 9, 'n"e,w'), (3, 9, 'c'), (5, 9, NULL)`},
			[]string{"items_pkey of table public.items: 1 key of tenant 1 already in use on cell cell-2, such as (id) = (1)", `(name) = (n"e,w)`}},
		"row without an owner": {scenario{ddl: itemsDDL,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 'a')`, targetSQL: `INSERT INTO items VALUES (1, NULL, 'b')`}, []string{"items_pkey"}},
		"partial expression index": {scenario{ddl: `CREATE TABLE t (org int, path varchar(9), n int, live bool); CREATE UNIQUE INDEX ON t (lower(path), (6 / n)) WHERE live`,
			sourceSQL: `INSERT INTO t VALUES (1, 'A', 1, true), (1, 'B', 1, true), (1, 'C', 1, false), (1, 'D', 0, false)`,
			targetSQL: `INSERT INTO t VALUES (9, 'a', 1, true), (9, 'b', 1, false), (9, 'c', 1, true)`}, []string{"1 key of tenant 1"}},
		"nulls not distinct": {scenario{ddl: `CREATE TABLE t (org int, a int, b char(3), UNIQUE NULLS NOT DISTINCT (a, b))`,
			sourceSQL: `INSERT INTO t VALUES (1, NULL, 'xy'), (1, 1, NULL), (1, NULL, NULL), (1, 2, NULL)`,
			targetSQL: `INSERT INTO t VALUES (9, NULL, 'xy'), (9, 1, NULL), (9, NULL, NULL), (9, 2, 'x')`}, []string{"3 keys"}},
		"citext, enum domain and array": {scenario{ddl: `CREATE SCHEMA x; CREATE EXTENSION citext SCHEMA x;
			CREATE TYPE e AS ENUM ('on'); CREATE DOMAIN d AS e;
			CREATE TABLE t (org int, a x.citext UNIQUE, c d UNIQUE, "D d" int[] UNIQUE)`,
			sourceSQL: `INSERT INTO t VALUES (1, 'A', 'on', '{1,NULL}')`, targetSQL: `INSERT INTO t VALUES (9, 'a', 'on', '{1,NULL}')`},
			[]string{"t_a_key", "t_c_key", "t_D d_key"}},
		"exclusion": {scenario{ddl: `CREATE EXTENSION btree_gist; CREATE TABLE t (org int, room int, during int4range,
			CONSTRAINT global EXCLUDE USING gist (room WITH =, during WITH &&), CONSTRAINT scoped EXCLUDE USING gist (org WITH =, during WITH &&))`,
			sourceSQL: `INSERT INTO t VALUES (1, 1, '[1,5)'), (1, 2, '[5,9)')`, targetSQL: `INSERT INTO t VALUES (9, 1, '[4,7)')`},
			[]string{"global of table public.t: 1 key"}},
		"partitions": {scenario{ddl: `CREATE TABLE t (org int, id int, m int, code text, PRIMARY KEY (id, m)) PARTITION BY LIST (m);
			CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2); CREATE UNIQUE INDEX leaf ON t2 (code)`,
			sourceSQL: `INSERT INTO t VALUES (1, 1, 1, 'a'), (1, 2, 2, 'b'), (1, 3, 2, 'c')`,
			targetSQL: `INSERT INTO t VALUES (9, 1, 1, 'c'), (9, 2, 1, 'x'), (9, 7, 2, 'a'), (9, 8, 2, 'b')`},
			[]string{"(id, m) = (1, 1)", "leaf of table public.t: 1 key"}},
		"dangling reference": {scenario{ddl: uploadsDDL, rules: uploadsRule,
			sourceSQL: `INSERT INTO items VALUES (1, 1), (2, 1), (3, 2)`, targetSQL: uploadsSQL}, []string{"has 1 reference to missing rows of public.items"}},
		"indexed dangling reference": {scenario{ddl: uploadsDDL + `CREATE INDEX ON uploads (model)`, rules: uploadsRule,
			sourceSQL: `INSERT INTO items VALUES (1, 1), (2, 1), (3, 2)`, targetSQL: uploadsSQL}, []string{"has 1 reference to missing rows of public.items"}},
		"reference rows": {scenario{ddl: `CREATE TABLE plans (id int PRIMARY KEY); CREATE TABLE t (org int, plan int REFERENCES plans)`, rules: `plans: reference`,
			sourceSQL: `INSERT INTO plans SELECT generate_series(1, 25000); INSERT INTO t VALUES (1, 1), (1, 24000), (2, 3), (1, NULL)`, targetSQL: `INSERT INTO plans VALUES (1)`},
			[]string{"to public.plans: the tenant references 1 row missing on cell cell-2, such as (id)=(24000)"}},
		"shared rows": {scenario{ddl: usersDDL, rules: `users: shared`,
			sourceSQL: `INSERT INTO users VALUES (1, 'same'), (2, 'taken'), (3, 'unused'); INSERT INTO t VALUES (1, 1), (1, 2), (2, 3)`,
			targetSQL: `INSERT INTO users VALUES (1, 'same'), (7, 'taken'), (8, 'unused')`}, []string{"1 key of tenant 1 already in use on cell cell-2, such as (login) = (taken)"}},
		"shared key of another row": {scenario{ddl: usersDDL, rules: `users: shared`, sourceSQL: `INSERT INTO users VALUES (1, 'ann'), (2, 'bob'), (3, 'cy'); INSERT INTO t VALUES (1, 1), (1, 2), (1, 3)`,
			targetSQL: `INSERT INTO users VALUES (1, 'other'), (2, 'bob'), (3, 'cy'); INSERT INTO t VALUES (9, 3)`},
			[]string{"users_pkey of table public.users: 2 keys of tenant 1 already in use on cell cell-2, such as (id) = (1), (3)", "(login) = (cy)"}},
		"shared row of two tenants": {scenario{ddl: usersDDL, rules: `users: shared`, sourceSQL: `INSERT INTO users VALUES (1, 'ann'), (2, 'bob'); INSERT INTO t VALUES (1, 1), (1, 2), (2, 2), (NULL, 2)`},
			[]string{"found 1, such as (2) by tenant 2 and a row of no tenant"}},
		"large, interleaved": {scenario{ddl: itemsDDL,
			sourceSQL: `INSERT INTO items SELECT 2 * g, 1 + g % 2, 's' || g FROM generate_series(1, 30000) g`,
			targetSQL: `INSERT INTO items SELECT 2 * g + 1, 9, 't' || g FROM generate_series(1, 40000) g; INSERT INTO items VALUES (40000, 9, 's30000'), (40002, 9, 's1'), (60000, 9, NULL)`},
			[]string{"items_pkey of table public.items: 2 keys", "items_name_key of table public.items: 1 key"}},
		"large, small target": {scenario{ddl: itemsDDL,
			sourceSQL: `INSERT INTO items SELECT g, 1 + g % 2, 's' || g FROM generate_series(1, 30000) g`,
			targetSQL: `INSERT INTO items VALUES (-5, 9, 's2'), (29999, 9, 's1'), (30000, 9, 'x')`}, []string{"(id) = (30000)", "(name) = (s2)"}},
		"large, alternating ranges": {scenario{ddl: itemsDDL,
			sourceSQL: `INSERT INTO items SELECT (b << 33) + g, 1 FROM generate_series(1, 5000) g, generate_series(0::int8, 4, 2) b`,
			targetSQL: `INSERT INTO items SELECT (b << 33) + g, 9 FROM generate_series(1, 5000) g, generate_series(1::int8, 5, 2) b`}, nil},
		"count limit": {scenario{ddl: itemsDDL,
			sourceSQL: `INSERT INTO items SELECT g, 1 FROM generate_series(1, 120000) g`,
			targetSQL: `INSERT INTO items SELECT g, 9 FROM generate_series(1, 120000) g`}, []string{"at least 100,000 keys"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireBlockers(t, runPlan(t, testCase.createRequest(t)), testCase.expected...)
		})
	}
}

func TestOnlyAPlanReadsEveryPageRangeOfAnUncachedSource(t *testing.T) {
	t.Parallel()
	request := scenario{ddl: `CREATE UNLOGGED TABLE t (org int, code text UNIQUE) WITH (fillfactor = 10); ALTER TABLE t ADD padding char(700) DEFAULT ''`,
		sourceSQL: `INSERT INTO t SELECT 1, 's' || g FROM generate_series(1, 17000) g; ANALYZE t`,
		targetSQL: `ALTER TABLE t SET (fillfactor = 100); INSERT INTO t SELECT 9, CASE WHEN g % 1000 IN (0, 97) THEN 's' ELSE 't' END || g, NULL FROM generate_series(1, 60000) g; ANALYZE t`}.createRequest(t)
	requireBlockers(t, runPlan(t, request), "3 keys")
	request.Thorough = true
	requireBlockers(t, runPlan(t, request), "34 keys")
}

func TestOnlyAStartWithoutIsolationSamplesLargeComparisons(t *testing.T) {
	t.Parallel()
	request := scenario{
		ddl:       `CREATE TABLE t (org int, early text UNIQUE, late text UNIQUE)`,
		sourceSQL: `INSERT INTO t SELECT 1, 's' || g, 's' || g FROM generate_series(1, 10000) g; ANALYZE t`,
		targetSQL: `INSERT INTO t SELECT 9, 't' || g, 't' || g FROM generate_series(1, 20000) g; INSERT INTO t VALUES (9, 's1', 's10000'); ANALYZE t`,
	}.createRequest(t)
	requireBlockers(t, runPlan(t, request), "t_early_key", "t_late_key")
	request.MaxScannedRows = 1
	requireBlockers(t, runPlan(t, request), "t_early_key")
	request.OnCollision = cellshiftv1.CollisionPolicy_COLLISION_POLICY_ISOLATE
	require.Contains(t, runPlan(t, request).String(), "t_late_key")
	request.OnCollision, request.Thorough = cellshiftv1.CollisionPolicy_COLLISION_POLICY_UNSPECIFIED, true
	requireBlockers(t, runPlan(t, request), "t_early_key", "t_late_key")
}

func TestNondeterministicCollation(t *testing.T) {
	t.Parallel()
	if !pgtest.QueryValue[bool](t, pgtest.NewDatabase(t).AdminDSN, `SELECT EXISTS (SELECT FROM pg_collation WHERE collname = 'und-x-icu')`) {
		t.Skip("this PostgreSQL build has no ICU")
	}
	request := scenario{
		ddl: `CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
			CREATE TABLE t (org int, exact text UNIQUE, a text COLLATE folded UNIQUE); CREATE UNIQUE INDEX folded_index ON t (exact COLLATE folded)`,
		sourceSQL: `INSERT INTO t VALUES (1, 'A', 'B')`, targetSQL: `INSERT INTO t VALUES (9, 'a', 'b')`,
	}.createRequest(t)
	requireBlockers(t, runPlan(t, request), "folded_index", "t_a_key")
}

func TestCopyOfTheTenantIsNoCollision(t *testing.T) {
	t.Parallel()
	request := scenario{
		ddl:       `CREATE TABLE items (id int PRIMARY KEY, org int); CREATE TABLE notes (id int PRIMARY KEY, item int)`,
		rules:     `notes: {parent: {column: item, table: items}}`,
		sourceSQL: `INSERT INTO items VALUES (1, 1), (2, 1); INSERT INTO notes VALUES (1, 1), (2, 2), (3, 1)`,
		targetSQL: `INSERT INTO orgs VALUES (1); INSERT INTO items VALUES (1, 1), (7, 9); INSERT INTO notes VALUES (1, 1), (2, 2), (3, 7)`,
	}.createRequest(t)
	_, err := fence.BeginImport(t.Context(), pgtest.Connect(t, request.Target), fence.Lease{Tenant: "1", Epoch: 1, Generation: 1})
	require.NoError(t, err)
	pgtest.Exec(t, request.Target, `INSERT INTO cellshift.detached_parent VALUES ('1', 'public.items', 'id', '2')`)
	requireBlockers(t, runPlan(t, request), "notes_pkey of table public.notes: 1 key of tenant 1 already in use on cell cell-2, such as (id) = (3)")
}

func TestCollisionPolicies(t *testing.T) {
	t.Parallel()
	request := scenario{
		ddl: `CREATE TABLE items (id bigint PRIMARY KEY, org int); CREATE TABLE fixed (id int PRIMARY KEY, org int);
			CREATE TABLE notes (org int, item bigint REFERENCES items); CREATE UNIQUE INDEX ON notes (COALESCE(item, 0))`,
		rules:     `items: {column: org, remap: true}`,
		sourceSQL: `INSERT INTO items VALUES (1, 1); INSERT INTO notes VALUES (1, 1); INSERT INTO fixed VALUES (1, 1)`,
		targetSQL: `INSERT INTO items VALUES (1, 9); INSERT INTO notes VALUES (9, 1); INSERT INTO fixed VALUES (1, 9)`,
	}.createRequest(t)
	plan := runPlan(t, request)
	requireBlockers(t, plan, "items_pkey", "notes_coalesce_idx", "fixed_pkey")
	require.ErrorContains(t, GetBlockingError(plan), "cellshift move start 1 --to cell-2 --on-collision isolate")

	request.OnCollision = cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP
	requireBlockers(t, runPlan(t, request), "fixed_pkey")

	request.OnCollision = cellshiftv1.CollisionPolicy_COLLISION_POLICY_ISOLATE
	plan = runPlan(t, request)
	require.Len(t, plan.Problems, 3)
	require.True(t, NeedsIsolation(plan))
	require.NoError(t, GetBlockingError(plan))
}
