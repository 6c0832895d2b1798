//go:build linux

package faults

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// counters adds up events by name, across clusters.
type counters struct {
	mutex  sync.Mutex
	counts map[string]int64
}

func (c *counters) add(name string, count int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[string]int64{}
	}
	c.counts[name] += count
}

func (c *counters) String() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var rows [][]string
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		rows = append(rows, []string{name, strconv.FormatInt(c.counts[name], 10)})
	}
	return formatTable([]string{"EVENT", "COUNT"}, rows)
}

func formatTable(header []string, rows [][]string) string {
	var table strings.Builder
	textformat.WriteTable(&table, header, rows)
	return "\n" + table.String()
}

// trial is a period, on the history's clock, that contains one fault.
type trial struct {
	label      string
	start, end time.Duration
	// maxWait is the longest time from sending a write to its response.
	maxWait time.Duration
	// maxGap is the longest time without an acknowledged write.
	maxGap time.Duration
}

// measureTrials fills in the trials' figures from the closed history of one group of clients.
func (e *environment) measureTrials(trials []*trial, group history.GroupIndex) {
	acknowledgements := make([][]time.Duration, len(trials))
	require.NoError(e.t, e.traffic.Log.ForEach(func(operation history.Operation) {
		if operation.Group != group || !operation.IsShortWrite() {
			return
		}
		for index, trial := range trials {
			if operation.End < trial.start || operation.Start > trial.end {
				continue
			}
			trial.maxWait = max(trial.maxWait, operation.End-operation.Start)
			if operation.Outcome == history.OutcomeAcknowledged {
				acknowledgements[index] = append(acknowledgements[index], operation.End)
			}
		}
	}))
	for index, trial := range trials {
		times := append([]time.Duration{trial.start, trial.end}, acknowledgements[index]...)
		slices.Sort(times)
		for position := 1; position < len(times); position++ {
			trial.maxGap = max(trial.maxGap, times[position]-times[position-1])
		}
	}
}

// formatTrials returns a table with one row for each label.
func formatTrials(trials []*trial) string {
	var labels []string
	waits, gaps := map[string][]time.Duration{}, map[string][]time.Duration{}
	for _, trial := range trials {
		if waits[trial.label] == nil {
			labels = append(labels, trial.label)
		}
		waits[trial.label], gaps[trial.label] = append(waits[trial.label], trial.maxWait), append(gaps[trial.label], trial.maxGap)
	}
	var rows [][]string
	for _, label := range labels {
		rows = append(rows, []string{label, strconv.Itoa(len(waits[label])), formatDistribution(waits[label]), formatDistribution(gaps[label])})
	}
	return formatTable([]string{"STEP", "TRIALS", "LONGEST WRITE WAIT ms (min/median/max)", "LONGEST GAP ms (min/median/max)"}, rows)
}

func formatDistribution(durations []time.Duration) string {
	slices.Sort(durations)
	return fmt.Sprintf("%d / %d / %d", durations[0].Milliseconds(), durations[len(durations)/2].Milliseconds(), durations[len(durations)-1].Milliseconds())
}
