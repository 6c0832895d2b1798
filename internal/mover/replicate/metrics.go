package replicate

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	appliedKeysCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_mover_applied_keys_total", Help: "Changed keys applied to targets, after coalescing.",
	})
	mismatchesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_mover_mismatches_total", Help: "Keys that verification found different on the target.",
	})
	checkpointViolationsCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_mover_ledger_violations_total", Help: "Verifications voided because the round ledgers of the two cells did not agree.",
	})
	roundSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "cellshift_mover_round_seconds", Help: "Duration of apply rounds.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
	})
)
