package fieldfailures

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/test/faultproxy"
)

var isolationLevels = []string{"READ UNCOMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}

func TestOldCellRefusesDirectConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: "INSERT INTO notes VALUES (1, 1)"})
	statements := []string{
		"SELECT cellshift.check_owner('1')", incrementSQL, "INSERT INTO projects VALUES (10, 1)", "INSERT INTO notes VALUES (10, 1)", "DELETE FROM notes",
		"UPDATE projects SET organization_id = 2 WHERE id = 2", "UPDATE projects SET organization_id = 1 WHERE id = 3",
	}
	type session struct {
		conn      *pgx.Conn
		name, sql string
	}
	var sessions []session
	openTransactions := func(snapshotTime string) {
		for _, level := range isolationLevels {
			for _, sql := range statements {
				conn := f.openSession(source, "BEGIN ISOLATION LEVEL "+level+"; SELECT cellshift.is_owned('1'), count(*) FROM projects")
				sessions = append(sessions, session{conn, fmt.Sprintf("%s/%s/%s", snapshotTime, level, sql), sql})
			}
		}
	}
	openTransactions("before the move")
	f.startReadyMove()
	openTransactions("before the flip")
	f.finishMove()
	openTransactions("after the flip")

	expected := f.listApplicationRows(source)
	for _, session := range sessions {
		t.Run(session.name, func(t *testing.T) {
			_, err := session.conn.Exec(t.Context(), session.sql)
			require.NoError(t, session.conn.Close(t.Context()))
			requireRefusal(t, err)
		})
	}
	f.requireRefusedSQL(source, "TRUNCATE notes")
	require.Equal(t, expected, f.listApplicationRows(source))
	f.runMoveCommand("purge")
	f.requireRefusedSQL(source, "INSERT INTO projects VALUES (10, 1)")
	f.requireRefusedSQL(source, "SELECT cellshift.check_owner('1')")
}

// startDetachableRouter runs a router that reaches the controller through network, and returns the tenant's DSN.
func (f *fixture) startDetachableRouter(network *faultproxy.Network) domain.DSN {
	ports, err := freeport.Reserve(3)
	require.NoError(f.t, err)
	f.t.Cleanup(ports.Release)
	proxyAddress, routerAddress := freeport.FormatAddress(ports.First), freeport.FormatAddress(ports.First+1)
	require.NoError(f.t, network.AddProxy(proxyAddress, "controller", f.ListNodes(local.RoleController)[0].GetAddress()))
	command := f.NewCommand(f.t.Context(), "router", "--listen", routerAddress, "--metrics-listen", freeport.FormatAddress(ports.First+2),
		"--users-file", f.WriteFile("users", postgres.AppRole+":"+f.AppPassword+"\n"))
	command.Env = append(command.Env, "CELLSHIFT_ENDPOINTS=http://"+proxyAddress)
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.

	dsn := postgres.FormatDSN(postgres.AppRole, f.AppPassword, "app@1", routerAddress)
	f.WaitUntil(func(ctx context.Context) error {
		conn, err := pgx.Connect(ctx, string(dsn))
		if err != nil {
			return err
		}
		return conn.Close(ctx)
	})
	return dsn
}

func TestRouterThatNeverHearsOfTheFlipServesNoStaleRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	network := faultproxy.NewNetwork(func() map[string]int { return nil })
	dsn := f.startDetachableRouter(network)
	require.Zero(t, pgtest.QueryValue[int](t, dsn, firstCounter))
	network.Close()

	var readers []*pgx.Conn
	for _, level := range isolationLevels {
		for _, mode := range []string{"READ ONLY", "READ WRITE"} {
			conn := pgtest.Connect(t, dsn)
			f.execInSession(conn, fmt.Sprintf("BEGIN ISOLATION LEVEL %s, %s", level, mode))
			f.execInSession(conn, firstCounter)
			readers = append(readers, conn)
		}
	}
	f.startReadyMove()
	f.finishMove()
	f.execThroughRouter(incrementSQL)
	f.requireRows(source, firstCounter, "(0)")

	var counter int
	for _, conn := range readers {
		requireRefusal(t, conn.QueryRow(t.Context(), firstCounter).Scan(&counter))
		require.NoError(t, conn.Close(t.Context()))
	}
	// The router may follow the fence's hint to the new owner, or refuse.
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement} {
		if err := pgtest.Connect(t, dsn).QueryRow(t.Context(), firstCounter, mode).Scan(&counter); err != nil {
			requireRefusal(t, err)
		} else {
			require.Equal(t, 1, counter)
		}
	}
}
