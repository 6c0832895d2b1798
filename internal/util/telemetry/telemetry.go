// Package telemetry serves the health and Prometheus endpoints that every role exposes.
package telemetry

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cellshift/cellshift/internal/util/buildinfo"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const readHeaderTimeout = 10 * time.Second

var _ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
	Name: "cellshift_build_info", Help: "1, with the release and the commit of the process.",
	ConstLabels: prometheus.Labels{"version": buildinfo.Get().Release, "commit": buildinfo.Get().Commit},
}, func() float64 { return 1 })

// NewHandler serves /healthz (200 while the process runs), /readyz (200 if isReady
// returns true, otherwise 503) and /metrics (the default Prometheus registry).
// A binary built with the failpoints tag also serves /failpoints/.
func NewHandler(isReady func() bool) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(response, "ok")
	})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			http.Error(response, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	mux.Handle("GET /metrics", promhttp.Handler())
	failpoint.RegisterHandlers(mux)
	return mux
}

// Serve serves NewHandler(isReady) on address. It returns nil once ctx is cancelled.
func Serve(ctx context.Context, address string, isReady func() bool) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("listen for health checks and metrics: %w", err)
	}
	server := &http.Server{Handler: NewHandler(isReady), ReadHeaderTimeout: readHeaderTimeout}
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve health checks and metrics on %s: %w", address, err)
	}
	return nil
}
