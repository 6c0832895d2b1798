package indexbuild

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	tableSQL = `CREATE TABLE item (id bigint PRIMARY KEY, org_id bigint, title text, code text UNIQUE, divisor int);
		CREATE INDEX by_org ON item (org_id); CREATE INDEX by_org_and_title ON item (org_id, title);
		CREATE INDEX by_title ON item (lower(title)) WHERE title <> ''; CREATE INDEX by_quotient ON item ((1 / divisor));
		COMMENT ON INDEX by_title IS 'search'; ALTER INDEX by_title ALTER 1 SET STATISTICS 500;`
	definitionsSQL = `SELECT string_agg(concat_ws(' ', pg_get_indexdef(indexrelid), indisvalid, obj_description(indexrelid),
			(SELECT max(attstattarget) FROM pg_attribute WHERE attrelid = indexrelid)), E'\n' ORDER BY indexrelid::regclass::text)
		FROM pg_index WHERE indrelid = 'item'::regclass`
)

func deferIndexes(t *testing.T, target *movertest.Cell) (deferredNames []string) {
	t.Helper()
	require.NoError(t, Defer(t.Context(), target.Pool, movertest.Lease, target.Schema.Tables))
	placeholders, err := listPlaceholders(t.Context(), target.Conn)
	require.NoError(t, err)
	for _, placeholder := range placeholders {
		deferredNames = append(deferredNames, placeholder.Name)
	}
	return deferredNames
}

func buildIndexes(t *testing.T, target *movertest.Cell) error {
	t.Helper()
	return Build(t.Context(), target.Pool, throttle.New(&cellshiftv1.Limits{MaxStreams: 2}))
}

func TestBuildRestoresTheDefinitionsOfDeferredIndexes(t *testing.T) {
	t.Parallel()
	target := movertest.NewTarget(t, tableSQL)
	definitions := pgtest.QueryValue[string](t, target.AdminDSN, definitionsSQL)
	require.ElementsMatch(t, []string{"by_org_and_title", "by_title", "by_quotient"}, deferIndexes(t, target))
	target.ExecAsMover(t, "INSERT INTO item SELECT i, 1, 'Title ' || i, i, 1 FROM generate_series(1, 100) i")
	// A placeholder follows a migration like any other index.
	pgtest.Exec(t, target.AppDSN, "ALTER TABLE item RENAME title TO caption")

	require.NoError(t, buildIndexes(t, target))
	require.Equal(t, strings.NewReplacer("(title", "(caption", " title)", " caption)").Replace(definitions), pgtest.QueryValue[string](t, target.AdminDSN, definitionsSQL))
	require.Equal(t, 100, pgtest.QueryValue[int](t, target.AdminDSN, "SELECT reltuples::int FROM pg_class WHERE relname = 'by_title'"))
}

func TestNoIndexIsDeferredThatAClientCouldNeed(t *testing.T) {
	t.Parallel()
	target := movertest.NewTarget(t, tableSQL+"INSERT INTO item VALUES (1, 1)")
	require.Empty(t, deferIndexes(t, target), "the table has a row")

	target.ExecAsMover(t, "DELETE FROM item")
	require.NoError(t, fence.Register(t.Context(), target.Conn, []fence.Status{{Tenant: "2", State: fence.StateActive, Epoch: 1}}))
	require.Empty(t, deferIndexes(t, target), "the cell has another tenant")
}

// Without by_original, each replicated deletion would scan the table for referrers.
func TestIndexOfAForeignKeyIsNotDeferred(t *testing.T) {
	t.Parallel()
	target := movertest.NewTarget(t, tableSQL+"ALTER TABLE item ADD original_id bigint REFERENCES item; CREATE INDEX by_original ON item (original_id);")
	require.ElementsMatch(t, []string{"by_org_and_title", "by_title", "by_quotient"}, deferIndexes(t, target))
}

func TestFailedConcurrentBuildLeavesNothingAfterItsRetry(t *testing.T) {
	t.Parallel()
	target := movertest.NewTarget(t, tableSQL)
	definitions := pgtest.QueryValue[string](t, target.AdminDSN, definitionsSQL)
	require.NotEmpty(t, deferIndexes(t, target))
	target.ExecAsMover(t, "INSERT INTO item VALUES (1, 1, 'a', 'a', 0)")
	err := BuildConcurrently(t.Context(), target.Conn)
	require.ErrorIs(t, err, transfer.ErrUnmovable)
	require.ErrorContains(t, err, "by_quotient")

	target.ExecAsMover(t, "DELETE FROM item")
	conn, err := pg.Connect(t.Context(), target.AdminDSN)
	require.NoError(t, err)
	defer pg.Close(conn)
	require.NoError(t, BuildConcurrently(t.Context(), conn), "another session can take the builders' lock")
	require.Equal(t, definitions, pgtest.QueryValue[string](t, target.AdminDSN, definitionsSQL))
}

func TestBackupPostponesOnlyTheSwap(t *testing.T) {
	t.Parallel()
	target := movertest.NewTarget(t, tableSQL)
	definitions := pgtest.QueryValue[string](t, target.AdminDSN, definitionsSQL)
	require.Len(t, deferIndexes(t, target), 3)
	target.ExecAsMover(t, "INSERT INTO item SELECT i, 1, 'Title ' || i, i, 1 FROM generate_series(1, 100) i")
	backup := pgtest.Connect(t, target.AppDSN)
	_, err := backup.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SET application_name = pg_dump; LOCK item IN ACCESS SHARE MODE; SELECT")
	require.NoError(t, err)

	require.NoError(t, buildIndexes(t, target))
	require.NoError(t, FinishPostponedSwaps(t.Context(), target.Conn))
	const builtCountSQL = "SELECT count(*) FROM pg_class WHERE relname ^@ 'cellshift_index_' AND reltuples = 100"
	require.Equal(t, 3, pgtest.QueryValue[int](t, target.AdminDSN, builtCountSQL))

	// The migration gives two placeholders a new OID, which no replacement matches.
	_, err = backup.Exec(t.Context(), "COMMIT; ALTER TABLE item ALTER org_id TYPE int, ALTER divisor TYPE bigint; ALTER TABLE item ALTER divisor TYPE int")
	require.NoError(t, err)
	require.NoError(t, FinishPostponedSwaps(t.Context(), target.Conn))
	require.Equal(t, definitions, pgtest.QueryValue[string](t, target.AdminDSN, definitionsSQL))
}
