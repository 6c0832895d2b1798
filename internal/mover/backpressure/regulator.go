// Package backpressure slows a tenant's heaviest writers when its cutover is due and the target cannot keep up with them.
//
// The rounds, or the costs of a running round's keys, show that the backlog does not shrink, which tables cause it, and how fast the target applies them. The regulator then
// sets a delay per row of those tables in the source's fence, and adjusts it until the log has half of that rate. It renews
// the delay four times a second, so the delay ends with its mover. No safety property depends on this package.
package backpressure

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/mover/delay"
	"github.com/cellshift/cellshift/internal/mover/progress"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	renewalInterval = 250 * time.Millisecond
	// stopTimeout bounds the attempt to end a delay, which otherwise expires.
	stopTimeout        = time.Second
	maxNamedTableCount = 3
)

// Config is what a Regulator needs from its run.
type Config struct {
	Source *pg.Pool
	Lease  fence.Lease
	// RoundTrip is that to the more distant cell.
	RoundTrip time.Duration
	// ConnectionCount is the most that a round uses.
	ConnectionCount  int
	GetSpecification func() *cellshiftv1.Replication
	// GetReceivedCounts returns the number of the tenant's logged changes so far, by table.
	GetReceivedCounts func() map[uint32]int
	// GetTable returns a table's name and the current cost of its keys. The name is "" for a table that the source no longer has.
	GetTable func(tableOID uint32) (name string, keyDuration time.Duration)
	Delays   *delay.Limiter
	Status   *progress.Status
	Logger   *slog.Logger
}

// Regulator applies the back-pressure of one run. It is safe for concurrent use.
type Regulator struct {
	config Config
	wake   chan struct{}

	mutex  sync.Mutex
	policy policy
	// isDue is true if the latest round has found that the move could cut over without its backlog.
	isDue bool
	// total is how long the move has delayed writes, also under earlier movers.
	total time.Duration
	// running is nil between rounds. runningSample is from its start.
	running       *Round
	runningSample sample
}

// NewRegulator reads the move's earlier delays through source. The result delays nothing until Serve is called.
func NewRegulator(ctx context.Context, config Config, source *pgx.Conn) (*Regulator, error) {
	previous, total, err := fence.GetWriteDelay(ctx, source, config.Lease.Tenant)
	if err != nil {
		return nil, err
	}
	regulator := &Regulator{config: config, wake: make(chan struct{}, 1), total: total}
	regulator.policy = policy{roundTrip: config.RoundTrip, connectionCount: config.ConnectionCount, roundSample: regulator.takeSample(), hasBeenOverloaded: total > 0}
	if previous.RowDelay > 0 { // Its mover has failed. The first round has the whole backlog, and can take minutes.
		regulator.policy.resumeDelay(previous, func(tableOID uint32) string {
			name, _ := config.GetTable(tableOID)
			return name
		})
		regulator.isDue = true
		regulator.wake <- struct{}{}
	}
	regulator.reportDelay(fence.WriteDelay{}, total)
	return regulator, nil
}

func (regulator *Regulator) takeSample() sample {
	return sample{counts: regulator.config.GetReceivedCounts(), time: time.Now()}
}

// describeTables completes the tables of round, which have only an OID and a KeyCount, and omits the dropped ones.
func (regulator *Regulator) describeTables(round Round) Round {
	var tables []TableChanges
	for _, table := range round.Tables {
		if table.Name, table.KeyDuration = regulator.config.GetTable(table.OID); table.Name != "" {
			tables = append(tables, table)
		}
	}
	round.Tables = tables
	return round
}

// BeginRound lets the regulator act before round has ended. isDue is false while the move must first finish its copy, or may not pause writes.
func (regulator *Regulator) BeginRound(round Round, isDue bool) {
	regulator.mutex.Lock()
	defer regulator.mutex.Unlock()
	regulator.running, regulator.runningSample, regulator.isDue = &round, regulator.takeSample(), regulator.isDue || isDue
}

// EndRound follows BeginRound, and returns why no attempt should follow that round, or "".
func (regulator *Regulator) EndRound(duration time.Duration, isComplete, isDue bool) (waitDescription string) {
	regulator.mutex.Lock()
	defer regulator.mutex.Unlock()
	round := regulator.describeTables(*regulator.running)
	round.Duration, round.IsComplete = duration, isComplete
	regulator.policy.recordRound(round, regulator.takeSample())
	regulator.running, regulator.isDue = nil, isDue
	if regulator.policy.isBehind {
		select {
		case regulator.wake <- struct{}{}:
		default:
		}
	}
	return regulator.describeWait()
}

// IsDelaying reports whether writes are delayed now.
func (regulator *Regulator) IsDelaying() bool {
	regulator.mutex.Lock()
	defer regulator.mutex.Unlock()
	return regulator.policy.rowDelay > 0
}

// isCutoverDue and the next three methods require regulator.mutex.
func (regulator *Regulator) isCutoverDue() bool {
	return regulator.isDue && regulator.config.GetSpecification().GetCutoverAllowed()
}

func (regulator *Regulator) getLimit() time.Duration {
	return regulator.config.GetSpecification().GetMaxBackPressure().AsDuration()
}

func (regulator *Regulator) hasTimeLeft() bool {
	return regulator.total+renewalInterval <= regulator.getLimit()
}

