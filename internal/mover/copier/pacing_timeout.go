package copier

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// minLostBatchCount tells a proxy from a single failure of a cell.
	minLostBatchCount = 2
	minPacingTimeout  = 250 * time.Millisecond
)

// pacingTimeout bounds the time for which a batch is paced inside its transaction. At a low rate the socket buffers hold
// minutes of rows, and the source's connection is silent while they drain. It is safe for concurrent use.
type pacingTimeout struct {
	mutex sync.Mutex
	// lostBatchCount counts the batches that have lost a connection since one has succeeded.
	lostBatchCount int
	// duration is zero, for no limit, until lostBatchCount reaches minLostBatchCount.
	duration time.Duration
}

// startTimer calls stopPacing at the timeout. The result must be called with the batch's outcome.
func (timeout *pacingTimeout) startTimer(stopPacing func()) (recordOutcome func(error)) {
	timeout.mutex.Lock()
	defer timeout.mutex.Unlock()
	start, timer := time.Now(), time.AfterFunc(cmp.Or(timeout.duration, math.MaxInt64), stopPacing)
	return func(err error) {
		timer.Stop()
		timeout.recordOutcome(err, time.Since(start))
	}
}

func (timeout *pacingTimeout) recordOutcome(err error, batchDuration time.Duration) {
	timeout.mutex.Lock()
	defer timeout.mutex.Unlock()
	switch {
	case err == nil:
		timeout.lostBatchCount = 0
	case pg.IsConnectionLost(err) && batchDuration > 4*minPacingTimeout:
		timeout.lostBatchCount++
		if timeout.lostBatchCount >= minLostBatchCount {
			timeout.duration = batchDuration / 4
		}
	}
}
