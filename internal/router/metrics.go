package router

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "cellshift_router_"

var (
	clientConnections = newGauge("client_connections", "Open client connections.")
	pinnedSessions    = newGauge("pinned_sessions", "Sessions that keep a backend because of session state.")
	bufferedRequests  = newGauge("buffered_requests", "Requests that are waiting for a cutover or an unreachable cell.")
	queuedRequests    = newGauge("queued_requests", "Requests that are waiting for a pooled connection.")

	requestCount           = newCounter("requests_total", "Client round trips.")
	standbyRequestCount    = newCounter("standby_requests_total", "Client round trips that a standby served.")
	bufferTimeouts         = newCounter("buffer_timeouts_total", "Requests that failed after waiting for the buffer timeout.")
	refusedRequests        = newCounter("refused_requests_total", "Refusals by the fence that reached a client, because the request could not be replayed.")
	replayedTransactions   = newCounter("replayed_transactions_total", "Open transactions that continued on the new owner after a cutover.")
	writeDelaySeconds      = newCounter("write_delay_seconds_total", "Time by which the back-pressure of moves has delayed transactions.")
	vanishedClients        = newCounter("vanished_clients_total", "Clients that disconnected while a request was running or waiting.")
	unknownOutcomes        = newCounter("unknown_outcomes_total", "Sessions that ended while a commit was possible.")
	authenticationFailures = newCounter("authentication_failures_total", "Logins with a wrong user or password.")
	sessionPanics          = newCounter("session_panics_total", "Sessions ended by a defect in the router.")

	retryCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "retries_total", Help: "Repeated attempts of requests.",
	}, []string{"reason"})
	bufferDuration = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "buffer_seconds", Help: "Time from a request's first retry to its end.",
		Buckets: []float64{.001, .002, .005, .01, .02, .05, .1, .2, .5, 1, 2, 5},
	})
)

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}
