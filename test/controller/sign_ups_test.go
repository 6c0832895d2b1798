package controller_test

import (
	"context"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// signUpCluster has the root table org. Only its first cell is added, and sign_up_cells has its default.
type signUpCluster struct {
	*testcluster.Cluster
	t *testing.T
}

func startSignUpCluster(t *testing.T, keyType string) signUpCluster {
	t.Parallel()
	c := signUpCluster{testcluster.Start(t, testcluster.WithSingleNodes()), t}
	c.ExecOnCells("CREATE TABLE org (id " + keyType + " PRIMARY KEY)")
	c.applyTenancy("sign_up_cells: []")
	c.addCell(1)
	return c
}

func (c signUpCluster) applyTenancy(declarations string) {
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", "root: {table: public.org, key: id}\n"+declarations+"\n"))
}

func (c signUpCluster) addCell(cellNumber int) {
	c.MustRun("cell", "add", string(c.GetCellName(cellNumber)), "--dsn", string(c.GetAdminDSN(cellNumber)))
}

// signUp inserts a root row, whose key is the SQL expression keySQL.
func (c signUpCluster) signUp(ctx context.Context, cellNumber int, keySQL string) (key string, err error) {
	conn, err := pg.Connect(ctx, c.GetAppDSN(cellNumber))
	if err != nil {
		return "", err
	}
	defer pg.Close(conn)
	err = conn.QueryRow(ctx, "INSERT INTO public.org VALUES ("+keySQL+") RETURNING id::text").Scan(&key)
	return key, err
}

// requireOneAcceptor expects that ownerNumber accepts the key of keySQL, and that the other cell refuses it and its successor without a controller's help.
func (c signUpCluster) requireOneAcceptor(ownerNumber int, keySQL string) {
	c.t.Helper()
	key, err := c.signUp(c.t.Context(), ownerNumber, keySQL)
	require.NoError(c.t, err)
	_, err = c.signUp(c.t.Context(), 3-ownerNumber, key+" + 1")
	require.True(c.t, pg.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState), "the successor of key %s on cell %d: %v", key, 3-ownerNumber, err)
}

func TestSignUpCellRefusesTheKeysOfACellThatIsBeingAdded(t *testing.T) {
	c := startSignUpCluster(t, "bigserial")
	c.ArmFailpoint("controller-1", "controller/after-first-shares", "kill")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	command := c.NewCommand(ctx, "cell", "add", "cell-2", "--dsn", string(c.GetAdminDSN(2)))
	require.NoError(t, command.Start())
	c.WaitForExit("controller-1")
	cancel()
	require.Error(t, command.Wait())
	c.requireOneAcceptor(2, "DEFAULT")

	c.Restart("controller-1")
	c.addCell(2)
	c.requireOneAcceptor(2, "DEFAULT")
	c.requireOneAcceptor(1, "DEFAULT")
	c.requireOneAcceptor(1, "500")
}

func TestLaterSignUpCellRefusesTheKeysOfAnEarlierShare(t *testing.T) {
	c := startSignUpCluster(t, "bigserial")
	drawnKey := pgtest.QueryValue[string](t, c.GetAppDSN(1), "SELECT nextval('org_id_seq')::text")
	pgtest.Exec(t, c.GetAppDSN(2), "INSERT INTO org VALUES (setval('org_id_seq', 1::bigint << 40))") // All later shares lie above this key.
	c.applyTenancy("sign_up_cells: [cell-2]")
	c.addCell(2)
	_, err := c.signUp(t.Context(), 2, drawnKey)
	require.True(t, pg.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState), "%v", err)
	c.requireOneAcceptor(1, drawnKey)
	c.requireOneAcceptor(1, "DEFAULT")
	c.requireOneAcceptor(2, "500")
}

func TestOneCellAcceptsANumberWhileAMigrationChangesTheSequence(t *testing.T) {
	c := startSignUpCluster(t, "bigint")
	c.addCell(2)
	c.requireOneAcceptor(1, "1::bigint << 50")

	t.Log("only the closed cell has got the sequence")
	c.Kill("controller-1")
	const addSequenceSQL = "SET cellshift.highest_id = 1000; CREATE SEQUENCE org_id_seq; ALTER TABLE org ALTER id SET DEFAULT nextval('org_id_seq')"
	pgtest.Exec(t, c.GetAppDSN(2), addSequenceSQL)
	drawnKey := pgtest.QueryValue[string](t, c.GetAppDSN(2), "SELECT nextval('org_id_seq')::text")
	c.requireOneAcceptor(1, drawnKey)
	c.Restart("controller-1")
	c.WaitUntil(func(ctx context.Context) error {
		_, err := c.signUp(ctx, 2, "DEFAULT")
		return err
	})
	c.requireOneAcceptor(2, "DEFAULT")
	pgtest.Exec(t, c.GetAppDSN(1), addSequenceSQL)

	c.Kill("controller-1")
	for _, migration := range []string{"ALTER SEQUENCE org_id_seq RENAME TO global_id", "ALTER TABLE org ALTER id DROP DEFAULT", "DROP SEQUENCE global_id"} {
		t.Log("only the sign-up cell has run", migration)
		pgtest.Exec(t, c.GetAppDSN(1), migration)
		c.requireOneAcceptor(2, "DEFAULT")
	}

	t.Log("the sequence has no default, and its column owns it")
	pgtest.Exec(t, c.GetAppDSN(2), "ALTER TABLE org ALTER id DROP DEFAULT; ALTER SEQUENCE org_id_seq OWNED BY org.id")
	c.requireOneAcceptor(2, "nextval('public.org_id_seq')")
}
