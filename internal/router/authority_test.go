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

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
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
	// getShare answers RenewShares. If it is nil, the router's connections have no budget.
	getShare func(*cellshiftv1.ConnectionReport) int32
	// codeVersion is that of every cell in those answers, unless it is 0.
	codeVersion atomic.Int64
}

func newFakeAuthority(t testing.TB, cells []*cellshiftv1.CellAddress) *fakeAuthority {
	authority := &fakeAuthority{
		cells: cells, routes: map[string]*cellshiftv1.Route{}, unlisted: map[string]*cellshiftv1.Route{}, changed: make(chan struct{}),
		requestCounts: map[string]int{},
	}
	mux := http.NewServeMux()
	mux.Handle(cellshiftv1connect.NewRouteServiceHandler(authority))
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	authority.server = httptest.NewServer(mux)
	t.Cleanup(authority.stopServer)
	return authority
}

func (a *fakeAuthority) stopServer() { _ = a.server.Config.Close() }

func (a *fakeAuthority) publishRoute(route *cellshiftv1.Route) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.routes[route.GetTenant()] = route
	close(a.changed)
	a.changed = make(chan struct{})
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
