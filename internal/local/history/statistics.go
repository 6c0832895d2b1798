package history

import (
	"maps"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Summary describes a set of operations.
type Summary struct {
	Writes, Reads Latency // Of short writes and plain reads.
	// LongWriteCount counts the acknowledged writes of ClassLongWrite.
	LongWriteCount int64
	RefusedCount   int64
	UnknownCount   int64
	ErrorCounts    map[string]int64 // By SQLSTATE, or "connection".
}

// Latency describes the times from the intended start of requests to their responses.
type Latency struct {
	Count          int64 // Acknowledged operations; the percentiles are theirs.
	P50, P99, P999 time.Duration
	// Max is the longest stall. Failed operations count too, and a retry keeps its
	// intended start, so Max covers a period in which every request fails quickly.
	Max time.Duration
}

// Statistics accumulates operations in constant memory.
type Statistics struct {
	writes, reads              distribution
	longWriteCount             int64
	refusedCount, unknownCount int64
	errorCounts                map[string]int64
}

type distribution struct {
	microseconds *hdrhistogram.Histogram
	maximum      time.Duration
}

// NewStatistics returns the statistics of no operations.
func NewStatistics() *Statistics {
	newDistribution := func() distribution {
		return distribution{microseconds: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
	}
	return &Statistics{writes: newDistribution(), reads: newDistribution(), errorCounts: map[string]int64{}}
}

// Add counts one operation.
func (statistics *Statistics) Add(operation Operation) {
	switch {
	case operation.IsPlainRead():
		statistics.reads.addOperation(operation)
	case operation.IsShortWrite():
		statistics.writes.addOperation(operation)
	case operation.isAcknowledgedWrite():
		statistics.longWriteCount++
	}
	switch operation.Outcome {
	case OutcomeAcknowledged:
		return
	case OutcomeRefused:
		statistics.refusedCount++
	case OutcomeUnknown:
		statistics.unknownCount++
	}
	statistics.errorCounts[operation.Error.String()]++
}

// GetSummary returns the counts and percentiles of the operations added so far.
func (statistics *Statistics) GetSummary() Summary {
	return Summary{
		Writes:         statistics.writes.getLatency(),
		Reads:          statistics.reads.getLatency(),
		LongWriteCount: statistics.longWriteCount,
		RefusedCount:   statistics.refusedCount,
		UnknownCount:   statistics.unknownCount,
		ErrorCounts:    maps.Clone(statistics.errorCounts),
	}
}

func (latencies *distribution) addOperation(operation Operation) {
	latencies.maximum = max(latencies.maximum, operation.GetLatency())
	if operation.Outcome == OutcomeAcknowledged {
		// RecordValue fails only for a value outside the histogram's range.
		_ = latencies.microseconds.RecordValue(min(operation.GetLatency(), time.Hour).Microseconds())
	}
}

func (latencies *distribution) getLatency() Latency {
	getPercentile := func(percentile float64) time.Duration {
		return time.Duration(latencies.microseconds.ValueAtPercentile(percentile)) * time.Microsecond
	}
	return Latency{
		Count: latencies.microseconds.TotalCount(),
		P50:   getPercentile(50), P99: getPercentile(99), P999: getPercentile(99.9),
		Max: latencies.maximum,
	}
}
