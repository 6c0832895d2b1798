package fieldfailures

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// expressionsApplication has a function, in every place where a table can call one, that fails unless it runs as the application does.
// Its overloads are better matches than PostgreSQL's functions for arguments that Cellshift passes.
var expressionsApplication = application{
	adminSchema: `CREATE SCHEMA billing AUTHORIZATION app; CREATE EXTENSION citext;
		ALTER DATABASE app SET search_path = public, billing; ALTER DATABASE app SET TimeZone = 'UTC';
		ALTER ROLE app SET TimeZone = 'Asia/Tokyo'; ALTER ROLE app SET billing.region = 'east'`,
	schema: `
		CREATE FUNCTION billing.get_region() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('billing.region') $$;
		CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			IF current_user <> 'app' OR get_region() <> 'east' THEN RAISE 'get_day runs as %', current_user; END IF;
			IF session_user = 'postgres' AND current_setting('application_name') = 'cellshift' THEN RAISE 'get_day runs as postgres after RESET ROLE'; END IF;
			PERFORM set_config('search_path', 'public, billing', false);
			RETURN $1::date; END $$;
		CREATE FUNCTION starts_with(name, text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RAISE 'an overload runs as %', current_user; END $$;
		CREATE FUNCTION unnest(text[]) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RAISE 'an overload runs as %', current_user; END $$;
		CREATE DOMAIN recent AS timestamptz CHECK (get_day(VALUE) > '2000-01-01');
		CREATE TABLE sales (id int PRIMARY KEY, organization_id bigint NOT NULL, sold_at recent CHECK (get_day(sold_at) < '2100-01-01'),
			day date GENERATED ALWAYS AS (get_day(sold_at)) STORED);
		CREATE UNIQUE INDEX ON sales (get_day(sold_at));
		CREATE TABLE visits (organization_id bigint NOT NULL, seen_at timestamptz) PARTITION BY LIST (get_day(seen_at));
		CREATE TABLE visits_on_monday PARTITION OF visits FOR VALUES IN ('2026-03-02');
		CREATE TABLE labels (name citext, number int, organization_id bigint NOT NULL, revision int DEFAULT 0, PRIMARY KEY (name, number));`,
	sourceRows: `INSERT INTO sales VALUES (1, 1, '2026-03-02 08:00'), (2, 1, '2026-03-03 08:00'); INSERT INTO visits VALUES (1, '2026-03-02 08:00');
		INSERT INTO labels SELECT CASE WHEN g % 2 = 0 THEN upper(md5(g::text)) ELSE md5(g::text) END, g, 1 FROM generate_series(1, 6000) g; ANALYZE labels`,
	targetRows: "INSERT INTO sales VALUES (900, 9, '2026-03-01 12:00')",
}

func TestExpressionsRunAsTheOwnerWithItsSettings(t *testing.T) {
	t.Parallel()
	f := newFixture(t, expressionsApplication)
	require.NotContains(t, f.MustRun("move", "plan", "1", "--to", "cell-2"), "runs as")
	f.startReadyMove()
	f.execSQL(source, "INSERT INTO sales VALUES (3, 1, '2026-03-05 08:00'); INSERT INTO visits VALUES (1, '2026-03-02 07:00'); UPDATE labels SET revision = 1 WHERE number < 50")
	f.waitForRound()
	// A row that no logged key names holds a unique value, so the next round evaluates the index to evict it.
	f.corruptTarget(`SET ROLE app; SET TimeZone = 'Asia/Tokyo'; SET billing.region = 'east'; INSERT INTO sales VALUES (50, 1, '2026-03-09 20:00')`)
	f.execSQL(source, "INSERT INTO sales VALUES (4, 1, '2026-03-09 08:00')")
	f.finishMove()
	f.requireCopied("SELECT * FROM sales WHERE organization_id = 1", "TABLE visits", "TABLE labels")
	f.requireRows(target, "SELECT day FROM sales WHERE id = 3", "(2026-03-05)")
	f.execSQL(target, `SET enable_seqscan = off; DO $$ BEGIN ASSERT (SELECT id FROM sales WHERE get_day(sold_at) = '2026-03-05') = 3; END $$`)
	for _, name := range []string{"cell-1", "cell-2"} {
		require.NotContains(t, f.ReadLog(name), "runs as cellshift")
		require.NotContains(t, f.ReadLog(name), "runs as postgres")
	}
}

