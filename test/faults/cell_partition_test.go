//go:build linux

package faults

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// handoverObservationTime is twice the time in which work is handed over.
const handoverObservationTime = 10 * time.Second

func startPartitionedMove(t *testing.T) *environment {
	e := newEmptyEnvironment(t, environmentOptions{hasProxies: true})
	e.ExecOnCells("CREATE TABLE orgs (id int PRIMARY KEY)")
	pgtest.Exec(t, e.GetAppDSN(1), "INSERT INTO orgs VALUES (1), (2)")
	e.RegisterCells("root: {table: orgs, key: id}")
	e.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	e.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	return e
}

func (e *environment) countTakeovers() (count int) {
	for _, name := range e.listNames(local.RoleController) {
		count += strings.Count(e.ReadLog(name), "replacing a coordinator")
	}
	return count
}

// findCoordinator returns the controller that has logged the latest start of a term.
func (e *environment) findCoordinator() (coordinator string) {
	latestLine := ""
	for _, name := range e.listNames(local.RoleController) {
		for line := range strings.Lines(e.ReadLog(name)) {
			if strings.Contains(line, "became the coordinator") && line > latestLine {
				coordinator, latestLine = name, line
			}
		}
	}
	return coordinator
}

func requireTimelyHandover(t *testing.T, start time.Time) {
	t.Logf("the handover took %s", time.Since(start))
	if *testcluster.ChecksTimeLimits {
		require.Less(t, time.Since(start), 5*time.Second)
	}
}

func TestCoordinatorThatCannotReachACellIsReplaced(t *testing.T) {
	t.Parallel()
	e := startPartitionedMove(t)
	isolated, start := e.findCoordinator(), time.Now()
	e.network.Partition([]string{isolated}, []string{"cell-1"})
	e.WaitUntil(func(context.Context) error {
		if e.findCoordinator() == isolated {
			return fmt.Errorf("%s is still the coordinator", isolated)
		}
		return nil
	})
	requireTimelyHandover(t, start)

	// A restarted cell refuses direct writes until the coordinator has confirmed it.
	e.Kill("cell-1")
	e.StartAll()
	conn := pgtest.Connect(t, e.GetAppDSN(1))
	e.WaitUntil(func(ctx context.Context) error {
		_, err := conn.Exec(ctx, "UPDATE orgs SET id = 2 WHERE id = 2")
		return err
	})
}

func TestMoverThatCannotReachACellLosesItsJobs(t *testing.T) {
	t.Parallel()
	for _, cell := range []string{"cell-1", "cell-2"} {
		t.Run(cell, func(t *testing.T) {
			t.Parallel()
			e := startPartitionedMove(t)
			isolated, start := e.GetMove("1").GetMover(), time.Now()
			e.network.Partition([]string{isolated}, []string{cell})
			e.WaitForMove("1", func(move *cellshiftv1.Move) bool { return move.GetMover() != isolated })
			requireTimelyHandover(t, start)
			e.MustRun("move", "cutover", "1")
			e.MustRun("move", "purge", "1")
			e.WaitForPhase("1", cellshiftv1.Phase_PHASE_DONE)
		})
	}
}

func TestWorkStaysWhereItIsWhileNobodyReachesACell(t *testing.T) {
	t.Parallel()
	e := startPartitionedMove(t)
	generation := e.GetMove("1").GetProgress().GetGeneration()
	for _, role := range []local.Role{local.RoleMover, local.RoleController} {
		e.network.Partition(e.listNames(role), []string{"cell-1"})
		time.Sleep(handoverObservationTime)
	}
	e.network.Heal()
	e.WaitForMove("1", func(move *cellshiftv1.Move) bool { return move.GetWaitingFor() == "`cellshift move cutover`" })
	require.Equal(t, generation, e.GetMove("1").GetProgress().GetGeneration())
	require.Zero(t, e.countTakeovers())
}

func TestMoverThatCannotReachACellLosesTheGlobalTables(t *testing.T) {
	t.Parallel()
	e := newEmptyEnvironment(t, environmentOptions{hasProxies: true})
	e.ExecOnCells("CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE users (id int PRIMARY KEY)")
	e.RegisterCells("root: {table: orgs, key: id}\nglobal_home: cell-1\ntables:\n  users: global\n")
	// Each mover is cut off in turn, so one of them has the replication then.
	userID := 0
	for _, cell := range []string{"cell-2", "cell-1"} {
		for _, isolated := range e.listNames(local.RoleMover) {
			e.network.Partition([]string{isolated}, []string{cell})
			userID++
			pgtest.Exec(t, e.GetAppDSN(1), fmt.Sprintf("INSERT INTO users VALUES (%d)", userID))
			e.WaitUntil(func(context.Context) error {
				if rowCount := pgtest.QueryValue[int](t, e.GetAdminDSN(2), "SELECT count(*) FROM users"); rowCount != userID {
					return fmt.Errorf("the replica has %d of %d rows while %s cannot reach %s", rowCount, userID, isolated, cell)
				}
				return nil
			})
			e.network.Heal()
		}
	}
}
