package controller_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/test/testcluster"
)

func updateSettings(t *testing.T, c *testcluster.Cluster, request *cellshiftv1.UpdateSettingsRequest) {
	_, err := c.API.Operator.UpdateSettings(t.Context(), request)
	require.NoError(t, err)
}

func TestQueueKeepsLimitsPrioritiesAndWindows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithCells(3))
	closedWindow := time.Now().UTC().Add(72*time.Hour).Format("Mon") + " 00:00-01:00"
	updateSettings(t, c, &cellshiftv1.UpdateSettingsRequest{
		MaxMovesPerTarget: new(int32(1)), MaxMovesPerSource: new(int32(2)), CutoverWindows: &cellshiftv1.CutoverWindows{Windows: []string{closedWindow}},
	})
	c.Kill("cell-3")
	c.MustRun("move", "start", "6", "--to", "cell-3")
	waitForReason(c, "6", "cell cell-3 to be reachable")
	c.MustRun("move", "start", "1", "--to", "cell-2")
	waitForReason(c, "1", "a cutover window")

	batch, err := c.API.Operator.StartMoves(t.Context(), &cellshiftv1.StartMovesRequest{Moves: []*cellshiftv1.StartMoveRequest{
		{Tenant: "2", Target: "cell-2"},
		{Tenant: "3", Target: "cell-2", Options: &cellshiftv1.MoveOptions{Priority: 1}},
		{Tenant: "03", Target: "cell-2"},
		{Tenant: "99", Target: "cell-2"},
	}})
	require.NoError(t, err)
	require.Contains(t, batch.GetResults()[2].GetError(), "more than once")
	require.Contains(t, batch.GetResults()[3].GetError(), "not registered")
	waitForReason(c, "2", "the limit of concurrent moves to cell cell-2")

	c.MustRun("move", "cutover", "1")
	waitForReason(c, "3", "a cutover window")
	require.Equal(t, cellshiftv1.Phase_PHASE_QUEUED, c.GetMove("2").GetPhase())
	c.MustRun("move", "pause", "3")
	waitForReason(c, "2", "a cutover window")

	updateSettings(t, c, &cellshiftv1.UpdateSettingsRequest{CutoverWindows: &cellshiftv1.CutoverWindows{}})
	c.WaitForPhase("2", cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, "cell-1", c.GetRoute("3").GetCell())
	c.MustRun("move", "resume", "3")
	c.WaitForPhase("3", cellshiftv1.Phase_PHASE_MOVED)
	c.StartAll()
	c.WaitForPhase("6", cellshiftv1.Phase_PHASE_MOVED)
}

func TestReverseJobsEndAtTheirLimitsAndRevertStillWorks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	updateSettings(t, c, &cellshiftv1.UpdateSettingsRequest{MaxReverseJobs: new(int32(1))})
	c.MustRun("move", "start", "5", "--to", "cell-2", "--wait")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	waitForFenceState(t, c, 2, "1", "active")
	require.Contains(t, c.GetMove("1").GetReverse().GetError(), "limit of reverse jobs")
	require.True(t, c.GetMove("5").GetReverse().GetRunning())

	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(2), "1"))
	updateSettings(t, c, &cellshiftv1.UpdateSettingsRequest{MaxReverseJobs: new(int32(0)), ReverseDuration: durationpb.New(time.Second)})
	c.MustRun("move", "revert", "1")
	waitForValue(t, c, 1, `SELECT count(*) FROM notes WHERE organization_id = 1`, fmt.Sprint(noteCount+1))
	waitForFenceState(t, c, 1, "1", "active")
	require.Empty(t, c.GetMove("1").GetReverse().GetError())
	require.Equal(t, []string{"cell-2"}, c.GetMove("1").GetRetainedCells())
}

func TestJobsOfOneSourceShareAMoverThroughDrainAndDeath(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withOneRouter)
	waitForMover := func(isExpected func(name string) bool) string {
		name := c.WaitForMove("1", func(move *cellshiftv1.Move) bool { return move.GetMover() != "" && isExpected(move.GetMover()) }).GetMover()
		c.WaitForMove("2", func(move *cellshiftv1.Move) bool { return move.GetMover() == name })
		return name
	}
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.MustRun("move", "start", "2", "--to", "cell-2", "--cutover", "manual")
	first := waitForMover(func(string) bool { return true })
	c.MustRun("movers", "drain", first)
	second := waitForMover(func(name string) bool { return name != first })
	requireFailure(t, c, "no other mover", "movers", "drain", second)
	c.MustRun("movers", "drain", first, "--cancel")

	c.Suspend(c.GetLeader())
	c.Suspend(second)
	waitForMover(func(name string) bool { return name == first })
	c.MustRun("move", "cutover", "1")
	c.Resume(second)
	c.MustRun("move", "cutover", "2")
	requireOnlyOwner(t, c, "2", 2)
}

func TestWebhookReceivesEveryPhaseInOrderAfterAnOutage(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var phases []string
	isDown := true
	receiver := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var event struct{ Tenant, Phase string }
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&event))
		if isDown {
			response.WriteHeader(http.StatusInternalServerError)
		} else {
			phases = append(phases, event.Tenant+" "+event.Phase)
		}
	}))
	defer receiver.Close()
	c := startCluster(t, testcluster.WithSingleNodes())
	updateSettings(t, c, &cellshiftv1.UpdateSettingsRequest{WebhookUrl: new(receiver.URL + "/secret-path")})
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	c.MustRun("move", "purge", "1")
	c.Restart("controller-1")
	mutex.Lock()
	isDown = false
	mutex.Unlock()

	var expected []string
	for _, change := range c.GetMove("1").GetPhaseChanges() {
		expected = append(expected, "1 "+authority.GetPhaseName(change.GetPhase()))
	}
	require.Subset(t, expected, []string{"1 queued", "1 cutover", "1 moved", "1 done"})
	c.WaitUntil(func(context.Context) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.Equal(slices.Compact(slices.Clone(phases)), expected) {
			return fmt.Errorf("received %v, expected %v", phases, expected)
		}
		return nil
	})
	require.NotContains(t, c.ReadLog("controller-1")+c.MustRun("settings", "get")+c.MustRun("audit"), "secret-path")
}

func TestAbortOfAPausedControllerDoesNotReachALaterMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withOneRouter)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.ArmFailpoint("controller-1", "controller/before-update-move", "stop")
	config := c.GetClientConfig()
	// This request has no failover and stays open, like one whose client is cut off.
	delayed := cellshiftv1connect.NewOperatorServiceClient(http.DefaultClient, config.Endpoints[0])
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+config.Token)
	result := make(chan error, 1)
	go func() {
		_, err := delayed.AbortMove(ctx, &cellshiftv1.MoveRequest{Tenant: "1"})
		result <- err
	}()
	c.WaitForFailpoint("controller/before-update-move")
	c.MustRun("move", "abort", "1")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_ABORTED)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	// The controller must miss at least one probe of its quorum.
	time.Sleep(time.Second)
	c.Resume("controller-1")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(<-result))
	c.MustRun("move", "cutover", "1")
}
