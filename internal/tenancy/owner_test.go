package tenancy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const typesDDL = `CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
	DO $$ BEGIN CREATE COLLATION folding (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
	EXCEPTION WHEN feature_not_supported THEN NULL; END $$;`

// lacksCollation is true if columnType needs ICU and the server was built without it.
func (database testDatabase) lacksCollation(columnType string) bool {
	return strings.HasSuffix(columnType, "folding") && len(database.queryStrings("SELECT collname::text FROM pg_catalog.pg_collation WHERE collname = 'folding'")) == 0
}

func TestTenantKeysAreCanonical(t *testing.T) {
	t.Parallel()
	const uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
	database := createDatabase(t, typesDDL)
	for _, test := range []struct {
		keyType, columnType, input string
		tenant                     domain.TenantKey
		ownValue, otherValue       string
	}{
		{"bigint", "smallint", " 007", "7", "7", "8"},
		{"bigint", "numeric(12,2)", "7", "7", "7.00", "7.01"},
		{"integer", "text", "+7", "7", "7", "seven"},
		{"uuid", "uuid", strings.ToUpper(uuid), uuid, uuid, strings.Replace(uuid, "a", "b", 1)},
		{"uuid", "varchar(36)", uuid, uuid, strings.ToUpper(uuid), "none"},
		{"text", "integer", "7", "7", "7", "8"},
		{"text", "varchar(9)", `o'a\b`, `o'a\b`, `o'a\b`, "other"},
		{"varchar(4)", "text", "acme corp", "acme corp", "acme corp", "acme"},
		{"text", "extensions.citext", "Acme", "Acme", "Acme", "acme"},
		{"text", "text COLLATE public.folding", "Acme", "Acme", "Acme", "acme"},
		{"extensions.citext", "extensions.citext", "Acme", "acme", "ACME", "other"},
		{"extensions.citext", "text", "Acme", "acme", "ACME", "other"},
		{"char(8)", "char(6)", "acme  ", "acme", "acme", "a"},
		{"char(8)", "text", "acme", "acme", "acme ", "a"},
	} {
		if database.lacksCollation(test.columnType) {
			continue
		}
		t.Log(test)
		database.execute(fmt.Sprintf(`BEGIN; CREATE TABLE public.organizations (id %s PRIMARY KEY); CREATE TABLE public.items (n integer, org %s);
			INSERT INTO public.items VALUES (1, %s), (2, %s), (3, NULL)`, test.keyType, test.columnType, pg.QuoteLiteral(test.ownValue), pg.QuoteLiteral(test.otherValue)))
		schema := database.loadSchema(fileHeader + "  items: {column: org}")
		tenant, err := schema.NormalizeTenantKey(t.Context(), database.conn, test.input)
		require.NoError(t, err)
		require.Equal(t, test.tenant, tenant)
		items := getTable(t, schema, "items")
		database.requireOwnedRows(items, tenant, "1")
		for _, absent := range []domain.TenantKey{"9223372036854775807", "99999999999999999999", "07", "ACME", "acme "} {
			database.requireOwnedRows(items, absent)
		}
		database.execute("ROLLBACK")
	}
}

func TestNormalizeTenantKeyRejectsInvalidText(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, rootDDL)
	_, err := database.loadSchema(fileHeader).NormalizeTenantKey(t.Context(), database.conn, "acme")
	require.ErrorContains(t, err, `convert tenant key "acme" to bigint, the type of public.organizations.id`)
}

func TestParentKeysOfOtherTypes(t *testing.T) {
	t.Parallel()
	const uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
	database := createDatabase(t, rootDDL+typesDDL+`CREATE TYPE kind AS ENUM ('a', 'b'); CREATE DOMAIN kind_domain AS kind`)
	for _, test := range []struct{ keyType, columnType, key, ownValue, otherValue string }{
		{"smallint", "bigint", "5", "5", "9000000000"},
		{"bigint", "text", "9223372036854775807", "9223372036854775807", "9223372036854775808"},
		{"bigint", "numeric", "5", "5.0", "5.4"},
		{"numeric(5,1)", "integer", "5", "5", "6"},
		{"uuid", "text", uuid, strings.ToUpper(uuid), "5"},
		{"extensions.citext", "text", "Key", "KEY", "other"},
		{"text COLLATE public.folding", "text", "Key", "KEY", "other"},
		{"text", "extensions.citext", "Key", "Key", "KEY"},
		{"date", "date", "2020-01-02", "2020-01-02", "2020-02-01"},
		{"public.kind", "public.kind_domain", "a", "a", "b"},
	} {
		if database.lacksCollation(test.keyType) {
			continue
		}
		for _, parentRule := range []string{"{column: org}", "{any_of: [{parent: {column: parent_id, table: parents}}, {column: org}]}"} {
			t.Log(test, parentRule)
			database.execute(fmt.Sprintf(`BEGIN; CREATE TABLE public.parents (id %s PRIMARY KEY DEFERRABLE, parent_id %[2]s, org bigint);
				CREATE TABLE public.items (n integer, parent_id %[2]s, kind public.kind_domain DEFAULT 'a');
				INSERT INTO public.parents VALUES ('%s', NULL, 7); INSERT INTO public.items VALUES (1, '%s'), (2, '%s')`,
				test.keyType, test.columnType, test.key, test.ownValue, test.otherValue))
			items := getTable(t, database.loadSchema(fileHeader+"  items: {parent: {column: parent_id, table: parents}, when: {kind: a}}\n  parents: "+parentRule), "items")
			database.requireOwnedRows(items, "7", "1")
			database.execute(`WITH deleted AS (DELETE FROM public.parents RETURNING id)
				INSERT INTO cellshift.detached_parent SELECT '7', 'public.parents', 'id', id::text FROM deleted`)
			require.Equal(t, []string{"1"}, database.listRows(items, items.GetImportedPredicate("t", "7")))
			database.execute("ROLLBACK")
		}
	}
}

