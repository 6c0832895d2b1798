package mover

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	jobsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "cellshift_mover_jobs", Help: "Jobs that this mover holds.",
	})
	retriesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_mover_retries_total", Help: "Errors after which a job reconnected and resumed.",
	})
)
