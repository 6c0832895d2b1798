package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/bench/internal/machine"
	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/history"
)

// tailFraction of a phase's work is done when its tail begins.
const tailFraction = 0.9

// breakdown formats where the first move's time went, as Markdown tables.
type breakdown struct {
	*measurements
	phases       map[string]*phaseRecord
	machines     *machine.Monitor
	machineNames []string
	content      bytes.Buffer
}

// part is a phase, its first 90% or its tail.
type part struct {
	measure.Period
	name  string
	phase *phaseRecord // nil for the control.
}

func (breakdown *breakdown) writeFile(path string) error {
	breakdown.addProgress()
	if err := breakdown.addRouters(); err != nil {
		return err
	}
	breakdown.addLatencies()
	breakdown.addMachines()
	breakdown.addWaits()
	return os.WriteFile(path, breakdown.content.Bytes(), 0o600)
}

func (breakdown *breakdown) addHeader(columns ...string) {
	fmt.Fprintf(&breakdown.content, "\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

func (breakdown *breakdown) addRow(format string, arguments ...any) {
	fmt.Fprintf(&breakdown.content, "| "+format+" |\n", arguments...)
}

// listPhaseNames includes the control, and is in order of time.
func (breakdown *breakdown) listPhaseNames() []string {
	periods := breakdown.experiment.Phases
	return slices.SortedFunc(maps.Keys(periods), func(a, b string) int { return cmp.Compare(periods[a].Start, periods[b].Start) })
}

func (breakdown *breakdown) listParts() (parts []part) {
	for _, name := range breakdown.listPhaseNames() {
		period, phase := breakdown.experiment.Phases[name], breakdown.phases[name]
		if counters := phaseCounters[name]; len(counters) == 0 || phase.getTotal(counters[0]) == 0 {
			parts = append(parts, part{period, name, phase})
		} else {
			tail := phase.getTimeOf(counters[0], tailFraction)
			parts = append(parts, part{measure.Period{Start: period.Start, End: tail}, name + " to 90%", phase}, part{measure.Period{Start: tail, End: period.End}, name + ", tail", phase})
		}
	}
	return parts
}

func (breakdown *breakdown) addProgress() {
	breakdown.addHeader("Phase", "Start, s", "Duration, s", "Units", "Half, s", "90%, s", "Last, s", "The last ones, s")
	for _, name := range breakdown.listPhaseNames()[1:] {
		phase := breakdown.phases[name]
		prefix := fmt.Sprintf("%s | %.0f | %.0f", name, (phase.Start - breakdown.experiment.Moving.Start).Seconds(), phase.GetDuration().Seconds())
		if len(phaseCounters[name]) == 0 {
			breakdown.addRow("%s | | | | |", prefix)
		}
		for _, counter := range phaseCounters[name] {
			getSeconds := func(fraction float64) float64 { return (phase.getTimeOf(counter, fraction) - phase.Start).Seconds() }
			lastOnes := ""
			if counter == "tables verified" {
				lastOnes = measure.FormatLargest(phase.getTableSeconds(), 5)
			}
			breakdown.addRow("%s | %s %s | %.0f | %.0f | %.0f | %s", prefix, humanize.Comma(phase.getTotal(counter)), counter, getSeconds(0.5), getSeconds(tailFraction), getSeconds(1), lastOnes)
			prefix = "| |"
		}
	}
}

// addRouters takes the target's first acknowledgement of the tenant's writes as the flip, so that only the clients' clock is used.
func (breakdown *breakdown) addRouters() error {
	forEachWrite := func(visit func(history.Operation)) error {
		return breakdown.experiment.Log.ForEach(func(operation history.Operation) {
			if operation.Group == breakdown.experiment.Clients.Index && operation.IsShortWrite() && operation.Outcome == history.OutcomeAcknowledged {
				visit(operation)
			}
		})
	}
	flip, delays := time.Duration(math.MaxInt64), map[uint16]time.Duration{}
	if err := forEachWrite(func(write history.Operation) {
		if write.Found && write.Cell == measure.TargetCell {
			flip = min(flip, write.End)
		}
	}); err != nil {
		return err
	}
	err := forEachWrite(func(write history.Operation) {
		if write.Start <= flip && write.End >= flip {
			delays[write.Router] = max(delays[write.Router], write.End-flip)
		}
	})
	if durations := slices.Collect(maps.Values(delays)); len(durations) > 0 {
		breakdown.addRow("flip | %.0f | | %d routers that held a write, from the target's first response | %.3f | %.3f | %.3f |", (flip - breakdown.experiment.Moving.Start).Seconds(), len(durations),
			harness.GetPercentile(durations, 50).Seconds(), harness.GetPercentile(durations, 100*tailFraction).Seconds(), slices.Max(durations).Seconds())
	}
	return err
}

func (breakdown *breakdown) addLatencies() {
	breakdown.addHeader("Median, p99, maximum in ms", "Tenant's writes", "Tenant's reads", "Source's other writes", "Source's other reads", "Target's other writes", "Target's other reads")
	_, prefixes := breakdown.experiment.ListGroups()
	for _, name := range breakdown.listPhaseNames() {
		columns := []string{name}
		for _, prefix := range prefixes {
			for _, kind := range []string{"write", "read"} {
				figure := name + "_" + prefix + kind
				columns = append(columns, fmt.Sprintf("%.1f, %.0f, %.0f", breakdown.figures[figure+"_p50_ms"], breakdown.figures[figure+"_p99_ms"], breakdown.figures[figure+"_max_ms"]))
			}
		}
		breakdown.addRow("%s", strings.Join(columns, " | "))
	}
}

func (breakdown *breakdown) addMachines() {
	breakdown.addHeader("Machine", "Phase", "User, system, I/O wait, idle, steal, %", "Disk: busy %, operations/s, MB/s read, written", "MB/s sent, received", "Least available GB", "Cores by program")
	for index, name := range breakdown.machineNames {
		for _, part := range breakdown.listParts() {
			if usage, isKnown := breakdown.machines.GetUsage(index, part.Start, part.End); isKnown {
				breakdown.addRow("%s | %s | %.0f, %.0f, %.0f, %.0f, %.0f | %.0f, %.0f, %.0f, %.0f | %.0f, %.0f | %.1f | %s", name, part.name,
					100*usage.User, 100*usage.System, 100*usage.IOWait, 100*usage.Idle, 100*usage.Steal,
					100*usage.DiskBusy, usage.DiskOperations, usage.ReadBytes/humanize.MByte, usage.WrittenBytes/humanize.MByte,
					usage.SentBytes/humanize.MByte, usage.ReceivedBytes/humanize.MByte, usage.MinAvailableBytes/humanize.GByte, measure.FormatLargest(usage.ProgramCores, 5))
			}
		}
	}
}

func (breakdown *breakdown) addWaits() {
	const maxCount = 4
	breakdown.addHeader("Phase", "The move waits for: fraction of the time", "Source: Cellshift's sessions", "Source: other processes", "Target: Cellshift's sessions", "Target: other processes")
	for _, part := range breakdown.listParts() {
		columns := []string{part.name, ""}
		if part.phase != nil {
			columns[1] = measure.FormatLargest(part.phase.getWaits(part.Period), maxCount)
		}
		for _, cell := range []history.CellIndex{measure.SourceCell, measure.TargetCell} {
			own, other := map[string]float64{}, map[string]float64{}
			for activity, count := range breakdown.cells.GetActivities(cell, part.Period) {
				if name, isOwn := strings.CutPrefix(activity, "cellshift "); isOwn {
					own[name] = count
				} else {
					other[name] = count
				}
			}
			columns = append(columns, measure.FormatLargest(own, maxCount), measure.FormatLargest(other, maxCount))
		}
		breakdown.addRow("%s", strings.Join(columns, " | "))
	}
}
