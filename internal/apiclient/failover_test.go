package apiclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
)

// startRefusingController returns an endpoint that is ready, and answers every call with code.
func startRefusingController(t *testing.T, code connect.Code) string {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" {
			_ = connect.NewErrorWriter().Write(response, request, connect.NewError(code, http.ErrNotSupported))
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestCallPassesControllersThatRefuseItsToken(t *testing.T) {
	t.Parallel()
	endpoints := []string{
		startRefusingController(t, connect.CodeUnauthenticated), startRefusingController(t, connect.CodePermissionDenied), (&fakeController{name: "accepting"}).start(t),
	}
	// Each client starts at a random endpoint.
	for range 24 {
		response, err := newClient(t, endpoints...).Routes.GetRoute(t.Context(), &cellshiftv1.GetRouteRequest{})
		require.NoError(t, err)
		require.Equal(t, "accepting", response.GetRoute().GetCell())
	}
}

func TestRefusedTokenIsReportedIfNoControllerAcceptsIt(t *testing.T) {
	t.Parallel()
	for range 12 {
		client := newClient(t, startClosingListener(t), startRefusingController(t, connect.CodeUnauthenticated))
		_, err := client.Routes.GetRoute(t.Context(), &cellshiftv1.GetRouteRequest{})
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
		require.ErrorContains(t, err, http.ErrNotSupported.Error())
	}
}

func TestLongCallSucceedsFromADistantClient(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.Handle(cellshiftv1connect.NewRouteServiceHandler(&fakeController{delay: unavailableTimeout + time.Second}))
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) { time.Sleep(2 * urgentTiming.probeTimeout) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	_, err := newClient(t, server.URL).Routes.GetRoute(t.Context(), &cellshiftv1.GetRouteRequest{})
	require.NoError(t, err)
}

func TestRefusedTokenIsReportedBesideAPausedController(t *testing.T) {
	t.Parallel()
	paused := &fakeController{}
	paused.isPaused.Store(true)
	client := newClient(t, startRefusingController(t, connect.CodeUnauthenticated), paused.start(t), startRefusingController(t, connect.CodeUnauthenticated))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.Routes.GetRoute(ctx, &cellshiftv1.GetRouteRequest{})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
}
