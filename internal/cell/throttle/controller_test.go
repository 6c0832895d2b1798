package throttle

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/util/latency"
)

const (
	seedCount          = 10
	simulatedMaxBudget = 24
	windowsPerSecond   = int(time.Second / controlWindow)
)

// simulatedCell is the state of a cell in one window. A scenario changes these defaults.
type simulatedCell struct {
	// medianMS is the requests' median, around which they are log-normal. Each waits queueMS more, and stalledFraction of them take 300 ms.
	medianMS, queueMS, stalledFraction, meanBackends float64
	// walFactor is the WAL of the bulk work, as a multiple of a plain copy's.
	walFactor, backgroundWALRate float64
	// unreportedWriteBytes is kept from one window to the next.
	unreportedWriteBytes float64
	window
}

// scenario describes the cell at a time since the start, under the budget in use.
type scenario func(cell *simulatedCell, seconds, budget float64)

// simulateBudgets returns the budget of each second. The bulk work uses all of it, and writes from the second 3 on.
func simulateBudgets(seed uint64, secondCount int, adjust scenario) (budgets []float64) {
	random := rand.New(rand.NewPCG(seed, 0))
	state, next := newController(simulatedMaxBudget), decision{budget: initialBudget}
	var cell simulatedCell
	for index := range secondCount * windowsPerSecond {
		seconds := float64(index) * controlWindow.Seconds()
		cell = simulatedCell{unreportedWriteBytes: cell.unreportedWriteBytes, medianMS: 4, meanBackends: 3, walFactor: 1, backgroundWALRate: 5 << 20, window: window{
			duration: controlWindow, hasClients: true, maxWALRate: DefaultWALRate, chargedBudget: next.budget, hasWrites: seconds >= 3,
		}}
		adjust(&cell, seconds, next.budget)
		for range 200 {
			duration := time.Duration((cell.queueMS + cell.medianMS*math.Exp(0.5*random.NormFloat64())) * float64(time.Millisecond))
			if random.Float64() < cell.stalledFraction {
				duration = 300 * time.Millisecond
			}
			cell.requests[latency.ClassCommit].Record(duration)
		}
		cell.activeBackends = cell.meanBackends * (0.5 + random.Float64())
		cell.resourceRates[resourceWAL] = cell.backgroundWALRate * (0.5 + random.Float64())
		if cell.hasWrites {
			cell.resourceRates[resourceWAL] += cell.walFactor * next.budget * budgetBytesPerSecond
		}
		state, next = state.computeStep(&cell.window)
		if index%windowsPerSecond == 0 {
			budgets = append(budgets, next.budget)
		}
	}
	return budgets
}

func selectValue(condition bool, ifTrue, ifFalse float64) float64 {
	if condition {
		return ifTrue
	}
	return ifFalse
}

