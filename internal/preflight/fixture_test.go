package preflight

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/feature/idrange/idrangetest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// scenario describes two cells. Tenant 1 moves, 2 stays on the source, and 9 lives on the target.
type scenario struct {
	ddl, rules, sourceSQL, targetSQL string
}

// testRequest is a Request whose pools runPlan opens.
type testRequest struct {
	Request
	Source, Target domain.DSN
}

func (s scenario) createRequest(t testing.TB) testRequest {
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]\nunguarded_roles: [app]\nglobal_home: cell-1\ntables: {" + s.rules + "}"))
	require.NoError(t, err)
	request := testRequest{Request: Request{Tenant: "1", SourceName: "cell-1", TargetName: "cell-2"}}
	request.Source, request.SourceSchema = createCell(t, config, request.SourceName, s.ddl, "INSERT INTO orgs VALUES (1), (2);"+s.sourceSQL)
	request.Target, request.TargetSchema = createCell(t, config, request.TargetName, s.ddl, "INSERT INTO orgs VALUES (9);"+s.targetSQL)
	require.NoError(t, fence.Register(t.Context(), pgtest.Connect(t, request.Source), []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1}}))
	cells := map[domain.CellName]domain.DSN{request.SourceName: request.Source, request.TargetName: request.Target}
	require.NoError(t, idrange.PrepareMove(t.Context(), &idrangetest.Store{}, request.SourceName, request.TargetName, cells, request.SourceSchema))
	return request
}

func createCell(t testing.TB, config *tenancy.Config, name domain.CellName, ddl, seedSQL string) (domain.DSN, *tenancy.Schema) {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, "CREATE TABLE orgs (id int PRIMARY KEY);"+ddl+";"+seedSQL)
	return dsn, installFence(t, config, name, dsn)
}

func installFence(t testing.TB, config *tenancy.Config, name domain.CellName, dsn domain.DSN) *tenancy.Schema {
	conn, err := pg.Connect(t.Context(), dsn)
	require.NoError(t, err)
	defer pg.Close(conn)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(t.Context(), conn, schema, name))
	schema.UniquePerCell, schema.TrustedOwners = tenancy.Patterns{"*"}, tenancy.Patterns{"*"}
	return schema
}

func openPool(t testing.TB, dsn domain.DSN) *pg.Pool {
	pool, err := pg.NewPool(dsn, pgtest.QueryValue[pg.Identity](t, dsn, "SELECT "+pg.IdentitySQL), maxSessionCount, nil, ConfigureSession)
	require.NoError(t, err)
	return pool
}

func runPlan(t testing.TB, request testRequest) *cellshiftv1.Plan {
	pooled := request.Request
	pooled.Source, pooled.Target = openPool(t, request.Source), openPool(t, request.Target)
	defer pooled.Source.Close()
	defer pooled.Target.Close()
	plan, err := Run(t.Context(), pooled)
	require.NoError(t, err)
	return plan
}

// requireBlockers requires exactly one blocking problem per element of expected, which it contains.
func requireBlockers(t *testing.T, plan *cellshiftv1.Plan, expected ...string) {
	var descriptions []string
	for _, found := range plan.Problems {
		require.NotEmpty(t, found.Remedy)
		if found.Blocking {
			descriptions = append(descriptions, found.Description)
		}
	}
	require.Len(t, descriptions, len(expected))
	for _, text := range expected {
		require.Contains(t, strings.Join(descriptions, "\n"), text)
	}
}
