package router_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router"
)

// fakeAuthority serves routes that a test publishes, so that the test controls what a router knows and when.
type fakeAuthority struct {
	cellshiftv1connect.UnimplementedRouteServiceHandler
	server *httptest.Server

	mutex   sync.Mutex
	cells   []*cellshiftv1.CellAddress
	routes  map[string]*cellshiftv1.Route
	changed chan struct{}
	// unlisted routes are served only by GetRoute.
	unlisted map[string]*cellshiftv1.Route
	// ReportLatency updates these fields.
	latencyReportCount int
	requestCounts      map[string]int
	// getQuota answers RenewShares. If it is nil, the router's connections have no budget.
	getQuota func(*cellshiftv1.ConnectionReport) int32
	// codeVersion is that of every cell in those answers, unless it is 0.
	codeVersion atomic.Int64
	// routerCount is that of those answers.
	routerCount atomic.Int32
	// revision counts the published routes. Each update ends with it, as the epoch of revisionTenant.
	revision domain.Epoch
	// follower is the last started router, or nil if it or the authority has stopped.
	follower atomic.Pointer[router.Router]
	t        testing.TB
}

const revisionTenant = "revision"

func newFakeAuthority(t testing.TB, cells []*cellshiftv1.CellAddress) *fakeAuthority {
	authority := &fakeAuthority{
		cells: cells, routes: map[string]*cellshiftv1.Route{}, unlisted: map[string]*cellshiftv1.Route{}, changed: make(chan struct{}),
		requestCounts: map[string]int{}, t: t,
	}
	mux := http.NewServeMux()
	mux.Handle(cellshiftv1connect.NewRouteServiceHandler(authority))
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	authority.server = httptest.NewServer(mux)
	t.Cleanup(authority.stopServer)
	return authority
}

func (a *fakeAuthority) stopServer() {
	a.follower.Store(nil)
	_ = a.server.Config.Close()
}

// publishRoute returns when the follower, if there is one, has applied route.
func (a *fakeAuthority) publishRoute(route *cellshiftv1.Route) {
	a.mutex.Lock()
	a.routes[route.GetTenant()] = route
	a.revision++
	revision := a.revision
	close(a.changed)
	a.changed = make(chan struct{})
	a.mutex.Unlock()
	assert.Eventually(a.t, func() bool {
		follower := a.follower.Load()
		return follower == nil || follower.GetRouteEpoch(revisionTenant) >= revision
	}, testTimeout, time.Millisecond, "the router has not received revision %d", revision)
}

func (a *fakeAuthority) addUnlistedRoute(spelling string, route *cellshiftv1.Route) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unlisted[spelling] = route
}

func (a *fakeAuthority) GetRoute(_ context.Context, request *cellshiftv1.GetRouteRequest) (*cellshiftv1.GetRouteResponse, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, routes := range []map[string]*cellshiftv1.Route{a.routes, a.unlisted} {
		if route := routes[request.GetTenant()]; route != nil {
			return &cellshiftv1.GetRouteResponse{Route: route}, nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, errors.New("unknown tenant"))
}

func (a *fakeAuthority) WatchRoutes(ctx context.Context, _ *cellshiftv1.WatchRoutesRequest, stream *connect.ServerStream[cellshiftv1.WatchRoutesResponse]) error {
	for isFirst := true; ; isFirst = false {
		a.mutex.Lock()
		update := &cellshiftv1.WatchRoutesResponse{Cells: a.cells, Routes: slices.Collect(maps.Values(a.routes)), FullListing: isFirst, Synchronized: isFirst}
		update.Routes = append(update.Routes, &cellshiftv1.Route{Tenant: revisionTenant, Cell: "no-cell", Epoch: int64(a.revision)})
		changed := a.changed
		a.mutex.Unlock()
		if err := stream.Send(update); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-time.After(200 * time.Millisecond):
			// A controller sends heartbeats too.
		}
	}
}
