// Package measure has the measurements that bench/move and bench/remote share: the controls
// on both cells, the stalls of cutovers, the clients' errors and the cells' resource usage.
package measure

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/bench/internal/harness"
)

// Figures are the measurements of one run. A name ends with its unit.
type Figures map[string]float64

// FormatFigure rounds value to two decimals.
func FormatFigure(value float64) string {
	return strconv.FormatFloat(math.Round(value*100)/100, 'f', -1, 64)
}

// FormatLargest lists the maxCount largest of values with their names, without those that round to 0.
func FormatLargest(values map[string]float64, maxCount int) string {
	names := slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
	var elements []string
	for _, name := range names[:min(len(names), maxCount)] {
		if value := FormatFigure(values[name]); value != "0" {
			elements = append(elements, name+" "+value)
		}
	}
	return strings.Join(elements, ", ")
}

// ToMilliseconds converts duration to the unit of latency figures.
func ToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// AddDistribution adds the median, the 99th percentile and the maximum of durations, if there are any.
func (figures Figures) AddDistribution(name string, durations []time.Duration) {
	if len(durations) == 0 {
		return
	}
	for suffix, percentile := range map[string]float64{"_p50_ms": 50, "_p99_ms": 99, "_max_ms": 100} {
		figures[name+suffix] = ToMilliseconds(harness.GetPercentile(durations, percentile))
	}
}

// AddAttempts adds what Cellshift reports about the cutovers of moves, which have ended.
func (figures Figures) AddAttempts(moves []*cellshiftv1.Move) {
	var pauses []time.Duration
	var firstCommitCount, abortedCount float64
	for _, move := range moves {
		for index, attempt := range move.GetAttempts() {
			if !attempt.GetCommitted() || attempt.GetRolledBack() {
				abortedCount++
			} else if index == 0 {
				firstCommitCount++
			}
		}
		if move.GetPhase() >= cellshiftv1.Phase_PHASE_MOVED && move.GetPhase() <= cellshiftv1.Phase_PHASE_DONE {
			pauses = append(pauses, time.Duration(move.GetPauseMs()*float64(time.Millisecond)))
		}
	}
	figures["cutovers"], figures["first_attempts_committed"], figures["aborted_attempts"] = float64(len(pauses)), firstCommitCount, abortedCount
	figures.AddDistribution("pause", pauses)
}

func (figures Figures) addFlag(name string, isSet bool) {
	figures[name] = 0
	if isSet {
		figures[name] = 1
	}
}