func TestXMLKeepsItsDeclaration(t *testing.T) {
	t.Parallel()
	const document = `'<?xml version="1.0" encoding="UTF-8"?>` + "\n" + `<a/>'`
	const insertSQL = "INSERT INTO documents SELECT count(*), 1, " + document + ", ARRAY[" + document + "::xml, NULL], " + document +
		", (1, " + document + ")::envelope FROM documents;"
	f := newFixture(t, application{
		schema: `CREATE DOMAIN invoice AS xml; CREATE TYPE envelope AS (number int, body xml);
			CREATE TABLE documents (id int PRIMARY KEY, organization_id bigint NOT NULL, plain xml, elements xml[], typed invoice, wrapped envelope)`,
		sourceRows: insertSQL + "INSERT INTO documents (id, organization_id, wrapped) VALUES (-1, 1, NULL), (-2, 1, (NULL, NULL))",
	})
	f.startReadyMove()
	f.corruptTarget("UPDATE documents SET plain = '<a/>' WHERE id = 0")
	f.requireFailedVerification(1)
	f.execSQL(source, insertSQL)
	f.finishMoveWithRepairs()
	f.requireCopied("SELECT id, plain::text, elements::text[], typed::text, (wrapped).body::text, num_nulls(wrapped) FROM documents")
}

func TestXMLInAnArrayOfCompositesKeepsItsDeclaration(t *testing.T) {
	t.Parallel()
	const envelope = `ROW('<?xml version="1.0" encoding="UTF-8"?><a b="%s">\ {,}</a>')::envelope`
	f := newFixture(t, application{
		schema: `CREATE TYPE envelope AS (body xml); CREATE TYPE batch AS (envelopes envelope[]);
			CREATE TABLE documents (id int PRIMARY KEY, organization_id bigint NOT NULL, envelopes envelope[], batches batch[])`,
		sourceRows: "INSERT INTO documents VALUES (1, 1, NULL, '{}'), (2, 1, ARRAY[" + envelope + ", NULL, ROW(NULL)::envelope], ARRAY[ROW(ARRAY[" + envelope + "])::batch])",
	})
	f.startReadyMove()
	f.execSQL(source, "INSERT INTO documents VALUES (3, 1, array_fill("+envelope+", '{2,3}', '{0,-1}'))")
	f.finishMove()
	f.requireCopied("TABLE documents", "SELECT id, envelopes[1].body::text, envelopes[0][1].body::text, batches[1].envelopes[1].body::text FROM documents")
}

func TestKeylessTableIsDividedByNumbersAndDocuments(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: "CREATE TABLE readings (organization_id bigint NOT NULL, amount numeric, ratio float8, payload jsonb)",
		sourceRows: `INSERT INTO readings SELECT 1, g / 4.0, NULL, NULL FROM generate_series(10, 1009) g;
			INSERT INTO readings SELECT 1, NULL, NULL, jsonb_build_object('n', g) FROM generate_series(1, 1000) g;
			INSERT INTO readings VALUES (1, 1.0, 0, '[1.0]'), (1, 1.00, '-0', '[1.00]'), (1, 'NaN', 'NaN', 'null'), (1, NULL, NULL, '""')`,
	})
	f.startReadyMove()
	copiedVersions := f.queryStrings(target, "SELECT DISTINCT xmin::text FROM readings")
	f.execSQL(source, `INSERT INTO readings VALUES (1, 0.5, 0.1, NULL), (1, NULL, NULL, '{"n": "a\"b"}'), (1, NULL, NULL, NULL), (1, 1, 0, '[1]');
		DELETE FROM readings WHERE amount::text IN ('1.0', 'NaN') OR payload = '""'`)
	f.finishMove()
	f.requireCopied("TABLE readings")
	f.requireRows(target, "SELECT count(*) FROM readings WHERE xmin::text IN ('"+strings.Join(copiedVersions, "', '")+"')", "(2000)")
}

func TestDataErrorFailsTheMoveAndNamesTheRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{schema: `
		CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 2; END';
		CREATE TABLE prices (id int PRIMARY KEY, organization_id bigint NOT NULL, amount int, total int GENERATED ALWAYS AS (amount * get_rate()) STORED);
		CREATE TABLE events (id int, organization_id bigint NOT NULL, PRIMARY KEY (id)) PARTITION BY RANGE (id);
		CREATE TABLE early_events PARTITION OF events FOR VALUES FROM (0) TO (1000);`,
		rules:      `allowed_differences: ["table public.prices: constraint is_positive", "function public.get_rate()", "table public.events: partitions"]`,
		sourceRows: "CREATE TABLE late_events PARTITION OF events FOR VALUES FROM (1000) TO (2000); INSERT INTO events SELECT g, 1 FROM generate_series(1, 1000) g",
	})
	requireFailure := func(expected ...string) {
		t.Helper()
		move := f.WaitForPhase(f.tenant, cellshiftv1.Phase_PHASE_FAILED)
		for _, text := range expected {
			require.Contains(t, move.GetError(), text)
		}
		require.Equal(t, "cell-1", f.GetRoute(f.tenant).GetCell())
	}
	f.startMove()
	requireFailure("row (id) = (1000) of table public.events", "no partition")
	f.execSQL(source, "DELETE FROM events WHERE id = 1000")

	f.startReadyMove()
	f.execSQL(target, "ALTER TABLE prices ADD CONSTRAINT is_positive CHECK (amount > 0)")
	f.execSQL(source, "INSERT INTO prices SELECT g, 1, 77 - g FROM generate_series(1, 77) g")
	requireFailure("row (id) = (77) of table public.prices", "is_positive")
	f.execSQL(source, "DELETE FROM prices")

	f.execSQL(target, "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 3; END'")
	f.startReadyMove()
	f.execSQL(source, "INSERT INTO prices VALUES (1, 1, NULL), (2, 1, 5)")
	requireFailure("row (id) = (2) of table public.prices", "generated columns (total)")
}

