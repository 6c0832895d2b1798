package throttle

import (
	"fmt"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// describeDecision returns the status of the jobs that wait for the budget of next.
func (loop *controlLoop) describeDecision(next decision, observed *window) Status {
	state, name := &loop.controller, loop.cell.name
	signal, cause := &state.classes[next.class], ""
	switch next.limit {
	case limitNone:
		return Status{}
	case limitStandby:
		return Status{Bottleneck: cellshiftv1.Bottleneck_BOTTLENECK_STANDBY_LAG, BottleneckCell: name,
			Reason: fmt.Sprintf("the throttle, to protect a standby of %s, which is %s behind", name, observed.standbyLag.Round(time.Millisecond))}
	case limitSteadyRate:
		cause = "it holds a steady rate"
	case limitMedian:
		cause = fmt.Sprintf("the median %s latency is %s, and was %s", classNames[next.class], formatLatency(signal.median.level), formatLatency(signal.median.baseline))
	case limitTail:
		cause = fmt.Sprintf("the %s latency often exceeds %s", classNames[next.class], formatLatency(signal.getSlowThreshold().Seconds()))
	case limitStalls:
		cause = fmt.Sprintf("at a higher rate, stalls raised the p99 of the %s latency to %s, above %s", classNames[state.stalls.class], formatLatency(state.stalls.tail.Seconds()), formatLatency(state.stalls.threshold.Seconds()))
		if !loop.settings.GetFlushesFileSystem() {
			cause += "; see `cellshift cell prepare`"
		}
	case limitActiveBackends:
		cause = fmt.Sprintf("they have %.1f active backends, and had %.1f", state.activeBackends.level, state.activeBackends.baseline)
	case limitPageReads:
		cause = fmt.Sprintf("the move reads %.0f MiB/s of pages", state.resources[resourcePageReads].getBulkRate()/(1<<20))
	case limitPageWrites:
		cause = fmt.Sprintf("the move evicts %.0f MiB/s of dirty pages from shared_buffers", state.resources[resourcePageWrites].getBulkRate()/(1<<20))
	case limitWAL:
		cause = fmt.Sprintf("the move writes %.0f MiB/s of WAL", state.resources[resourceWAL].getBulkRate()/(1<<20))
		if state.hasWritten && !observed.isSource && observed.maxWALRate < DefaultWALRate {
			cause += ", and the cell's settings allow no more; see `cellshift cell prepare`"
		}
	}
	return Status{Bottleneck: cellshiftv1.Bottleneck_BOTTLENECK_NEIGHBOUR_LATENCY, BottleneckCell: name, Reason: fmt.Sprintf("the throttle, to protect the clients of %s: %s", name, cause)}
}

func formatLatency(seconds float64) string { return fmt.Sprintf("%.1f ms", 1000*seconds) }
