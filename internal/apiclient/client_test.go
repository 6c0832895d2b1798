package apiclient

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// fakeController answers with its name, and stops answering anything once it is paused.
type fakeController struct {
	cellshiftv1connect.UnimplementedRouteServiceHandler
	name       string
	delay      time.Duration
	isFollower bool
	isPaused   atomic.Bool
	callCount  atomic.Int32
}

func (f *fakeController) GetRoute(context.Context, *cellshiftv1.GetRouteRequest) (*cellshiftv1.GetRouteResponse, error) {
	f.callCount.Add(1)
	time.Sleep(f.delay)
	return &cellshiftv1.GetRouteResponse{Route: &cellshiftv1.Route{Cell: f.name}}, nil
}

func (f *fakeController) WatchRoutes(ctx context.Context, request *cellshiftv1.WatchRoutesRequest, stream *connect.ServerStream[cellshiftv1.WatchRoutesResponse]) error {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if !f.isPaused.Load() {
			if err := stream.Send(&cellshiftv1.WatchRoutesResponse{Cursor: request.GetCursor() + f.name}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fakeController) start(t *testing.T) string {
	mux, finished := http.NewServeMux(), make(chan struct{})
	mux.Handle(cellshiftv1connect.NewRouteServiceHandler(f))
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if f.isFollower {
			response.Header().Set(FollowerHeader, "true")
		}
		if f.isPaused.Load() {
			<-finished
		} else {
			mux.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	t.Cleanup(func() { close(finished) })
	return server.URL
}

func newClient(t *testing.T, endpoints ...string) *Client {
	client, err := New(Config{Endpoints: endpoints})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// startClosingListener returns an endpoint that closes each connection, like a controller that is exiting.
func startClosingListener(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var accepting sync.WaitGroup
	accepting.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	})
	t.Cleanup(accepting.Wait)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestCallPassesDeadPausedAndUnavailableControllers(t *testing.T) {
	t.Parallel()
	paused := &fakeController{name: "paused"}
	paused.isPaused.Store(true)
	unavailable := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(unavailable.Close)
	endpoints := []string{startClosingListener(t), paused.start(t), unavailable.URL, (&fakeController{name: "healthy"}).start(t)}
	// Each client starts at a random endpoint.
	for range 12 {
		response, err := newClient(t, endpoints...).Routes.GetRoute(t.Context(), &cellshiftv1.GetRouteRequest{})
		require.NoError(t, err)
		require.Equal(t, "healthy", response.GetRoute().GetCell())
	}
}

func TestSlowCallIsSentOnceToItsController(t *testing.T) {
	t.Parallel()
	slow := &fakeController{delay: time.Second}
	_, err := newClient(t, slow.start(t), startClosingListener(t)).Routes.GetRoute(t.Context(), &cellshiftv1.GetRouteRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, slow.callCount.Load())
}

func TestCallFailsWhenNoControllerIsReachable(t *testing.T) {
	t.Parallel()
	_, err := newClient(t, startClosingListener(t), startClosingListener(t)).Routes.GetRoute(t.Context(), &cellshiftv1.GetRouteRequest{})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorContains(t, err, "no controller is reachable")
}

func TestFollowRoutesResumesOnAnotherControllerAfterAPause(t *testing.T) {
	t.Parallel()
	controllers := map[string]*fakeController{"a": {name: "a"}, "b": {name: "b"}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var lastCursor string
	newClient(t, controllers["a"].start(t), controllers["b"].start(t)).FollowRoutes(ctx, func(update *cellshiftv1.WatchRoutesResponse) {
		lastCursor = update.GetCursor()
		if controllers[lastCursor] != nil {
			controllers[lastCursor].isPaused.Store(true)
		} else {
			cancel()
		}
	})
	require.Contains(t, []string{"ab", "ba"}, lastCursor)
}

func TestInvalidEndpointsAreRefused(t *testing.T) {
	t.Parallel()
	_, err := parseEndpoint("ftp://127.0.0.1", TLSFiles{})
	require.ErrorContains(t, err, "not an http or https URL")
	_, err = parseEndpoint("http://127.0.0.1:7400", TLSFiles{CA: "ca.pem"})
	require.ErrorContains(t, err, "must use https")
}

func TestCallsMoveToTheLeaderUnlessItIsUnreachable(t *testing.T) {
	t.Parallel()
	leader := &fakeController{name: "leader"}
	endpoints := []string{(&fakeController{name: "follower", isFollower: true}).start(t), leader.start(t), (&fakeController{name: "follower", isFollower: true}).start(t)}
	client := newFailoverClient(http.DefaultTransport, sliceutil.Map(endpoints, func(endpoint string) *url.URL {
		parsed, err := url.Parse(endpoint)
		require.NoError(t, err)
		return parsed
	}), "", urgentTiming)
	getIndexAfterCall := func(index int) int {
		response, err := http.DefaultClient.Get(endpoints[index] + "/readyz") //nolint:noctx // The server is local.
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		client.selectNextEndpoint(outcome{index: index, response: response})
		return int(client.preferred.Load())
	}
	require.Equal(t, []int{1, 1, 0}, sliceutil.Map([]int{0, 1, 2}, getIndexAfterCall))
	client.failoverTime.Store(new(time.Now()))
	require.Equal(t, []int{0, 1, 2}, sliceutil.Map([]int{0, 1, 2}, getIndexAfterCall))
}

func TestReportSendsFewRequestsToSlowControllers(t *testing.T) {
	t.Parallel()
	for name, handleRequest := range map[string]http.HandlerFunc{
		"silent": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		},
		"refusing": func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusServiceUnavailable)
		},
	} {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			handleRequest(response, request)
		}))
		t.Cleanup(server.Close)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err := newClient(t, server.URL).Coordinator.RenewShares(ctx, &cellshiftv1.RenewSharesRequest{})
		cancel()
		require.Error(t, err)
		require.LessOrEqual(t, requestCount.Load(), map[string]int32{"silent": 3, "refusing": 17}[name], name)
	}
}