func TestKeysOfAnOldTypeDoNotBlockTheMove(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema:     "CREATE TABLE folders (id bigint PRIMARY KEY, organization_id bigint NOT NULL, name text); CREATE TABLE files (id int PRIMARY KEY, folder_id bigint NOT NULL)",
		rules:      "  files: {parent: {column: folder_id, table: folders}}\n",
		sourceRows: "INSERT INTO folders SELECT g, 1 FROM generate_series(1, 20) g; INSERT INTO files SELECT g, g FROM generate_series(1, 20) g",
	})
	f.startReadyMove()
	f.execSQL(source, "UPDATE folders SET name = 'recorded' WHERE id = 1")
	f.waitForRound()
	const migrationSQL = "ALTER TABLE folders ALTER id TYPE uuid USING md5(id::text)::uuid; ALTER TABLE files ALTER folder_id TYPE uuid USING md5(folder_id::text)::uuid"
	f.execSQL(target, migrationSQL)
	f.waitForReason("schemas must become equal")
	f.execSQL(source, "UPDATE folders SET name = 'spooled' WHERE id = 2; INSERT INTO folders VALUES (21, 1); INSERT INTO files VALUES (21, 21);"+incrementSQL)
	f.execSQL(source, migrationSQL)
	f.finishMoveWithRepairs()
	f.requireEqualTenantRows()
}

func TestKeylessTableRewritesOnlyTheChangedRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: "CREATE TABLE events (organization_id bigint NOT NULL, kind text, is_read bool, created_at timestamptz); CREATE INDEX ON events (organization_id, created_at)",
		sourceRows: `INSERT INTO events SELECT 1, 'view', false, '2026-01-01'::timestamptz + g * interval '1 second' FROM generate_series(1, 1000) g;
			INSERT INTO events VALUES (1, NULL, NULL, NULL), (1, '', NULL, NULL), (1, NULL, true, NULL), (1, NULL, true, NULL), (2, NULL, NULL, NULL)`,
	})
	f.startReadyMove()
	copyTransactionID := f.queryStrings(target, "SELECT DISTINCT xmin::text FROM events")
	require.Len(t, copyTransactionID, 1)
	f.execSQL(source, `INSERT INTO events VALUES (1, 'view', false, now()), (1, NULL, NULL, NULL); DELETE FROM events WHERE kind = '';
		UPDATE events SET is_read = NULL, created_at = now() WHERE ctid = (SELECT min(ctid) FROM events WHERE is_read)`)
	f.finishMove()
	f.requireCopied("SELECT * FROM events WHERE organization_id = 1")
	f.requireRows(target, "SELECT count(*) FROM events WHERE xmin = '"+copyTransactionID[0]+"'", "(1000)")
}

// Most columns of a keyless table are in its key, so ordinary migrations change what the fence logs.
func TestKeylessTableFollowsMigrations(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema:     "CREATE TABLE events (organization_id bigint NOT NULL, kind text, amount int, created_at timestamptz)",
		sourceRows: "INSERT INTO events VALUES (1, 'view', 1, now()), (1, NULL, NULL, NULL), (2, 'view', 1, now())",
	})
	f.startReadyMove()
	for _, migration := range []string{"ADD actor text", "DROP kind", "ALTER amount TYPE numeric", "RENAME created_at TO seen_at"} {
		f.ExecOnCells("ALTER TABLE events " + migration)
		f.execSQL(source, "INSERT INTO events (organization_id) VALUES (1), (2); UPDATE events SET amount = coalesce(amount, 0) + 1")
	}
	f.finishMoveWithRepairs()
	f.requireCopied("SELECT * FROM events WHERE organization_id = 1")
	f.requireRefusedSQL(source, "UPDATE events SET amount = 0 WHERE organization_id = 1")
	f.execSQL(source, "UPDATE events SET amount = 0 WHERE organization_id = 2")
}
