package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
)

// baselineDuration is the time before the first move with which its neighbours' latency is compared.
const baselineDuration = 30 * time.Second

// neighbourImpact has one cell's neighbours before and during the first tenant's first move.
type neighbourImpact struct {
	Before, During history.Summary
}

func measureImpacts(tenant *movingTenant, neighbours []*workload.Group) (impacts []neighbourImpact, err error) {
	if len(tenant.flipTimes) == 0 {
		return nil, nil
	}
	start, end := tenant.firstMoveStart, tenant.flipTimes[0]
	before, during := map[history.GroupIndex]*history.Statistics{}, map[history.GroupIndex]*history.Statistics{}
	for _, group := range neighbours {
		before[group.Index], during[group.Index] = history.NewStatistics(), history.NewStatistics()
	}
	err = tenant.log.ForEach(func(operation history.Operation) {
		switch {
		case before[operation.Group] == nil || operation.Intended < start-min(baselineDuration, start*2/3) || operation.Intended > end:
		case operation.Intended < start:
			before[operation.Group].Add(operation)
		default:
			during[operation.Group].Add(operation)
		}
	})
	for index, group := range neighbours {
		impact := neighbourImpact{before[group.Index].GetSummary(), during[group.Index].GetSummary()}
		slog.Info("neighbours before and during the move", "cell", getCellName(history.CellIndex(index)),
			"write_p99", formatChange(impact.Before.Writes.P99, impact.During.Writes.P99), "write_p50", formatChange(impact.Before.Writes.P50, impact.During.Writes.P50),
			"read_p99", formatChange(impact.Before.Reads.P99, impact.During.Reads.P99))
		impacts = append(impacts, impact)
	}
	return impacts, err
}

func formatChange(before, during time.Duration) string {
	return fmt.Sprintf("%v to %v (%.2f)", before, during, during.Seconds()/before.Seconds())
}
