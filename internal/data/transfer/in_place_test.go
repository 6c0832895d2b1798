package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// startItemReplication returns a replication whose target has the rows of the table item, after rowsSQL.
func startItemReplication(t testing.TB, createDatabase func(testing.TB) pgtest.Database, schemaSQL, rowsSQL string) *replication {
	t.Helper()
	source := movertest.Definition{Database: createDatabase(t), Script: schemaSQL + ";" + rowsSQL}.NewSource(t)
	replication := newReplication(t, source, movertest.Definition{Database: createDatabase(t), Script: schemaSQL}.NewTarget(t))
	require.NoError(t, replication.applyRound(replication.listKeys("item")))
	return replication
}

func (replication *replication) requireEqualItems() {
	replication.t.Helper()
	const query = "SELECT md5(item::text) FROM public.item"
	require.Equal(replication.t, queryRows(replication.t, replication.source, query), queryRows(replication.t, replication.target, query))
}

// measureWAL returns the growth of the WAL of the source's server during write.
func (replication *replication) measureWAL(write func()) int64 {
	getPosition := func() (position int64) {
		require.NoError(replication.t, replication.source.Conn.QueryRow(replication.t.Context(), "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint").Scan(&position))
		return position
	}
	start := getPosition()
	write()
	return getPosition() - start
}

// The server is private, and has neither checkpoints nor autovacuum, so that the growth of its WAL is that of one step.
func TestTargetWritesAtMostTwiceTheWALOfTheSource(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"autovacuum": "off", "full_page_writes": "off"}})
	const itemSQL = "CREATE TABLE item (id int PRIMARY KEY, org_id bigint NOT NULL, hit_count int DEFAULT 0, a text, b text, c text%s) WITH (fillfactor = 45); CREATE INDEX ON item (org_id);"
	const documentSQL = "INSERT INTO item SELECT id, 1, 0, content FROM generate_series(1, 20) id, (SELECT string_agg(md5(part::text), '') FROM generate_series(1, 4000) part) parts(content)"
	for name, example := range map[string]struct{ schemaSQL, rowsSQL string }{
		"bulk update": {
			fmt.Sprintf(itemSQL, "") + "CREATE INDEX ON item (a); CREATE INDEX ON item (b); CREATE INDEX ON item (c)",
			"INSERT INTO item SELECT id, 1, 0, md5('a' || id), md5('b' || id), md5('c' || id) FROM generate_series(1, 5000) id",
		},
		"counter on a document":   {fmt.Sprintf(itemSQL, ""), documentSQL},
		"generated search column": {fmt.Sprintf(itemSQL, ", words tsvector GENERATED ALWAYS AS (to_tsvector('simple', replace(a, '0', ' '))) STORED") + "CREATE INDEX ON item USING gin (words)", documentSQL},
		"index of an extension": {
			fmt.Sprintf(itemSQL, "") + "CREATE EXTENSION pg_trgm; CREATE INDEX ON item USING gin (a gin_trgm_ops)",
			"INSERT INTO item SELECT id, 1, 0, md5('a' || id) || md5('b' || id) FROM generate_series(1, 50) id",
		},
	} {
		t.Run(name, func(t *testing.T) {
			replication := startItemReplication(t, server.NewDatabase, example.schemaSQL, example.rowsSQL)
			keys := replication.listKeys("item")
			writer := pgtest.Connect(t, replication.source.AppDSN)
			runRound := func() (sourceBytes, targetBytes int64) {
				sourceBytes = replication.measureWAL(func() {
					_, err := writer.Exec(t.Context(), "UPDATE item SET hit_count = hit_count + 1")
					require.NoError(t, err)
				})
				targetBytes = replication.measureWAL(func() { require.NoError(t, replication.applyRound(keys)) })
				t.Logf("WAL of each of %d rows: source %d, target %d bytes", len(keys["item"]), sourceBytes/int64(len(keys["item"])), targetBytes/int64(len(keys["item"])))
				replication.requireEqualItems()
				return sourceBytes, targetBytes
			}
			sourceBytes, targetBytes := runRound()
			require.LessOrEqual(t, targetBytes, 2*sourceBytes)
			rowCount := len(keys["item"])
			require.Equal(t, writeCounts{Inserted: rowCount, Updated: rowCount, HeapOnly: rowCount}, replication.getWriteCounts("item"))

			replication.forbidUpdates()
			sourceBytes, targetBytes = runRound()
			require.Greater(t, targetBytes, 2*sourceBytes, "delete and copy")
		})
	}
}

