//go:build linux

package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/faultproxy"
)

// component groups faults. Simultaneous faults have different components, so that they
// never destroy more than the system is specified to survive.
type component string

const (
	componentMover      component = "mover"
	componentController component = "controller"
	componentRouter     component = "router"
	componentSource     component = "source"
	componentTarget     component = "target"
	componentNetwork    component = "network"
	componentClock      component = "clock"
)

// injection is the state of the cluster at the moment of a fault.
type injection struct {
	*environment
	random *rand.Rand
	clock  *cellClock
	delays *delayInjector
	// mover has the tenant's job, if any mover has. leader led the authority when the step began.
	mover, leader  string
	source, target int
	// lifetime ends when the faults are healed.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// fault damages the cluster until healFaults runs.
type fault struct {
	name      string
	component component
	inject    func(injection)
	// outlastsMove keeps the fault until the move, and the move back, have finished.
	outlastsMove           bool
	needsMount, needsClock bool
	// listOutages returns the cells whose neighbours may lose connections. It is nil if they must notice nothing.
	listOutages func(injection) []int
}

func listBothCells(i injection) []int { return []int{i.source, i.target} }

// listFaults returns the faults that the flag -faults selects. No move can outlast a fault of the only mover.
func listFaults(moverCount int) []fault {
	all := slices.Concat(moverFaults, controllerFaults, routerFaults, networkFaults, clockFaults,
		listCellFaults(componentSource, func(i injection) int { return i.source }),
		listCellFaults(componentTarget, func(i injection) int { return i.target }))
	return slices.DeleteFunc(all, func(candidate fault) bool {
		return !strings.Contains(candidate.String(), *faultFilter) || moverCount == 1 && candidate.component == componentMover && candidate.outlastsMove
	})
}

func chooseElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (i injection) listControllers() []string { return i.listNames(local.RoleController) }

func (i injection) chooseRouter() string {
	return chooseElement(i.random, i.listNames(local.RoleRouter))
}

func (e *environment) listAllNames() []string {
	names := []string{faultproxy.Client}
	for _, status := range e.ListProcesses() {
		names = append(names, status.Name)
	}
	return names
}

func forEach(names []string, apply func(name string)) {
	for _, name := range names {
		apply(name)
	}
}

var moverFaults = []fault{
	{name: "kill", component: componentMover, inject: func(i injection) { i.Kill(i.mover) }},
	{name: "kill all", component: componentMover, inject: func(i injection) { forEach(i.listNames(local.RoleMover), i.Kill) }},
	{name: "suspend", component: componentMover, inject: func(i injection) { i.Suspend(i.mover) }},
	{name: "suspend while a round is delayed", component: componentMover, inject: suspendDuringDelayedRound},
	{name: "suspend until after the move back", component: componentMover, outlastsMove: true, inject: func(i injection) { i.Suspend(i.mover) }},
	{name: "isolate until after the move back", component: componentMover, outlastsMove: true, inject: func(i injection) {
		i.network.Partition([]string{i.mover}, i.listAllNames())
	}},
}

// suspendDuringDelayedRound makes the mover lose its lease while a goroutine of the job sleeps, so that the job can outlive its successor's start.
func suspendDuringDelayedRound(i injection) {
	const point, maxWait = "round/after-apply", time.Second
	i.delays.reservePoint(point)
	defer i.delays.reservePoint("")
	ctx, cancel := context.WithTimeout(i.lifetime, maxWait)
	defer cancel()
	if i.TryArmFailpoint(ctx, i.mover, point, "sleep="+(maxFaultDuration+time.Second).String()) == nil {
		// An operation such as a purge has no rounds.
		for ctx.Err() == nil && !i.hasTriggered(i.mover, point) {
			time.Sleep(triggerPollInterval)
		}
	}
	i.Suspend(i.mover)
}

var controllerFaults = []fault{
	{name: "kill the leader", component: componentController, inject: func(i injection) { i.Kill(i.leader) }},
	{name: "suspend the leader", component: componentController, inject: func(i injection) { i.Suspend(i.leader) }},
	{name: "kill all", component: componentController, inject: func(i injection) { forEach(i.listControllers(), i.Kill) }},
	{name: "suspend a quorum", component: componentController, inject: func(i injection) {
		survivor := chooseElement(i.random, i.listControllers())
		forEach(slices.DeleteFunc(i.listControllers(), func(name string) bool { return name == survivor }), i.Suspend)
	}},
	{name: "restart with an empty disk", component: componentController, inject: func(i injection) {
		name := chooseElement(i.random, i.listControllers())
		i.Kill(name)
		i.eraseDisk(name)
		require.NoError(i.t, i.LaunchNode(i.GetNode(name)))
	}},
	{name: "restart with an old disk", component: componentController, inject: func(i injection) {
		name := chooseElement(i.random, i.listControllers())
		i.Kill(name)
		i.eraseDisk(name)
		i.restoreBackup(name)
		require.NoError(i.t, i.LaunchNode(i.GetNode(name)))
	}},
	{name: "fill the leader's disk", component: componentController, needsMount: true, inject: func(i injection) { i.fillDisk(i.leader) }},
}

var routerFaults = []fault{
	{name: "kill", component: componentRouter, listOutages: listBothCells, inject: func(i injection) { i.Kill(i.chooseRouter()) }},
	{name: "suspend until after the move back", component: componentRouter, outlastsMove: true, listOutages: listBothCells, inject: func(i injection) {
		i.Suspend(i.chooseRouter())
		for cellNumber := 1; cellNumber <= len(i.Cells); cellNumber++ {
			go terminateAbandonedTransactions(i.lifetime, i.GetAdminDSN(cellNumber))
		}
	}},
	{name: "cut off from the authority until after the move back", component: componentRouter, outlastsMove: true, inject: func(i injection) {
		i.network.Partition([]string{i.chooseRouter()}, i.listControllers())
	}},
}

// terminateAbandonedTransactions does what the operator must do. A move waits for open application
// transactions, and a suspended router cannot end its own. idle_in_transaction_session_timeout is not
// enough, because it does not run in the middle of a pipeline. A failure here shows as a move that never ends.
func terminateAbandonedTransactions(ctx context.Context, dsn domain.DSN) {
	for pg.Sleep(ctx, time.Second) == nil {
		if conn, err := pg.Connect(ctx, dsn); err == nil {
			_, _ = conn.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
				WHERE application_name = 'cellshift-router' AND wait_event = 'ClientRead' AND xact_start < now() - interval '5s'`)
			pg.Close(conn)
		}
	}
}

var networkFaults = []fault{
	{name: "isolate the leader", component: componentNetwork, inject: func(i injection) {
		i.network.Partition([]string{i.leader}, i.listAllNames())
	}},
	{name: "block the leader's incoming peer traffic", component: componentNetwork, inject: func(i injection) {
		i.network.Block(i.listControllers(), []string{i.leader})
	}},
	{name: "block the mover's requests to the authority", component: componentNetwork, inject: func(i injection) {
		i.network.Block([]string{i.mover}, i.listControllers())
	}},
	{name: "block the authority's responses to the mover", component: componentNetwork, inject: func(i injection) {
		i.network.Block(i.listControllers(), []string{i.mover})
	}},
	{name: "cut the authority off from the cells", component: componentNetwork, inject: func(i injection) {
		i.network.Partition(i.listControllers(), i.listNames(local.RolePostgres))
	}},
	{name: "reset all connections", component: componentNetwork, listOutages: listBothCells, inject: func(i injection) { i.network.ResetConnections(i.listAllNames()) }},
}

var clockFaults = []fault{
	{name: "jump forward", component: componentClock, needsClock: true, inject: func(i injection) { i.clock.setOffset(time.Hour) }},
	{name: "jump backward", component: componentClock, needsClock: true, inject: func(i injection) { i.clock.setOffset(-time.Hour) }},
}

func listCellFaults(side component, getCellNumber func(injection) int) []fault {
	getPrimary := func(i injection) string { return i.Cells[getCellNumber(i)-1].GetPrimary().Name }
	getStandby := func(i injection) string { return i.Cells[getCellNumber(i)-1].ListStandbys()[0].Name }
	listServers := func(i injection) []string { return i.listServerNames(getCellNumber(i)) }
	listCell := func(i injection) []int { return []int{getCellNumber(i)} }
	return []fault{
		{name: "kill the primary", component: side, listOutages: listCell, inject: func(i injection) { i.Kill(getPrimary(i)) }},
		{name: "suspend the primary", component: side, listOutages: listCell, inject: func(i injection) { i.Suspend(getPrimary(i)) }},
		{name: "kill the synchronous standby", component: side, listOutages: listCell, inject: func(i injection) { i.Kill(getStandby(i)) }},
		{name: "fail over", component: side, listOutages: listCell, inject: func(i injection) { i.FailOver(getCellNumber(i)) }},
		{name: "fail over from a host that never answers again", component: side, listOutages: listCell, outlastsMove: true, inject: func(i injection) {
			i.network.Partition([]string{getPrimary(i)}, i.listAllNames())
			i.FailOver(getCellNumber(i))
		}},
		{name: "fill the primary's disk", component: side, listOutages: listCell, needsMount: true, inject: func(i injection) { i.fillDisk(getPrimary(i)) }},
		{name: "isolate", component: side, listOutages: listCell, inject: func(i injection) { i.network.Partition(listServers(i), i.listAllNames()) }},
		{name: "block the mover's requests", component: side, inject: func(i injection) { i.network.Block([]string{i.mover}, listServers(i)) }},
		{name: "block the responses to the mover", component: side, inject: func(i injection) { i.network.Block(listServers(i), []string{i.mover}) }},
	}
}

// healFaults undoes every fault, and returns when all processes are ready.
func (i injection) healFaults() {
	i.endLifetime()
	i.network.Heal()
	i.restoreDiskSizes()
	if i.clock != nil {
		i.clock.setOffset(0)
	}
	for _, status := range i.ListProcesses() {
		i.Resume(status.Name)
	}
	i.StartAll()
}
