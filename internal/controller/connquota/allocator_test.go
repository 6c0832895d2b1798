package connquota

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	simulatedCell = "cell-1"
	stepDuration  = 100 * time.Millisecond
	// simulatedLimit gives a budget of simulatedBudget.
	simulatedLimit, simulatedBudget = 120, 94
)

type simulatedRouter struct {
	id, name           string
	sequence           uint64
	quota, demand      int
	minimumDemand      int
	processIDs         []pg.ProcessID
	isCutOff, isKilled bool
	// delayedRequest is a transmission that can still arrive.
	delayedRequest *cellshiftv1.RenewSharesRequest
}

type simulation struct {
	random        *rand.Rand
	now           time.Time
	allocator     *allocator
	routers       []*simulatedRouter
	lastProcessID pg.ProcessID
	lossRate      float64
}

func newSimulation(seed uint64, routerCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0)}
	s.allocator = newAllocator(nil, s.now)
	s.allocator.setCells(map[domain.CellName]string{simulatedCell: "host"})
	for range routerCount {
		s.startRouter()
	}
	return s
}

func (s *simulation) startRouter() {
	s.routers = append(s.routers, &simulatedRouter{id: fmt.Sprint(len(s.routers)), demand: 1 + s.random.IntN(12)})
}

func (s *simulation) replaceCoordinator() {
	s.allocator = newAllocator(s.allocator.copyAccounts(), s.now)
	s.allocator.setCells(map[domain.CellName]string{simulatedCell: "host"})
}

// runStep lets each router open or close backends and make one call, and then samples the cell.
func (s *simulation) runStep() {
	s.now = s.now.Add(stepDuration)
	usage := pg.ConnectionUsage{Limit: simulatedLimit}
	for _, current := range s.routers {
		if current.isKilled {
			continue
		}
		for len(current.processIDs) < min(current.quota, current.demand) {
			s.lastProcessID++
			current.processIDs = append(current.processIDs, s.lastProcessID)
		}
		// A backend above the share can stay in its transaction.
		for len(current.processIDs) > current.quota && s.random.Float64() >= s.lossRate {
			current.processIDs = current.processIDs[:len(current.processIDs)-1]
		}
		usage.ClientProcessIDs = append(usage.ClientProcessIDs, current.processIDs...)
		if !current.isCutOff {
			s.renewQuota(current)
		}
	}
	s.allocator.recordUsage(simulatedCell, usage, s.now.Add(time.Millisecond))
	s.allocator.removeDeadRouters(s.now)
}

func (s *simulation) renewQuota(current *simulatedRouter) {
	current.sequence++
	request := &cellshiftv1.RenewSharesRequest{RouterId: current.id, Router: current.name, Sequence: current.sequence, Cells: map[string]*cellshiftv1.ConnectionReport{simulatedCell: {
		Share: int32(current.quota), OpenCount: int32(len(current.processIDs)), Demand: int32(current.demand), MinimumDemand: int32(max(current.minimumDemand, 1)), ProcessIds: slices.Clone(current.processIDs),
	}}}
	if s.random.Float64() < s.lossRate {
		current.delayedRequest = request
		return
	}
	if quota, ok := s.allocator.renewQuotas(request, s.now).GetShares()[simulatedCell]; ok && s.random.Float64() >= s.lossRate {
		current.quota = int(quota)
	}
	if current.delayedRequest != nil && s.random.IntN(3) == 0 {
		s.allocator.renewQuotas(current.delayedRequest, s.now)
	}
}

// countGranted returns the most connections that the live routers can hold.
func (s *simulation) countGranted() (total int) {
	for _, current := range s.routers {
		if !current.isKilled {
			total += max(current.quota, len(current.processIDs))
		}
	}
	return total
}

func TestSharesStayWithinBudgetUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSimulation(seed, 20)
		s.lossRate = 0.2
		for step := range 600 {
			switch selected := s.routers[s.random.IntN(len(s.routers))]; s.random.IntN(60) {
			case 0:
				selected.isKilled = true
			case 1:
				s.startRouter()
			case 2, 3:
				// A router without a reported backend is indistinguishable from a dead one.
				entry := s.allocator.accounts[simulatedCell].quotaGrants[routerID(selected.id)]
				selected.isCutOff = !selected.isCutOff && selected.quota > 0 && entry != nil && len(entry.processIDs) > 0
			case 4:
				s.replaceCoordinator()
			default:
				selected.demand = 1 + s.random.IntN(12)
			}
			s.runStep()
			require.LessOrEqual(t, s.countGranted(), simulatedBudget, "seed %d, step %d", seed, step)
		}
		s.lossRate = 0
		for _, current := range s.routers {
			current.isCutOff = false
		}
		for range 2 * silenceTimeout / stepDuration {
			s.runStep()
		}
		require.GreaterOrEqual(t, s.countGranted(), simulatedBudget-simulatedBudget/spareDivisor, "seed %d: the shares of dead routers are assigned again", seed)
	}
}

func TestRestartedRoutersGetTheirSharesBackAfterOneSample(t *testing.T) {
	t.Parallel()
	const routerCount = 40
	s := newSimulation(1, 0)
	startRouters := func() {
		for index := range routerCount {
			s.startRouter()
			s.routers[len(s.routers)-1].name = fmt.Sprint("host-", index)
		}
	}
	runSteps := func(duration time.Duration) {
		for range duration / stepDuration {
			s.runStep()
			require.LessOrEqual(t, s.countGranted(), simulatedBudget)
		}
	}
	startRouters()
	runSteps(5 * time.Second)
	for _, current := range s.routers {
		current.isKilled = true
	}
	// This one is only paused, so its backends keep its share reserved.
	s.routers[0].isKilled, s.routers[0].isCutOff = false, true
	startRouters()
	s.now = s.now.Add(stepDuration)
	require.False(t, s.allocator.needsSample(simulatedCell))
	s.renewQuota(s.routers[routerCount])
	require.True(t, s.allocator.needsSample(simulatedCell))
	runSteps(3 * stepDuration)
	require.False(t, s.allocator.needsSample(simulatedCell), "the paused router must not cause further samples")
	for _, current := range s.routers[routerCount:] {
		require.Positive(t, current.quota, "share of %s", current.name)
	}
}

func TestRoutersTakeTurnsIfTheyOutnumberTheConnections(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 3*simulatedBudget)
	servedTimes := map[string]time.Time{}
	for _, current := range s.routers {
		servedTimes[current.id] = s.now
	}
	for range 100 {
		s.runStep()
		require.LessOrEqual(t, s.countGranted(), simulatedBudget)
		for _, current := range s.routers {
			if len(current.processIDs) > 0 {
				servedTimes[current.id] = s.now
			}
			require.Less(t, s.now.Sub(servedTimes[current.id]), 6*timeSlice, "router %s", current.id)
		}
	}
}

// On a saturated cell every request is long, so each router's minimum demand is above its share, and noisy.
func TestSaturatedCellKeepsItsBackends(t *testing.T) {
	t.Parallel()
	const duration = time.Minute
	s := newSimulation(1, 40)
	for range duration / stepDuration {
		for _, current := range s.routers {
			if s.random.IntN(5) == 0 {
				current.demand, current.minimumDemand = 5, 2+s.random.IntN(3)
			}
		}
		s.runStep()
		require.LessOrEqual(t, s.countGranted(), simulatedBudget)
	}
	require.LessOrEqual(t, float64(s.lastProcessID), 2*simulatedBudget+preemptionsPerSecond*duration.Seconds(), "backends that were opened")

	s.startRouter()
	for range 3 {
		s.runStep()
	}
	require.Positive(t, s.routers[len(s.routers)-1].quota, "a router's first connection waits for no allowance")
}

func TestDirectClientsAndOtherCellsReduceTheBudget(t *testing.T) {
	t.Parallel()
	now := time.Unix(1e9, 0)
	a := newAllocator(nil, now)
	a.setCells(map[domain.CellName]string{"alone": "a", "first": "b", "second": "b"})
	usage := pg.ConnectionUsage{Limit: 597}
	require.EqualValues(t, 469, a.recordUsage("alone", usage, now).GetBudget())
	require.EqualValues(t, 234, a.recordUsage("first", usage, now).GetBudget())
	for id := range pg.ProcessID(100) {
		usage.ClientProcessIDs = append(usage.ClientProcessIDs, id)
	}
	require.EqualValues(t, 369, a.recordUsage("alone", usage, now).GetBudget())
	usage.CellshiftCount = 490
	require.EqualValues(t, 59, a.recordUsage("alone", usage, now).GetBudget())
}