const (
	smallItemSQL = "CREATE TABLE item (id int PRIMARY KEY, org_id bigint NOT NULL, hit_count int DEFAULT 0, body text)"
	smallRowsSQL = "INSERT INTO item SELECT id, 1 FROM generate_series(1, 3) id"
)

// countHits changes every row of item on the source, and applies that.
func (replication *replication) countHits() error {
	pgtest.Exec(replication.t, replication.source.AppDSN, "UPDATE item SET hit_count = hit_count + 1")
	return replication.applyRound(replication.listKeys("item"))
}

func TestFewNarrowRowsAreReplaced(t *testing.T) {
	t.Parallel()
	replication := startItemReplication(t, pgtest.NewDatabase, smallItemSQL, smallRowsSQL)
	require.NoError(t, replication.countHits())
	require.Equal(t, writeCounts{Inserted: 6, Deleted: 3}, replication.getWriteCounts("item"))
}

// The restore of an old copy's rows reads their xmin.
func TestEqualRowGetsANewVersion(t *testing.T) {
	t.Parallel()
	replication := startItemReplication(t, pgtest.NewDatabase, smallItemSQL, smallRowsSQL)
	replication.forceUpdates()
	require.NoError(t, replication.applyRound(keysByName{"item": {changelog.NewKey("2")}}))
	require.Equal(t, []string{"(2)"}, queryRows(t, replication.target, "SELECT id FROM public.item WHERE NOT xmin = (SELECT xmin FROM public.item WHERE id = 1)"))
	require.Equal(t, writeCounts{Inserted: 3, Updated: 1, HeapOnly: 1}, replication.getWriteCounts("item"))
}

func TestRowOfAnotherTenantIsNotUpdated(t *testing.T) {
	t.Parallel()
	replication := startItemReplication(t, pgtest.NewDatabase, smallItemSQL, smallRowsSQL)
	replication.forceUpdates()
	replication.target.ExecAsMover(t, "UPDATE item SET org_id = 2 WHERE id = 2")
	require.ErrorContains(t, replication.countHits(), "collision on constraint item_pkey")
	require.Equal(t, []string{"(2,2,0,)"}, queryRows(t, replication.target, "SELECT * FROM public.item WHERE id = 2"))
}

func TestRowThatChangesAfterItsComparisonIsNotOverwritten(t *testing.T) {
	t.Parallel()
	replication := startItemReplication(t, pgtest.NewDatabase, smallItemSQL, smallRowsSQL)
	replication.forceUpdates()
	keys, blocker := replication.listKeys("item"), pgtest.Connect(t, replication.source.AppDSN)
	_, err := blocker.Exec(t.Context(), "BEGIN; UPDATE item SET hit_count = 1; COMMIT; BEGIN; LOCK item")
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- replication.applyRound(keys) }()
	// The source is read after the target.
	for len(queryRows(t, replication.source, "SELECT FROM pg_locks WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())")) == 0 {
		require.Empty(t, result)
		require.NoError(t, pg.Sleep(t.Context(), 10*time.Millisecond))
	}
	replication.target.ExecAsMover(t, "UPDATE item SET org_id = 2 WHERE id = 2")
	require.NoError(t, blocker.Close(t.Context()))
	require.ErrorContains(t, <-result, "collision on constraint item_pkey")
	require.Equal(t, []string{"(1,1,0,)", "(2,2,0,)", "(3,1,0,)"}, queryRows(t, replication.target, "TABLE public.item"))
}

func TestUpdateThatFiresATriggerIsRolledBack(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"REPLICA", "ALWAYS"} {
		replication := startItemReplication(t, pgtest.NewDatabase, smallItemSQL, smallRowsSQL)
		replication.forceUpdates()
		pgtest.Exec(t, replication.target.AppDSN, `CREATE TABLE firing (); CREATE FUNCTION record_firing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.firing DEFAULT VALUES; RETURN NULL; END';
			CREATE TRIGGER record_firing AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION record_firing(); ALTER TABLE item ENABLE `+mode+" TRIGGER record_firing")
		require.ErrorAs(t, replication.countHits(), new(*BlockedError))
		require.Empty(t, queryRows(t, replication.target, "TABLE public.firing"))
		require.Empty(t, queryRows(t, replication.target, "SELECT FROM public.item WHERE hit_count > 0"))
	}
}