// describeWait completes "waiting for", or returns "".
func (regulator *Regulator) describeWait() string {
	if !regulator.policy.isBehind || !regulator.isCutoverDue() {
		return ""
	}
	names := regulator.policy.listTableNames()
	if len(names) > maxNamedTableCount {
		names = append(names[:maxNamedTableCount], fmt.Sprintf("and %d more tables", len(names)-maxNamedTableCount))
	}
	description := fmt.Sprintf("the target to catch up with the writes to %s: a round takes %s", strings.Join(names, ", "), regulator.policy.roundDuration.Round(time.Millisecond))
	const remedy = "Suspend or slow the work that writes there, or give the target faster storage"
	formatCommand := func(flags ...string) string {
		return textformat.FormatCommand("move limits", string(regulator.config.Lease.Tenant), flags...)
	}
	switch limit := regulator.getLimit(); {
	case limit == 0:
		return fmt.Sprintf("%s. %s, or allow back-pressure: `%s`", description, remedy, formatCommand("--no-back-pressure=false"))
	case !regulator.hasTimeLeft():
		return fmt.Sprintf("%s, and the move has used its %s of back-pressure. %s, or allow more: `%s`", description, limit, remedy, formatCommand("--max-back-pressure", (2*limit).String()))
	case time.Now().Before(regulator.policy.ineffectiveUntil):
		return fmt.Sprintf("%s, and a delay of %s per transaction has not sufficed. %s", description, fence.MaxWriteDelay, remedy)
	}
	return description + ", and back-pressure delays those writes"
}

// Serve returns when ctx ends, or with transfer.ErrUnmovable when an overload without back-pressure has outlasted the move's timeout.
func (regulator *Regulator) Serve(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-regulator.wake:
		case <-time.After(adjustmentInterval):
		}
		if err := regulator.serveOverload(ctx); err != nil {
			return err
		}
	}
}

func (regulator *Regulator) serveOverload(ctx context.Context) error {
	for {
		writeDelay, waitDescription := regulator.adjustDelay()
		var err error
		switch {
		case writeDelay.RowDelay > 0:
			err = regulator.delayWrites(ctx, writeDelay)
		case waitDescription != "":
			if err = regulator.config.Delays.RecordWait(delay.KindOther, waitDescription, time.Now()); err == nil {
				err = pg.Sleep(ctx, renewalInterval)
			}
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (regulator *Regulator) adjustDelay() (writeDelay fence.WriteDelay, waitDescription string) {
	regulator.mutex.Lock()
	defer regulator.mutex.Unlock()
	current := regulator.takeSample()
	if regulator.running != nil {
		regulator.policy.recordRunningRound(regulator.describeTables(*regulator.running), regulator.runningSample, current)
	}
	writeDelay, waitDescription = regulator.policy.adjustDelay(current, regulator.isCutoverDue() && regulator.hasTimeLeft()), regulator.describeWait()
	if regulator.running != nil && waitDescription != "" {
		regulator.config.Status.SetWaitingFor(waitDescription)
	}
	return writeDelay, waitDescription
}

// delayWrites applies writeDelay, and its adjustments, until there is none.
func (regulator *Regulator) delayWrites(ctx context.Context, writeDelay fence.WriteDelay) error {
	config := regulator.config
	config.Logger.Info("back-pressure has begun", "row_delay", writeDelay.RowDelay)
	delayingJobsGauge.Inc()
	defer delayingJobsGauge.Dec()
	defer regulator.stopDelay(ctx)
	return config.Source.Use(ctx, func(conn *pgx.Conn) error {
		for ; writeDelay.RowDelay > 0; writeDelay, _ = regulator.adjustDelay() {
			if err := regulator.setDelay(ctx, conn, writeDelay); err != nil {
				return err
			}
			if err := fence.WatchBlockingWriters(ctx, conn, config.Lease.Tenant, renewalInterval); err != nil {
				return err
			}
		}
		return nil
	})
}

func (regulator *Regulator) stopDelay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	err := regulator.config.Source.Use(ctx, func(conn *pgx.Conn) error { return regulator.setDelay(ctx, conn, fence.WriteDelay{}) })
	if err != nil {
		regulator.reportDelay(fence.WriteDelay{}, 0)
	}
	regulator.config.Logger.Info("back-pressure has ended", "error", err)
}

func (regulator *Regulator) setDelay(ctx context.Context, conn *pgx.Conn, writeDelay fence.WriteDelay) error {
	total, err := fence.SetWriteDelay(ctx, conn, regulator.config.Lease, writeDelay)
	if err == nil {
		regulator.reportDelay(writeDelay, total)
	}
	return err
}

// reportDelay ignores a total below the known one, as after a cutover has deleted the record.
func (regulator *Regulator) reportDelay(writeDelay fence.WriteDelay, total time.Duration) {
	regulator.mutex.Lock()
	defer regulator.mutex.Unlock()
	total = max(total, regulator.total)
	delaySecondsCounter.Add((total - regulator.total).Seconds())
	regulator.total = total
	report := &cellshiftv1.BackPressure{RowDelayMs: writeDelay.RowDelay.Seconds() * 1000, TotalMs: total.Milliseconds()}
	if writeDelay.RowDelay > 0 {
		report.Tables = regulator.policy.listTableNames()
	}
	regulator.config.Status.SetBackPressure(report)
}
