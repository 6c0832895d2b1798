package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
)

func TestConflictingInsertRecordsAFurtherCreator(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE blob (digest text PRIMARY KEY) PARTITION BY LIST (digest)", "  blob: {kind: shared, immutable: true}\n")
	const recordsSQL = "SELECT string_agg(tenant || key[1], ' ' ORDER BY tenant, key) FROM cellshift.row_creator"
	f.execute(f.app, "CREATE TABLE blob_default PARTITION OF blob DEFAULT")
	f.execute(f.app, checkTenant2+"INSERT INTO blob VALUES ('a'), ('b'), ('c')")
	f.execute(f.app, checkTenant1+"INSERT INTO blob VALUES ('a'), ('a') ON CONFLICT DO NOTHING")
	f.execute(f.app, "ALTER TABLE blob RENAME digest TO hash")
	f.startLog()
	f.beginExport()
	f.requireLogged(checkTenant1+"INSERT INTO blob VALUES ('b') ON CONFLICT DO NOTHING", "r 1 blob b")
	require.Equal(t, "1a 1b 2a 2b 2c", f.queryText(f.admin, recordsSQL))

	stale := f.connectApp("BEGIN;" + checkTenant1)
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	f.requireRefusal(f.try(stale, "INSERT INTO blob VALUES ('c') ON CONFLICT DO NOTHING"), fence.StateSealed)
}

func TestConflictOnAnyIndexRecordsAFurtherCreator(t *testing.T) {
	t.Parallel()
	for name, definition := range map[string]string{
		"column":           "ALTER TABLE blob ADD UNIQUE (body)",
		"NULL":             "ALTER TABLE blob ADD encoding text, ADD UNIQUE NULLS NOT DISTINCT (body, encoding)",
		"generated column": "ALTER TABLE blob ADD digest text GENERATED ALWAYS AS (md5(body)) STORED UNIQUE",
		"expression":       `CREATE UNIQUE INDEX ON blob (lower(body) COLLATE "C") WHERE body <> ''`,
		"exclusion":        "ALTER TABLE blob ADD EXCLUDE USING hash (body WITH =)",
		"domain":           "CREATE DOMAIN content AS varchar(10); ALTER TABLE blob ALTER body TYPE content, ADD UNIQUE (body)",
		"composite":        "CREATE TYPE media AS (name text, size int); ALTER TABLE blob ADD media media DEFAULT '(a,)', ADD UNIQUE (body, media)",
		"domain over composite": `CREATE TYPE media AS (name text); CREATE DOMAIN checked_media AS media;
			ALTER TABLE blob ADD media checked_media DEFAULT '(a)', ADD UNIQUE (body, media)`,
		"domain over enum": `CREATE TYPE media AS ENUM ('a'); CREATE DOMAIN checked_media AS media;
			ALTER TABLE blob ADD media checked_media DEFAULT 'a', ADD UNIQUE (body, media)`,
		"array": "CREATE TYPE media AS (name text); ALTER TABLE blob ADD media media[] DEFAULT '{(a)}', ADD UNIQUE (body, media)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE blob (id serial PRIMARY KEY, body text);"+definition, "  blob: {kind: shared, immutable: true}\n")
			neighbour := f.connectApp("BEGIN;" + checkTenant2 + "INSERT INTO blob (body) VALUES ('it''s'), ('other')")
			result := f.startBlockedSQL(f.app, checkTenant1+"INSERT INTO blob (body) VALUES ('it''s'), ('new') ON CONFLICT DO NOTHING")
			f.execute(neighbour, "COMMIT")
			require.NoError(t, <-result)
			require.Equal(t, "1 4", f.queryText(f.admin, "SELECT string_agg(key[1], ' ' ORDER BY key) FROM cellshift.row_creator WHERE tenant = '1'"))
		})
	}
}

func TestCheckOwnerRecordsTheCreatorBeforeReadOnlyMode(t *testing.T) {
	t.Parallel()
	const readOnlySQL = "SET TRANSACTION READ ONLY"
	f := newFixture(t, personTables, personRules)
	f.executeTransactions("INSERT INTO person VALUES (10);"+checkTenant1+readOnlySQL,
		"BEGIN; INSERT INTO person VALUES (11); SAVEPOINT s;"+checkTenant2+"ROLLBACK TO s;"+checkTenant1+readOnlySQL+"; COMMIT")
	f.exportSharedRows()
	f.executeTransactions("INSERT INTO person VALUES (12);" + checkTenant1 + readOnlySQL)
	require.Equal(t, "10 11 12", f.queryText(f.admin, "SELECT string_agg(key[1], ' ' ORDER BY key) FROM cellshift.row_creator WHERE tenant = '1'"))
	require.Equal(t, "0", f.queryText(f.admin, "SELECT count(*)::text FROM cellshift.row_creator WHERE tenant = '2'"))
}

func TestCheckOwnerLeavesTheCreatorToTheCommitDuringAFreeze(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	frozen := f.freeze(1)
	f.execute(f.app, "BEGIN; INSERT INTO person VALUES (10);"+checkTenant1)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	f.requireRefusal(f.try(f.app, "COMMIT"), fence.StateSealed)
}

func TestRebuiltTableInheritsTheCreators(t *testing.T) {
	t.Parallel()
	const copySQL = "CREATE TABLE new_tag (LIKE tag INCLUDING ALL); INSERT INTO new_tag TABLE tag;"
	for name, migration := range map[string]string{
		"dropped": copySQL + "DROP TABLE tag; ALTER TABLE new_tag RENAME TO tag",
		"renamed": copySQL + "ALTER TABLE tag RENAME TO old_tag; ALTER TABLE new_tag RENAME TO tag",
		"filled under its name": `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ALTER TABLE tag RENAME TO old_tag;
			CREATE TABLE tag (id int CONSTRAINT tag_id PRIMARY KEY); INSERT INTO tag TABLE old_tag; DROP TABLE old_tag`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE tag (id int PRIMARY KEY)", "  tag: shared\n")
			f.executeTransactions(checkTenant1+"INSERT INTO tag VALUES (1)", checkTenant2+"INSERT INTO tag VALUES (2)", migration)
			f.install()
			f.install()
			require.Equal(t, "1:1 2:2", f.queryText(f.admin,
				"SELECT coalesce(string_agg(concat(key[1], ':', tenant), ' ' ORDER BY key), '') FROM cellshift.row_creator WHERE relation = 'public.tag'::regclass"))
		})
	}
}
