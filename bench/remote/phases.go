package main

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/bench/internal/measure"
)

// controlPhase is the source's control, which precedes the move.
const controlPhase = "control"

// phaseCounters names the units of work of each phase. The first divides the phase into its first 90% and its tail.
var phaseCounters = map[string][]string{
	"copy":  {"rows copied", "chunks verified", "tables verified"},
	"audit": {"chunks audited"},
	"purge": {"rows deleted"},
}

// numberPattern matches the figures in a reason to wait, but not the number in a cell's name.
var numberPattern = regexp.MustCompile(`(^| )\d[\d.,]*`)

// phaseRecord has what the polls of a move have shown during one phase.
type phaseRecord struct {
	measure.Period
	polls []poll
	// tableEnds has the time of the last poll at which each table had an unverified chunk.
	tableEnds map[string]time.Duration
}

type poll struct {
	time     time.Duration
	counters map[string]int64
	wait     string
}

// recordPhase extends the phase that move is in, if it is the tenant's first move.
func (tenant *movingTenant) recordPhase(move *cellshiftv1.Move) {
	if tenant.firstMoveID == "" && move.GetPhase() < cellshiftv1.Phase_PHASE_MOVED {
		tenant.firstMoveID = move.GetId()
	}
	name := getPhaseName(move)
	if name == "" || move.GetId() != tenant.firstMoveID {
		return
	}
	now := tenant.log.GetTime()
	if tenant.phases == nil {
		tenant.phases = map[string]*phaseRecord{}
	}
	if tenant.phases[name] == nil {
		tenant.phases[name] = &phaseRecord{Period: measure.Period{Start: now}, tableEnds: map[string]time.Duration{}}
	}
	tenant.phases[name].addPoll(now, move)
}

// getPhaseName returns "" unless move has work. The copy includes its verification.
func getPhaseName(move *cellshiftv1.Move) string {
	isRunning := func(audit *cellshiftv1.CopyAudit) bool {
		return audit.GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING
	}
	switch phase := move.GetPhase(); {
	case phase == cellshiftv1.Phase_PHASE_PREFLIGHT:
		return "preflight"
	case phase == cellshiftv1.Phase_PHASE_COPYING || phase == cellshiftv1.Phase_PHASE_VERIFYING:
		return "copy"
	case phase == cellshiftv1.Phase_PHASE_READY || phase == cellshiftv1.Phase_PHASE_CUTOVER:
		return "ready"
	case slices.ContainsFunc(move.GetCopyAudits(), isRunning):
		return "audit"
	case phase == cellshiftv1.Phase_PHASE_PURGING:
		return "purge"
	}
	return ""
}

func (phase *phaseRecord) addPoll(now time.Duration, move *cellshiftv1.Move) {
	progress, wait := move.GetProgress(), move.GetWaitingFor()
	if getPhaseName(move) == "audit" { // The reverse job runs it.
		progress, wait = move.GetReverse().GetProgress(), move.GetReverse().GetProgress().GetWaitingFor()
	}
	counters := map[string]int64{
		"rows copied": progress.GetRowsCopied(), "chunks verified": progress.GetChunksVerified(),
		"chunks audited": progress.GetChunksAudited(), "rows deleted": progress.GetRowsDeleted(),
	}
	for _, table := range progress.GetTables() {
		if table.GetChunksVerified() < table.GetChunksTotal() {
			phase.tableEnds[table.GetTable()] = now
		} else {
			counters["tables verified"]++
		}
	}
	wait, _, _ = strings.Cut(cmp.Or(wait, progress.GetGate()), "transaction of pid")
	wait = numberPattern.ReplaceAllString(wait, "${1}N")
	if wait == "" && progress.GetBottleneck() != cellshiftv1.Bottleneck_BOTTLENECK_UNSPECIFIED {
		wait = progress.GetBottleneck().String() + " " + progress.GetBottleneckCell()
	}
	phase.End, phase.polls = now, append(phase.polls, poll{now, counters, wait})
}

// getTotal returns the highest value of a counter.
func (phase *phaseRecord) getTotal(counter string) (total int64) {
	for _, poll := range phase.polls {
		total = max(total, poll.counters[counter])
	}
	return total
}

// getTimeOf returns the time of the first poll at which a counter had reached fraction of its total.
func (phase *phaseRecord) getTimeOf(counter string, fraction float64) time.Duration {
	threshold := fraction * float64(phase.getTotal(counter))
	return phase.polls[slices.IndexFunc(phase.polls, func(poll poll) bool { return float64(poll.counters[counter]) >= threshold })].time
}

// getWaits returns the fraction of the polls in period that named each reason to wait.
func (phase *phaseRecord) getWaits(period measure.Period) map[string]float64 {
	polls := slices.DeleteFunc(slices.Clone(phase.polls), func(poll poll) bool { return !period.Contains(poll.time) })
	fractions := map[string]float64{}
	for _, poll := range polls {
		fractions[cmp.Or(poll.wait, "nothing")] += 1 / float64(len(polls))
	}
	return fractions
}

// getTableSeconds returns the time from the phase's start until each table was verified.
func (phase *phaseRecord) getTableSeconds() map[string]float64 {
	seconds := map[string]float64{}
	for table, end := range phase.tableEnds {
		seconds[table] = (end - phase.Start).Round(time.Second).Seconds()
	}
	return seconds
}