func TestBudgetStaysWithinItsBounds(t *testing.T) {
	t.Parallel()
	const perUnit = float64(budgetBytesPerSecond)
	for name, test := range map[string]struct {
		// The bounds apply from fromSecond until the second 400.
		fromSecond           int
		minBudget, maxBudget float64
		adjust               scenario
	}{
		"a roomy cell":           {25, defaultBudget, defaultBudget, func(*simulatedCell, float64, float64) {}},
		"a cell without clients": {0, simulatedMaxBudget, simulatedMaxBudget, func(cell *simulatedCell, _, _ float64) { cell.hasClients = false }},
		"the fence doubles the latency at the export": {25, defaultBudget, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.medianMS = selectValue(seconds < 3, 10, 20)
		}},
		"a stall of two seconds every 100 s": {30, 1.5, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.stalledFraction = selectValue(int(seconds)%100 >= 98, 1, 0)
		}},
		"recurring stalls at any budget": {230, 1.6, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.stalledFraction = selectValue(int(seconds)%20 == 19, 0.4, 0)
		}},
		"recurring stalls that the routers saw before the move": {30, 1.6, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.stalledFraction = selectValue(int(seconds)%20 == 19, 0.4, 0)
			cell.routerBaseline[latency.ClassCommit].Record(300 * time.Millisecond)
		}},
		"recurring stalls that grow with the budget": {75, 0.7, 1.6, func(cell *simulatedCell, seconds, budget float64) {
			cell.stalledFraction = selectValue(int(seconds)%30 == 29, min(1, 0.15*budget*budget), 0)
		}},
		"the median rises with the budget": {60, 1.1, 1.8, func(cell *simulatedCell, _, budget float64) { cell.queueMS = 12 * max(0, budget-1.2) }},
		"direct clients queue for a core": {60, 1.1, 1.9, func(cell *simulatedCell, _, budget float64) {
			cell.meanBackends = 3 + 12*max(0, budget-1.2)
		}},
		"stalls above a budget of 1.5": {30, 0.7, 1.6, func(cell *simulatedCell, _, budget float64) { cell.stalledFraction = selectValue(budget > 1.5, 0.2, 0) }},
		"the cell's own load triples": {250, defaultBudget, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.medianMS, cell.meanBackends = selectValue(seconds < 60, 4, 12), selectValue(seconds < 60, 3, 9)
		}},
		"a slowdown that no cut removes": {105, 1.9, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.queueMS = selectValue(seconds < 60, 0, 20)
		}},
		"the other tenants' WAL exceeds the allowance": {200, defaultBudget, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.backgroundWALRate, cell.walFactor = selectValue(seconds < 60, 0, 20<<20), 0
			cell.maxWALRate, cell.isSource = minWALRate, true
		}},
		"page images multiply the WAL": {40, 0.8 * DefaultWALRate / 9 / perUnit, 1.2 * DefaultWALRate / 9 / perUnit, func(cell *simulatedCell, _, _ float64) { cell.walFactor = 9 }},
		"an unprepared target":         {40, 0.7 * minWALRate / perUnit, 1.3 * minWALRate / perUnit, func(cell *simulatedCell, _, _ float64) { cell.maxWALRate = minWALRate }},
		"page reads": {40, 0.45, 0.55, func(cell *simulatedCell, seconds, budget float64) {
			cell.resourceRates[resourcePageReads] = selectValue(seconds < 3, 0, 4*budget*budgetReadBytesPerSecond)
		}},
		"page writes that are reported in lumps": {100, 0.05, 0.2, func(cell *simulatedCell, seconds, budget float64) {
			cell.unreportedWriteBytes += selectValue(seconds < 3, 0, 20*budget*budgetWriteBytesPerSecond)
			if int(seconds*2)%10 == 0 {
				cell.resourceRates[resourcePageWrites], cell.unreportedWriteBytes = cell.unreportedWriteBytes, 0
			}
		}},
		"a source's clients evict more dirty pages than just after a checkpoint": {25, defaultBudget, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.isSource, cell.resourceRates[resourcePageWrites] = true, selectValue(seconds < 30, 0, 2.5*budgetWriteBytesPerSecond)
		}},
		"the clients' page reads vary after a cut": {0, minimumBudget, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.queueMS = max(0, seconds-30) // An overloaded cell keeps the budget low.
			cell.resourceRates[resourcePageReads] = selectValue(seconds < 10, 120<<20, 210<<20)
		}},
		"a slow probe beside the routers' commits": {25, defaultBudget, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			for range 25 {
				cell.requests[classProbe].Record(time.Duration(selectValue(seconds < 20, 3, 300)) * time.Millisecond)
			}
		}},
		"a deadline": {50, 5, 5, func(cell *simulatedCell, _, _ float64) { cell.requiredBudget = 5 }},
		"a deadline that the clients cannot afford": {60, 2.5, 4, func(cell *simulatedCell, _, budget float64) {
			cell.requiredBudget, cell.queueMS = math.Inf(1), 12*max(0, budget-3)
		}},
		"a standby of an idle cell lags": {20, minimumBudget, minimumBudget, func(cell *simulatedCell, _, _ float64) { cell.hasClients, cell.standbyLag = false, time.Second }},
		"a standby catches up": {80, defaultBudget, defaultBudget, func(cell *simulatedCell, seconds, _ float64) {
			cell.standbyLag = time.Duration(selectValue(seconds < 60, float64(time.Second), 0))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(seedCount) {
				budgets := simulateBudgets(seed, 400, test.adjust)[test.fromSecond:]
				require.GreaterOrEqual(t, slices.Min(budgets), test.minBudget, "seed %d: %.2f", seed, budgets)
				require.LessOrEqual(t, slices.Max(budgets), test.maxBudget, "seed %d: %.2f", seed, budgets)
			}
		})
	}
}

func TestCircuitBreakerActsWithinSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		budgets := simulateBudgets(seed, 75, func(cell *simulatedCell, seconds, _ float64) {
			cell.stalledFraction = selectValue(seconds >= 60, 0.2, 0)
		})
		require.InDelta(t, defaultBudget, budgets[61], 0, "seed %d", seed)
		require.LessOrEqual(t, budgets[64], breakerFactor*defaultBudget, "seed %d", seed)
		require.InDelta(t, minimumBudget, budgets[70], 0, "seed %d", seed)
	}
}

func TestStallsInTheBaselineDoNotDisableTheCircuitBreaker(t *testing.T) {
	t.Parallel()
	budgets := simulateBudgets(1, 20, func(cell *simulatedCell, _, _ float64) {
		cell.stalledFraction = 0.2
		for range minBaselineCount {
			cell.routerBaseline[latency.ClassCommit].Record(10 * time.Millisecond)
		}
	})
	require.InDelta(t, minimumBudget, slices.Min(budgets), 0)
}

func TestStepDoesNotChangeItsReceiver(t *testing.T) {
	t.Parallel()
	state, observed := newController(simulatedMaxBudget), &window{duration: controlWindow, hasClients: true, chargedBudget: 1, hasWrites: true}
	next, _ := state.computeStep(observed)
	require.Equal(t, newController(simulatedMaxBudget), state)
	require.NotEqual(t, state, next)
}

func TestWALRateFollowsTheSettings(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change       func(*cellshiftv1.WalSettings)
		expectedRate float64
	}{
		"existing segments":        {func(*cellshiftv1.WalSettings) {}, DefaultWALRate},
		"segments are removed":     {func(settings *cellshiftv1.WalSettings) { settings.MinWalBytes = 80 << 20 }, minWALRate},
		"a new server":             {func(settings *cellshiftv1.WalSettings) { settings.WrittenWalBytes = 1 << 30 }, minWALRate},
		"no recycling":             {func(settings *cellshiftv1.WalSettings) { settings.RecyclesSegments = false }, minWALRate},
		"new segments of no zeros": {func(settings *cellshiftv1.WalSettings) { settings.MinWalBytes, settings.ZeroesSegments = 0, false }, DefaultWALRate},
		"frequent checkpoints":     {func(settings *cellshiftv1.WalSettings) { settings.MaxWalBytes = 6000 << 20 }, 50 << 20},
		"no fsync":                 {func(settings *cellshiftv1.WalSettings) { settings.MaxWalBytes, settings.IsDurable = 1, false }, DefaultWALRate},
	} {
		settings := &cellshiftv1.WalSettings{
			MinWalBytes: 16 << 30, MaxWalBytes: 16 << 30, WrittenWalBytes: 1 << 40, CompletionTarget: 1, ZeroesSegments: true, RecyclesSegments: true, IsDurable: true,
		}
		test.change(settings)
		require.InDelta(t, test.expectedRate, GetMaxWALRate(settings), 1, name)
	}
}
