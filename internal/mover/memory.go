package mover

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	memoryCheckInterval = 50 * time.Millisecond
	// The garbage collector keeps the process within gcLimitFraction of its memory, which is possible while the live heap is below maxHeapFraction.
	gcLimitFraction, maxHeapFraction = 0.8, 0.7
	// A try that holds culpritFraction of a heap that is too large has caused that.
	culpritFraction = 0.25
	// interruptionTimeout bounds the wait for one try's end.
	interruptionTimeout = 2 * time.Second
)

var errOutOfMemory = errors.New("the job has exhausted the mover's memory")

// memoryProbe is the cause with which LimitMemory interrupts a try.
type memoryProbe struct {
	// ended is closed when the try has returned. The job then waits for isCulprit, so that no new try disturbs the measurement.
	ended     chan struct{}
	isCulprit chan bool
}

func (*memoryProbe) Error() string { return "the mover is short of memory" }

// waitForVerdict returns the error of the interrupted try.
func (probe *memoryProbe) waitForVerdict() error {
	close(probe.ended)
	if <-probe.isCulprit {
		return errOutOfMemory
	}
	return probe
}

// getLiveHeapBytes returns the result of the latest garbage collection.
func getLiveHeapBytes() float64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64())
}

// LimitMemory keeps the process below limitBytes until ctx ends, since the kernel would end all jobs and name none. The runtime
// does not account memory by goroutine, so it interrupts the jobs one by one, the newest first, and measures what each one frees.
func (mover *Mover) LimitMemory(ctx context.Context, limitBytes int64) {
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(gcLimitFraction*float64(limitBytes))))
	maxHeapBytes := maxHeapFraction * float64(limitBytes)
	for pg.Sleep(ctx, memoryCheckInterval) == nil {
		if getLiveHeapBytes() <= maxHeapBytes {
			continue
		}
		mover.mutex.Lock()
		jobs := slices.SortedFunc(maps.Values(mover.jobs), func(left, right *job) int { return right.createdAt.Compare(left.createdAt) })
		mover.mutex.Unlock()
		runtime.GC()
		for _, job := range jobs {
			if heapBytes := getLiveHeapBytes(); heapBytes > maxHeapBytes {
				job.probeMemory(heapBytes)
			}
		}
	}
}

// probeMemory interrupts the job's try, if it has one.
func (job *job) probeMemory(heapBytes float64) {
	job.mutex.Lock()
	interrupt := job.interrupt
	job.mutex.Unlock()
	if interrupt == nil {
		return
	}
	probe := &memoryProbe{ended: make(chan struct{}), isCulprit: make(chan bool, 1)}
	interrupt(probe)
	select {
	case <-probe.ended:
	case <-time.After(interruptionTimeout):
	}
	runtime.GC()
	freedBytes := heapBytes - getLiveHeapBytes()
	job.logger.Warn("interrupted a job for lack of memory", "heap_bytes", int64(heapBytes), "freed_bytes", int64(freedBytes))
	probe.isCulprit <- freedBytes >= culpritFraction*heapBytes
}
