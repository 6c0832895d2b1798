package telemetry_test

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/telemetry"
)

func TestHandlerSeparatesHealthFromReadiness(t *testing.T) {
	t.Parallel()
	isReady := false
	handler := telemetry.NewHandler(func() bool { return isReady }).ServeHTTP
	require.HTTPStatusCode(t, handler, http.MethodGet, "/healthz", nil, http.StatusOK)
	require.HTTPStatusCode(t, handler, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
	require.HTTPBodyContains(t, handler, http.MethodGet, "/metrics", nil, "go_goroutines")
	isReady = true
	require.HTTPStatusCode(t, handler, http.MethodGet, "/readyz", nil, http.StatusOK)
}

func TestServeReturnsOnCancellationAndOnBusyPort(t *testing.T) {
	t.Parallel()
	isReady := func() bool { return true }
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	require.ErrorContains(t, telemetry.Serve(t.Context(), listener.Addr().String(), isReady), "address already in use")

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, telemetry.Serve(ctx, "127.0.0.1:0", isReady))
}