func TestTableThatRefusesUpdatesIsReplacedAndAffectsNoOther(t *testing.T) {
	t.Parallel()
	replication := startItemReplication(t, pgtest.NewDatabase, smallItemSQL+"; CREATE TABLE other (LIKE item INCLUDING ALL)", smallRowsSQL+"; INSERT INTO other TABLE item")
	replication.forceUpdates()
	keys := replication.listKeys("item", "other")
	require.NoError(t, replication.applyRound(keys))
	pgtest.Exec(t, replication.target.AppDSN, "REVOKE UPDATE ON item FROM app")
	pgtest.Exec(t, replication.source.AppDSN, "UPDATE item SET hit_count = 1; UPDATE other SET hit_count = 1")
	require.NoError(t, replication.applyRound(keys))
	replication.requireEqualItems()
	require.True(t, replication.getTable("item").hasReportedUpdateFailure.Load())
	require.Equal(t, []string{"(1)"}, queryRows(t, replication.target, "SELECT DISTINCT hit_count FROM public.other"))
	require.Zero(t, replication.getWriteCounts("other").Deleted)
}

func TestRefusedUpdateNamesItsRow(t *testing.T) {
	t.Parallel()
	for name, alterationSQL := range map[string]string{
		"check":            "ALTER TABLE item ADD CHECK (hit_count = 0 OR id <> 2)",
		"generated column": "CREATE OR REPLACE FUNCTION get_score(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $2 + ($1 = 2)::int'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replication := startItemReplication(t, pgtest.NewDatabase, "CREATE FUNCTION get_score(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $2';"+
				smallItemSQL+"; ALTER TABLE item ADD score int GENERATED ALWAYS AS (get_score(id, hit_count)) STORED", smallRowsSQL)
			replication.forceUpdates()
			pgtest.Exec(t, replication.target.AppDSN, alterationSQL)
			var refusal *DataError
			require.ErrorAs(t, replication.countHits(), &refusal)
			require.Equal(t, changelog.NewKey("2"), refusal.Key)
			require.Empty(t, queryRows(t, replication.target, "SELECT FROM public.item WHERE hit_count > 0"))
		})
	}
}

// A row can pass to another parent without a change of its values.
func TestMissingParentOfAnUpdatedRowIsRecorded(t *testing.T) {
	t.Parallel()
	define := func(rowsSQL string) movertest.Definition {
		return movertest.Definition{
			Database: pgtest.NewDatabase(t), Script: smallItemSQL + "; CREATE TABLE note (id int PRIMARY KEY, item_id int, project_id int); CREATE TABLE project (LIKE item INCLUDING ALL);" + rowsSQL,
			TenancyEntries: "tables: {note: {any_of: [{parent: {column: item_id, table: item}}, {parent: {column: project_id, table: project}}]}}",
		}
	}
	source := define(smallRowsSQL + "; INSERT INTO project VALUES (7, 1); INSERT INTO note VALUES (1, 1, 7)").NewSource(t)
	replication := newReplication(t, source, define("").NewTarget(t))
	require.NoError(t, replication.applyRound(replication.listKeys("item", "note")))
	replication.forceUpdates()
	replication.target.ExecAsMover(t, "DELETE FROM cellshift.detached_parent")
	pgtest.Exec(t, source.AppDSN, "DELETE FROM item WHERE id = 1")
	require.NoError(t, replication.applyRound(replication.listKeys("note")))
	require.Equal(t, 1, replication.getWriteCounts("note").Updated)
	require.Equal(t, []string{"(7)"}, queryRows(t, replication.target, "SELECT key FROM cellshift.detached_parent WHERE relation = 'public.project'"))
}

func TestChangedLargeValueIsUpdatedOnlyIfThatSavesAnother(t *testing.T) {
	t.Parallel()
	replication := startItemReplication(t, pgtest.NewDatabase, smallItemSQL+"; ALTER TABLE item ADD settings jsonb",
		smallRowsSQL+"; UPDATE item SET body = repeat('x', 10000) WHERE id > 1")
	replication.forceUpdates()
	pgtest.Exec(t, replication.source.AppDSN, fmt.Sprintf("UPDATE item SET settings = to_jsonb(repeat('y', CASE id WHEN 3 THEN %d ELSE 3000 END))", maxChangedBytes+1))
	require.NoError(t, replication.applyRound(replication.listKeys("item")))
	replication.requireEqualItems()
	require.Equal(t, writeCounts{Inserted: 5, Updated: 1, HeapOnly: 1, Deleted: 2}, replication.getWriteCounts("item"))
}
