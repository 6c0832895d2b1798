package measure

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

// The cells of an experiment.
const (
	SourceCell history.CellIndex = 0
	TargetCell history.CellIndex = 1
)

// MaxControlRowCount bounds the size of workload.Dataset.ControlTenant.
const MaxControlRowCount = 500_000

var cellNames = [2]string{SourceCell: "source", TargetCell: "target"}

// Load describes the clients of an experiment.
type Load struct {
	Moving     workload.Clients
	Neighbours [2]workload.Clients // By cell.
	// ControlTenant is on the target, and takes the load of Moving by the access and the DSNs of the target's neighbours.
	ControlTenant history.TenantID
	// Each cell's control lasts for Window. It follows WarmUp, which a backlog can extend to three times its length.
	WarmUp, Window time.Duration
}

// Experiment is a load that has had a control on each cell.
type Experiment struct {
	// Cutovers has the moving tenants' clients.
	Cutovers
	Neighbours [2]*workload.Group // By cell.
	Controls   [2]Control         // By cell.
	// Moving is the period of the moves. Start sets its start, and the caller its end.
	Moving Period
	// Phases are parts of Moving that get percentiles of their own. Their names prefix the figures.
	Phases map[string]Period
}

// Control is a period without a move in which one cell has the moving tenants' load.
type Control struct {
	Period
	clients  *workload.Group
	schedule scheduleReport
}

// Start starts the neighbours, measures the control on the target, starts the moving tenants' clients, and measures the control on the source.
func Start(ctx context.Context, traffic *workload.Traffic, load Load) (_ *Experiment, err error) {
	experiment := &Experiment{Cutovers: Cutovers{Log: traffic.Log}}
	for cell, clients := range load.Neighbours {
		if experiment.Neighbours[cell], err = traffic.Start(ctx, clients); err != nil {
			return nil, err
		}
	}
	control, residents := load.Moving, load.Neighbours[TargetCell]
	control.Tenants, control.Access, control.DSNs = []history.TenantID{load.ControlTenant}, residents.Access, residents.DSNs
	if len(residents.Tenants) == 0 { // The target is empty.
		control = residents
	}
	if err := experiment.measureControl(ctx, traffic, load, TargetCell, control); err != nil {
		return nil, err
	}
	experiment.Controls[TargetCell].clients.Stop()
	if err := experiment.measureControl(ctx, traffic, load, SourceCell, load.Moving); err != nil {
		return nil, err
	}
	experiment.Clients, experiment.Moving.Start = experiment.Controls[SourceCell].clients, traffic.Log.GetTime()
	return experiment, nil
}

func (experiment *Experiment) measureControl(ctx context.Context, traffic *workload.Traffic, load Load, cell history.CellIndex, clients workload.Clients) (err error) {
	slog.Info("measuring the load without a move", "cell", cellNames[cell])
	control := &experiment.Controls[cell]
	if control.clients, err = traffic.Start(ctx, clients); err != nil {
		return err
	}
	groups := []scheduledClients{control.clients, experiment.Neighbours[SourceCell], experiment.Neighbours[TargetCell]}
	waitForBacklog(ctx, groups, load.WarmUp, 3*load.WarmUp)
	control.Start = traffic.Log.GetTime()
	control.schedule = watchSchedule(ctx, groups, load.Window)
	control.End = traffic.Log.GetTime()
	if control.schedule.isOverloaded {
		slog.Warn("OVERLOADED: clients are behind their schedule without a move, so the latencies are not meaningful",
			"control", cellNames[cell], "max_write_delay", control.schedule.maxWriteDelay, "max_read_delay", control.schedule.maxReadDelay)
	}
	return context.Cause(ctx)
}

// ListGroups returns the clients that run during the moves, with the names that prefix their figures.
func (experiment *Experiment) ListGroups() ([]*workload.Group, []string) {
	return slices.Concat([]*workload.Group{experiment.Clients}, experiment.Neighbours[:]), []string{"", "source_neighbour_", "target_neighbour_"}
}

// WaitForSchedule returns when minimum has passed and no group has a backlog, or else after timeout. duration ends at the last sample with a backlog.
func (experiment *Experiment) WaitForSchedule(ctx context.Context, minimum, timeout time.Duration) (duration time.Duration, isOnSchedule bool) {
	return waitForBacklog(ctx, []scheduledClients{experiment.Clients, experiment.Neighbours[SourceCell], experiment.Neighbours[TargetCell]}, minimum, timeout)
}

// LogProgress logs each group's schedule delays and errors at every interval, until ctx ends.
func (experiment *Experiment) LogProgress(ctx context.Context, interval time.Duration) {
	for pg.Sleep(ctx, interval) == nil {
		var attributes []slog.Attr
		groups, prefixes := experiment.ListGroups()
		for index, group := range groups {
			writes, reads := group.GetScheduleDelays()
			attributes = append(attributes, slog.Duration(prefixes[index]+"delay", max(writes, reads).Round(time.Millisecond)))
			if counts := group.GetSummary().ErrorCounts; len(counts) > 0 {
				attributes = append(attributes, slog.Any(prefixes[index]+"errors", counts))
			}
		}
		slog.LogAttrs(ctx, slog.LevelInfo, "clients", attributes...)
	}
}
