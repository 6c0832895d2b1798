// Package latency carries the request latency of each cell's clients from the routers to the movers' throttles.
//
// A router's Recorder counts requests, a controller's Aggregator adds up the routers' reports, and a mover's
// Receiver adds up the controllers'. All of it is advisory: a lost report is a smaller sample.
package latency

import (
	"math"
	"slices"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const (
	minLatency       = 16 * time.Microsecond
	bucketsPerOctave = 8
	// bucketCount reaches 33 s. The first and the last bucket also count what lies beyond them.
	bucketCount = 21 * bucketsPerOctave
)

// Histogram counts requests in logarithmic buckets. A count is fractional after Scale.
type Histogram [bucketCount]float64

// getPosition returns the fractional bucket index of duration.
func getPosition(duration time.Duration) float64 {
	return min(bucketsPerOctave*math.Log2(float64(max(duration, minLatency))/float64(minLatency)), bucketCount-1)
}

// Record counts one request.
func (histogram *Histogram) Record(duration time.Duration) { histogram[int(getPosition(duration))]++ }

// Add adds the counts of other, multiplied by weight.
func (histogram *Histogram) Add(other *Histogram, weight float64) {
	for index, count := range other {
		histogram[index] += weight * count
	}
}

// Scale multiplies every count by weight.
func (histogram *Histogram) Scale(weight float64) { histogram.Add(histogram, weight-1) }

// GetCount returns the number of requests.
func (histogram *Histogram) GetCount() (total float64) {
	for _, count := range histogram {
		total += count
	}
	return total
}

// CountAbove returns the number of requests slower than threshold, interpolated within its bucket.
func (histogram *Histogram) CountAbove(threshold time.Duration) float64 {
	index, fraction := math.Modf(getPosition(threshold))
	total := (1 - fraction) * histogram[int(index)]
	for _, count := range histogram[int(index)+1:] {
		total += count
	}
	return total
}

// GetQuantile is the inverse of CountAbove, for a quantile between 0 and 1. It returns 0 without requests.
func (histogram *Histogram) GetQuantile(quantile float64) time.Duration {
	remaining := quantile * histogram.GetCount()
	for index, count := range histogram {
		if count > 0 && remaining <= count {
			return time.Duration(float64(minLatency) * math.Exp2((float64(index)+remaining/count)/bucketsPerOctave))
		}
		remaining -= count
	}
	return 0
}

func (histogram *Histogram) encodeCounts() *cellshiftv1.LatencyHistogram {
	first, end := slices.IndexFunc(histogram[:], func(count float64) bool { return count > 0 }), bucketCount
	if first < 0 {
		return nil
	}
	for histogram[end-1] <= 0 {
		end--
	}
	return &cellshiftv1.LatencyHistogram{FirstBucket: int32(first), Counts: slices.Clone(histogram[first:end])} //nolint:gosec // Below bucketCount.
}

// decodeCounts ignores a bucket that does not exist, and a count that no router can have measured.
func decodeCounts(message *cellshiftv1.LatencyHistogram) (histogram Histogram) {
	for offset, count := range message.GetCounts() {
		if index := int(message.GetFirstBucket()) + offset; index >= 0 && index < bucketCount && count > 0 && count < math.MaxInt64 {
			histogram[index] = count
		}
	}
	return histogram
}

// Class separates requests whose latencies have different causes.
type Class int

// The classes of requests. Only a commit waits for the WAL's flush and for a synchronous standby.
const (
	ClassStatement Class = iota
	ClassCommit
	ClassCount
)

// Requests has a histogram for each Class.
type Requests [ClassCount]Histogram

// Add adds the counts of other, multiplied by weight.
func (requests *Requests) Add(other *Requests, weight float64) {
	for class := range requests {
		requests[class].Add(&other[class], weight)
	}
}

// GetCount returns the number of requests of all classes.
func (requests *Requests) GetCount() float64 {
	return requests[ClassStatement].GetCount() + requests[ClassCommit].GetCount()
}

func (requests *Requests) encodeRequests() *cellshiftv1.RequestLatency {
	return &cellshiftv1.RequestLatency{Statements: requests[ClassStatement].encodeCounts(), Commits: requests[ClassCommit].encodeCounts()}
}

func decodeRequests(message *cellshiftv1.RequestLatency) *Requests {
	return &Requests{ClassStatement: decodeCounts(message.GetStatements()), ClassCommit: decodeCounts(message.GetCommits())}
}
