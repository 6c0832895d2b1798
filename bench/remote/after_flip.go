package main

import (
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
)

// periodStalls describes the tenant's latencies over one period, in milliseconds.
type periodStalls struct {
	ReadP99MS, ReadMaxMS, WriteP99MS, WriteMaxMS float64
}

// listStallsAfterFlips reads the closed log. The first element is the control.
func (tenant *movingTenant) listStallsAfterFlips() (stalls []periodStalls, err error) {
	starts := append([]time.Duration{tenant.firstMoveTime - tenant.afterFlip}, tenant.flipTimes...)
	statistics := make([]*history.Statistics, len(starts))
	for index := range statistics {
		statistics[index] = history.NewStatistics()
	}
	err = tenant.log.ForEach(func(operation history.Operation) {
		for index, start := range starts {
			if operation.Group == tenant.cutovers.Clients.Index && operation.End >= start && operation.Intended < start+tenant.afterFlip {
				statistics[index].Add(operation)
			}
		}
	})
	for _, period := range statistics {
		summary := period.GetSummary()
		stalls = append(stalls, periodStalls{
			ReadP99MS: summary.Reads.P99.Seconds() * 1000, ReadMaxMS: summary.Reads.Max.Seconds() * 1000,
			WriteP99MS: summary.Writes.P99.Seconds() * 1000, WriteMaxMS: summary.Writes.Max.Seconds() * 1000,
		})
	}
	return stalls, err
}
