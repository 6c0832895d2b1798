package standby

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	readsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_mover_standby_copies_total", Help: "Chunks, or batches of small tables, that were copied from a standby.",
	})
	suspensionsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_mover_standby_suspensions_total", Help: "Times that a standby lagged or failed, so that chunks were read elsewhere.",
	})
)
