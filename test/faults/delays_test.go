//go:build linux

package faults

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// Each node gets one delay armed per delayInterval.
	delayInterval = 100 * time.Millisecond
	maxShortDelay = 100 * time.Millisecond
	// One delay in longDelayPeriod lasts up to maxLongDelay, which exceeds a lease and a cutover attempt.
	longDelayPeriod = 100
	maxLongDelay    = 6 * time.Second
)

// delayInjector makes single goroutines of the movers and controllers sleep, at every failpoint that they have reached.
type delayInjector struct {
	// Each request that arms a delay holds mutex for reading.
	mutex sync.RWMutex
	// reservedPoint is armed by a step, and gets no delay.
	reservedPoint failpoint.Name
}

func (r *randomRun) startDelays(random *rand.Rand) {
	var injecting sync.WaitGroup
	for _, name := range slices.Concat(r.listNames(local.RoleMover), r.listNames(local.RoleController)) {
		nodeRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		injecting.Go(func() {
			for pg.Sleep(r.t.Context(), delayInterval) == nil {
				// A node that a fault has stopped does not answer.
				if r.armDelay(name, nodeRandom) == nil {
					r.report.add("delays armed at failpoints", 1)
				}
			}
		})
	}
	r.t.Cleanup(injecting.Wait)
}

func (r *randomRun) armDelay(name string, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
	defer cancel()
	statuses, err := r.TryListFailpoints(ctx, name)
	if err != nil {
		return err
	}
	r.delays.mutex.RLock()
	defer r.delays.mutex.RUnlock()
	statuses = slices.DeleteFunc(statuses, func(status failpoint.Status) bool { return status.Name == r.delays.reservedPoint })
	if len(statuses) == 0 {
		return fmt.Errorf("%s has reached no failpoint", name)
	}
	delay := time.Millisecond * time.Duration(math.Pow(float64(maxShortDelay.Milliseconds()), random.Float64()))
	if random.IntN(longDelayPeriod) == 0 {
		delay = time.Duration(random.Int64N(int64(maxLongDelay)))
	}
	return r.TryArmFailpoint(ctx, name, chooseElement(random, statuses).Name, "sleep="+delay.String())
}

// reservePoint keeps delays away from point until the next call.
func (injector *delayInjector) reservePoint(point failpoint.Name) {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	injector.reservedPoint = point
}
