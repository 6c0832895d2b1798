package progress

import (
	"slices"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const (
	sampleInterval = time.Second
	// rateWindow is the time over which the displayed rates are averaged.
	rateWindow = 10 * time.Second
	// The time left uses the later half of the work so far, within these bounds. The lower one spans a checkpoint of the target, whose page images slow the copy.
	minEstimateWindow = 2 * time.Minute
	maxEstimateWindow = 15 * time.Minute
	// There is no estimate until the job has worked for minEstimateTime.
	minEstimateTime = time.Second
)

type rateSample struct {
	rowCount, byteCount int64
	percent             float64
	at                  time.Time
}

// rateMeter derives rates from successive reports of a job's progress.
type rateMeter struct {
	// samples begins with the last report before any progress.
	samples []rateSample
	start   time.Time
}

// addRates sets the rates and the estimated time left.
func (meter *rateMeter) addRates(progress *cellshiftv1.Progress, now time.Time) {
	current := rateSample{progress.GetRowsCopied(), progress.GetBytesCopied(), progress.GetPercentComplete(), now}
	if len(meter.samples) == 0 || current.percent == 100 || len(meter.samples) == 1 && current.percent <= meter.samples[0].percent {
		meter.samples, meter.start = append(meter.samples[:0], current), now
		return
	}
	if len(meter.samples) == 1 || now.Sub(meter.samples[len(meter.samples)-1].at) >= sampleInterval {
		meter.samples = append(meter.samples, current)
	}
	meter.samples = meter.samples[meter.findSample(now.Add(-min(max(now.Sub(meter.start)/2, minEstimateWindow), maxEstimateWindow))):]
	oldest, recent := meter.samples[0], meter.samples[meter.findSample(now.Add(-rateWindow))]
	if seconds := now.Sub(recent.at).Seconds(); seconds > 0 && progress.GetChunksCopied() < progress.GetChunksTotal() {
		progress.RowsPerSecond = max(0, float64(current.rowCount-recent.rowCount)/seconds)
		progress.BytesPerSecond = max(0, float64(current.byteCount-recent.byteCount)/seconds)
	}
	if rate := current.getPercentRate(oldest); rate > 0 && now.Sub(oldest.at) >= minEstimateTime {
		progress.EtaSeconds = (100 - current.percent) / rate
	}
}

// getPercentRate returns the percent per second since earlier.
func (sample rateSample) getPercentRate(earlier rateSample) float64 {
	return (sample.percent - earlier.percent) / max(sample.at.Sub(earlier.at), time.Millisecond).Seconds()
}

// findSample returns the index of the last sample that is not after timestamp, or 0.
func (meter *rateMeter) findSample(timestamp time.Time) int {
	index, _ := slices.BinarySearchFunc(meter.samples, timestamp.Add(1), func(sample rateSample, target time.Time) int { return sample.at.Compare(target) })
	return max(0, index-1)
}
