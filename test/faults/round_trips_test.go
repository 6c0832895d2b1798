//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// Each kind of reference adds its own checks to a round.
const (
	roundTripSchema = `
		CREATE TABLE organizations (id bigint PRIMARY KEY);
		CREATE TABLE users (id bigint PRIMARY KEY, name text);
		CREATE TABLE projects (id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations, owner_id bigint REFERENCES users, revision int);
		CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects, related_id bigint REFERENCES issues);
		CREATE TABLE notes (id bigint PRIMARY KEY, issue_id bigint NOT NULL);
		CREATE INDEX ON issues (project_id); CREATE INDEX ON notes (issue_id);`
	roundTripTenancyFile = `root: {table: organizations, key: id}
default_columns: [organization_id]
tables:
  users: shared
  issues: {parent: {column: project_id, table: projects}}
  notes: {parent: {column: issue_id, table: issues}}
`
	// roundTripWrites has inserts of parents with their children, updates and a delete. Its argument is a new ID.
	roundTripWrites = `
		INSERT INTO projects VALUES (%[1]d, 1, 1, 0); INSERT INTO issues VALUES (%[1]d, %[1]d, 1); INSERT INTO notes VALUES (%[1]d, %[1]d), (-%[1]d, 1);
		UPDATE projects SET revision = %[1]d WHERE id = 1; UPDATE users SET name = '%[1]d' WHERE id = 1; DELETE FROM notes WHERE id = %[1]d - 1`
)

// The mover's seven round trips, and one of the authority to its followers, make the pause. The second asks
// the target which changed rows are new, because other rows can reference issues.
func TestPauseTakesSevenRoundTripsOfTheMover(t *testing.T) {
	t.Parallel()
	e := newEmptyEnvironment(t, environmentOptions{hasProxies: true, cluster: []testcluster.Option{testcluster.WithSingleNodes()}})
	e.tenant = "1"
	e.Kill("mover-1")
	e.network.SetRoundTrip("mover-1", time.Nanosecond)
	e.StartAll()
	e.ExecOnCells(roundTripSchema)
	pgtest.Exec(t, e.GetAppDSN(1), "INSERT INTO organizations VALUES (1); INSERT INTO users VALUES (1); INSERT INTO projects VALUES (1, 1, 1, 0); INSERT INTO issues VALUES (1, 1)")
	e.RegisterCells(roundTripTenancyFile)

	expected := map[string]int{
		"cellshift.freeze(": 0, "pg_logical_emit_message": 0, "cellshift.begin_attempt(": 0,
		"FROM STDIN": 2, "cellshift.raise_failed_check(": 2, "cellshift.register_transfer(": 3,
		"cellshift.lock_claims(false);SELECT cellshift.raise_failed_check(": 4, "cellshift.mark_drained(": 4, "cellshift.seal(": 4,
		"cellshift.activate(": 6,
	}
	// A step that ends too early, or an attempt that times out, can only raise a count.
	const maxCutoverCount = 10
	var actual map[string]int
	for index := 1; index <= maxCutoverCount && !maps.Equal(actual, expected); index++ {
		actual = e.findPauseSteps(expected, 100*index)
	}
	require.Equal(t, expected, actual)
}

// findPauseSteps moves the tenant with writes in the final round. It returns the step, counted from the freeze, in which the mover sent each key of expected.
func (e *environment) findPauseSteps(expected map[string]int, firstID int) map[string]int {
	const mover = "mover-1"
	source := getOwnerOfEpoch(e.GetRoute(e.tenant).GetEpoch())
	e.prepareMove(nil)
	pgtest.Exec(e.t, e.GetAppDSN(source), fmt.Sprintf(roundTripWrites, firstID))
	e.WaitUntil(func(context.Context) error {
		if pgtest.QueryValue[int](e.t, e.GetAppDSN(getOtherCell(source)), "SELECT revision FROM projects WHERE id = 1") != firstID {
			return errors.New("no round has applied the writes")
		}
		return nil
	})
	e.ArmFailpoint(mover, "cutover/before-prepare", "stop")
	lockstep := e.network.StartLockstep(mover)
	defer lockstep.Stop()
	e.requestChange(e.API.Operator.CutoverMove)
	require.NoError(e.t, e.waitForSuspension(mover))
	pgtest.Exec(e.t, e.GetAppDSN(source), fmt.Sprintf(roundTripWrites, firstID+1))
	lockstep.ForgetRequests()
	e.Resume(mover)
	e.WaitForMove(e.tenant, func(move *cellshiftv1.Move) bool { return len(move.GetAttempts()) > 0 })
	lockstep.Stop()
	e.WaitForPhase(e.tenant, cellshiftv1.Phase_PHASE_MOVED)
	require.EqualValues(e.t, firstID+1, pgtest.QueryValue[int64](e.t, e.GetAppDSN(getOtherCell(source)), "SELECT max(id) FROM notes"))

	steps := map[string]int{}
	for text := range expected {
		steps[text] = lockstep.FindStep(text) - lockstep.FindStep("cellshift.freeze(")
	}
	if !maps.Equal(steps, expected) {
		e.t.Log(steps, lockstep.FormatRequests(lockstep.FindStep("cellshift.freeze("), lockstep.FindStep("cellshift.freeze(")+16))
	}
	return steps
}
