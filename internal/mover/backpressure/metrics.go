package backpressure

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	delayingJobsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "cellshift_mover_back_pressure_jobs", Help: "Moves that delay their tenant's heaviest writers now.",
	})
	delaySecondsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_mover_back_pressure_seconds_total", Help: "Time for which moves have delayed writers.",
	})
)
