package progress

import (
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// Rates are averaged over at least rateWindow and minRateSamples changes of the counts.
// The counts advance by whole chunks, and a throttled chunk can take a minute.
const (
	rateWindow     = 5 * time.Second
	minRateSamples = 8
)

type progressCounts struct{ rowCount, byteCount, verifiedChunks int64 }

type rateSample struct {
	progressCounts
	at time.Time
}

// rateMeter derives rates from successive reports of a job's progress.
type rateMeter struct{ samples []rateSample }

// addRates sets the rates and the estimated time left.
func (meter *rateMeter) addRates(progress *cellshiftv1.Progress, now time.Time) {
	for len(meter.samples) > minRateSamples && now.Sub(meter.samples[1].at) > rateWindow {
		meter.samples = meter.samples[1:]
	}
	counts := progressCounts{progress.GetRowsCopied(), progress.GetBytesCopied(), progress.GetChunksVerified()}
	if len(meter.samples) == 0 || meter.samples[len(meter.samples)-1].progressCounts != counts {
		meter.samples = append(meter.samples, rateSample{counts, now})
	}
	oldest := meter.samples[0]
	seconds := now.Sub(oldest.at).Seconds()
	if seconds == 0 {
		return
	}
	isCopying := progress.GetChunksCopied() < progress.GetChunksTotal()
	if isCopying {
		progress.RowsPerSecond = float64(counts.rowCount-oldest.rowCount) / seconds
		progress.BytesPerSecond = float64(counts.byteCount-oldest.byteCount) / seconds
	}
	if verified := counts.verifiedChunks - oldest.verifiedChunks; !isCopying && verified > 0 {
		progress.EtaSeconds = float64(progress.GetChunksTotal()-counts.verifiedChunks) * seconds / float64(verified)
	} else if progress.GetRowsPerSecond() > 0 {
		progress.EtaSeconds = float64(progress.GetRowsEstimated()-counts.rowCount) / progress.GetRowsPerSecond()
	}
}
