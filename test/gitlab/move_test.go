package gitlab_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const shiftSequencesSQL = `SELECT setval(seqrelid, 1000000) FROM pg_sequence WHERE seqmax > 1000000`

// TestMoveNamespaceUnderContinuousTransfers writes without pause, and transfers subgroups from and to a neighbour until the cutover.
func TestMoveNamespaceUnderContinuousTransfers(t *testing.T) {
	t.Parallel()
	if testcluster.IsRaceEnabled() {
		t.Skip("installing the fence on 457 tables is too slow to do twice in CI; test/fieldfailures has the transfers with the race detector")
	}
	tenancyFile, err := os.ReadFile("../../examples/gitlab/tenancy.yaml")
	require.NoError(t, err)

	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithSetting("max_locks_per_transaction", "256"),
		testcluster.WithSetting("log_min_messages", "fatal")) // The generator provokes many constraint violations.
	rules := parseRules(t, tenancyFile)
	cluster.ExecOnCells(loadStructure(t, rules))
	source, target := pgtest.Connect(t, cluster.GetAppDSN(1)), pgtest.Connect(t, cluster.GetAppDSN(2))
	tables := loadTables(t, source, rules)

	seeder := &seeder{t: t, tables: tables}
	seeder.seedReferenceTables(source, target)
	pgtest.Exec(t, cluster.GetAppDSN(2), shiftSequencesSQL)
	var neighbour string
	for range 2 {
		_, neighbour = seeder.seedTenant(source)
		seeder.seedTenant(target)
	}
	sourceNeighbourRows, targetNeighbourRows := readRows(t, source, tables), readRows(t, target, tables)
	generator, tenant := seeder.seedTenant(source)
	cluster.RegisterCells(string(tenancyFile))

	writer := &writer{generator: generator, tables: tables, tenant: tenant, neighbour: neighbour}
	writerResult := make(chan error, 1)
	go func() { writerResult <- writer.writeUntilError(t.Context()) }()
	waitForWrites := func() {
		expectedCount := writer.writeCount.Load() + 500
		cluster.WaitUntil(func(context.Context) error {
			if count := writer.writeCount.Load(); count < expectedCount && len(writerResult) == 0 {
				return fmt.Errorf("%d writes, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", tenant, "--phase", "ready")
	waitForWrites()
	if len(writerResult) > 0 {
		t.Fatalf("the writer stopped before the cutover: %v", <-writerResult)
	}
	cluster.MustRun("move", "cutover", tenant)
	var refusal *pgconn.PgError
	require.ErrorAs(t, <-writerResult, &refusal)
	require.Equal(t, "40001", refusal.Code, refusal)
	t.Log(cluster.MustRun("move", "status", tenant))

	sourceRows, targetRows := readRows(t, source, tables), readRows(t, target, tables)
	tableCount, rowCount := 0, 0
	for name := range sourceRows {
		expected := subtractRows(t, sourceRows[name], sourceNeighbourRows[name])
		assert.ElementsMatch(t, expected, subtractRows(t, targetRows[name], targetNeighbourRows[name]), name)
		tableCount, rowCount = tableCount+min(len(expected), 1), rowCount+len(expected)
	}
	t.Logf("compared %d rows in %d of %d owned tables, after %d writes with %d transfers", rowCount, tableCount, len(sourceRows), writer.writeCount.Load(), writer.transferCount.Load())
	require.GreaterOrEqual(t, tableCount, 100)
	require.Empty(t, listBrokenForeignKeys(t, target, tables))

	pgtest.Exec(t, cluster.GetTenantDSN(1, domain.TenantKey(tenant)), "INSERT INTO namespaces (name, path, parent_id) VALUES ('moved', 'moved', "+tenant+")")
	require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetAppDSN(2), "SELECT count(*) FROM namespaces WHERE path = 'moved'"))

	cluster.MustRun("move", "purge", tenant)
	for name, rows := range readRows(t, source, tables) {
		assert.ElementsMatch(t, sourceNeighbourRows[name], rows, "%s after the purge", name)
	}
}

// subtractRows returns rows without neighbourRows, which must all be present and unchanged.
func subtractRows(t *testing.T, rows, neighbourRows []string) []string {
	t.Helper()
	for _, text := range neighbourRows {
		index := slices.Index(rows, text)
		require.GreaterOrEqual(t, index, 0, "a neighbour's row is missing: %s", text)
		rows = slices.Delete(rows, index, index+1)
	}
	return rows
}

type seeder struct {
	t             *testing.T
	tables        []*table
	counter       int
	referenceRows map[string][]row
}

// seedReferenceTables inserts the same rows on both cells.
func (seeder *seeder) seedReferenceTables(conns ...*pgx.Conn) {
	for _, conn := range conns {
		seeder.counter, seeder.referenceRows = 0, map[string][]row{}
		generator := seeder.newGenerator(conn)
		require.NoError(seeder.t, generator.fillTables(seeder.t.Context(), seeder.tables, "reference"))
		seeder.referenceRows = generator.rows
	}
}

func (seeder *seeder) seedTenant(conn *pgx.Conn) (*generator, string) {
	generator := seeder.newGenerator(conn)
	tenant, err := generator.createTree(seeder.t.Context())
	require.NoError(seeder.t, err)
	require.NoError(seeder.t, generator.fillTables(seeder.t.Context(), seeder.tables, "owned", "shared"))
	return generator, tenant
}

func (seeder *seeder) newGenerator(conn *pgx.Conn) *generator {
	return &generator{conn: conn, random: rand.New(rand.NewPCG(uint64(seeder.counter), 0)), counter: &seeder.counter, rows: maps.Clone(seeder.referenceRows)}
}

// writer changes the moving tenant's rows through a direct connection to the source.
type writer struct {
	generator                 *generator
	tables                    []*table
	tenant, neighbour         string
	writeCount, transferCount atomic.Int64
}

func (writer *writer) writeUntilError(ctx context.Context) error {
	for {
		var err error
		if random := writer.generator.random; random.IntN(50) == 0 {
			err = writer.changeSubtree(ctx)
		} else {
			err = writer.generator.writeRandomRow(ctx, writer.tables[random.IntN(len(writer.tables))])
		}
		if err == nil {
			writer.writeCount.Add(1)
		} else if !errors.Is(err, errRejected) && !isRefusedBeforeSeal(err) {
			return err
		}
	}
}

// isRefusedBeforeSeal is true for a write that a hold or a freeze has refused. The writer continues, so that no cutover meets an idle tenant.
func isRefusedBeforeSeal(err error) bool {
	var refusal *pgconn.PgError
	return errors.As(err, &refusal) && refusal.Code == "40001" && !strings.Contains(refusal.Detail, `"sealed"`) && !strings.Contains(refusal.Detail, `"importing"`)
}

// changeSubtree creates a subgroup with a project, an issue and a note in the neighbour, transfers it to
// the tenant, and then keeps it, deletes it by cascade, or transfers it back. The neighbour keeps nothing.
func (writer *writer) changeSubtree(ctx context.Context) error {
	conn, origin := writer.generator.conn, writer.neighbour
	var groupID string
	//nolint:misspell // GitLab's column names
	err := conn.QueryRow(ctx, `WITH subgroup AS (INSERT INTO namespaces (name, path, type, parent_id) VALUES ($1, $1, 'Group', $2::text::integer) RETURNING id),
		project_namespace AS (INSERT INTO namespaces (name, path, type, parent_id) SELECT $1, $1 || '/project', 'Project', id FROM subgroup RETURNING id, parent_id),
		project AS (INSERT INTO projects (name, path, namespace_id, project_namespace_id) SELECT $1, $1, parent_id, id FROM project_namespace RETURNING id),
		issue AS (INSERT INTO issues (project_id, title) SELECT id, $1 FROM project RETURNING id, project_id),
		note AS (INSERT INTO notes (project_id, noteable_type, noteable_id) SELECT project_id, 'Issue', id FROM issue)
		SELECT id::text FROM subgroup`, writer.generator.generateValue("text"), origin).Scan(&groupID)
	if err != nil {
		return fmt.Errorf("create a subgroup: %w", err)
	}
	const transferSQL = "UPDATE namespaces SET parent_id = %s WHERE id = %s"
	deleteSQL := fmt.Sprintf("DELETE FROM projects WHERE namespace_id = %[1]s; DELETE FROM namespaces WHERE %[1]s IN (id, parent_id)", groupID)
	execute := func(sql string) error {
		for {
			if _, err := conn.Exec(ctx, sql); !isRefusedBeforeSeal(err) {
				return err
			}
		}
	}
	if err := execute(fmt.Sprintf(transferSQL, writer.tenant, groupID)); err != nil {
		return errors.Join(err, execute(deleteSQL))
	}
	writer.transferCount.Add(1)
	switch writer.generator.random.IntN(3) {
	case 0:
		return execute(deleteSQL)
	case 1:
		if err := execute(fmt.Sprintf(transferSQL, origin, groupID)); err != nil {
			return err
		}
		return execute(deleteSQL)
	default:
		return nil
	}
}