func TestRootTree(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, `
		CREATE TABLE organizations (n integer, id integer PRIMARY KEY, parent_id integer); CREATE INDEX ON organizations (parent_id);
		INSERT INTO organizations VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 3), (4, 4, 3), (5, 5, 99), (6, 6, 7), (7, 7, 6);
		INSERT INTO organizations SELECT n, n, nullif(n - 1, 999) FROM generate_series(1000, 4000) n; ANALYZE organizations;
		CREATE TABLE results (owner text)`)
	root := database.loadSchema(fileHeader + "  organizations: {any_of: [{parent: {column: parent_id, table: organizations}}, {column: id}]}").Root
	require.Equal(t, []string{"1 1", "2 1", "3 3", "4 3", "5 true", "6 false", "7 false", "4000 1000"}, database.queryStrings(fmt.Sprintf(
		"SELECT n || ' ' || COALESCE(%s, %s::text) FROM public.organizations t WHERE n < 1000 OR n = 4000 ORDER BY n", root.GetOwnerExpression("t"), root.GetDanglingPredicate("t"))))
	require.Len(t, database.listRows(root, root.GetOwnedPredicate("t", "1000")), 3001)

	database.execute(fmt.Sprintf(`CREATE FUNCTION public.record_owner() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.results SELECT %s; RETURN NULL; END $$;
		CREATE TRIGGER record_owner AFTER DELETE ON public.organizations FOR EACH ROW EXECUTE FUNCTION public.record_owner();
		DELETE FROM public.organizations WHERE id = 2`, root.GetOwnerExpression("OLD")))
	require.Equal(t, []string{"1"}, database.queryStrings("TABLE public.results"))
}

// TestQueryCostFollowsSelection counts the rows that each query reads, which does not depend on timing.
func TestQueryCostFollowsSelection(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, `
		CREATE TABLE organizations (id bigint PRIMARY KEY, parent_id bigint); CREATE INDEX ON organizations (parent_id);
		CREATE TABLE projects (id bigint PRIMARY KEY, org_id integer); CREATE INDEX ON projects (org_id);
		CREATE TABLE labels (n bigint PRIMARY KEY, project_id integer, org_id integer); CREATE INDEX ON labels (project_id); CREATE INDEX ON labels (org_id);
		INSERT INTO organizations SELECT n, CASE WHEN n > 3000 THEN 1 END FROM generate_series(1, 5000) n;
		INSERT INTO projects SELECT n, 1 + n % 5000 FROM generate_series(1, 50000) n;
		INSERT INTO labels SELECT n, CASE WHEN n % 3 > 0 THEN 1 + n * 7 % 50000 END, CASE WHEN n % 3 = 0 THEN 1 + n * 7 % 5000 END FROM generate_series(1, 200000) n;
		SET default_statistics_target = 700; ANALYZE`) // The sample has every row, so the plans do not vary between runs.
	labels := getTable(t, database.loadSchema(fileHeader+`
  organizations: {any_of: [{parent: {column: parent_id, table: organizations}}, {column: id}]}
  projects: {parent: {column: org_id, table: organizations}}
  labels: {any_of: [{parent: {column: project_id, table: projects}}, {parent: {column: org_id, table: organizations}}]}`), "labels")
	const countQuery = `SELECT sum(seq_tup_read + idx_tup_fetch) FROM pg_catalog.pg_stat_xact_user_tables WHERE relname IN ('labels', 'projects')`
	const keyList = "t.n = ANY (ARRAY(SELECT generate_series(1800, 2000))) AND "
	for name, predicate := range map[string]string{
		"small tenant":            labels.GetOwnedPredicate("t", "50"),
		"range of a large tenant": labels.GetOwnedRangePredicate("t", "1", func(alias string) string { return alias + ".n BETWEEN 1800 AND 2000" }),
		"owner of listed keys":    keyList + labels.GetOwnerExpression("t") + " = '1'",
		"imported listed keys":    keyList + labels.GetImportedPredicate("t", "1"),
	} {
		var before, after int
		database.execute("BEGIN; SET LOCAL max_parallel_workers_per_gather = 0")
		require.NoError(t, database.conn.QueryRow(t.Context(), countQuery).Scan(&before))
		require.NotEmpty(t, database.listRows(labels, predicate), name)
		require.NoError(t, database.conn.QueryRow(t.Context(), countQuery).Scan(&after))
		database.execute("ROLLBACK")
		require.Less(t, after-before, 2000, name)
	}
}
