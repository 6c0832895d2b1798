package machine

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sort"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	sampleInterval = time.Second
	sampleTimeout  = 5 * time.Second
)

type sample struct {
	time time.Duration
	Counters
}

// Monitor samples some machines every sampleInterval.
type Monitor struct {
	samples [][]sample // By machine.
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Usage has a machine's means over a period. The rates are per second.
type Usage struct {
	// These five are fractions of all cores, with sum 1.
	User, System, IOWait, Idle, Steal float64
	// DiskBusy is the fraction of the time in which the disk had a request.
	DiskBusy                                float64
	DiskOperations, ReadBytes, WrittenBytes float64
	SentBytes, ReceivedBytes                float64
	MinAvailableBytes                       float64
	ProgramCores                            map[string]float64
}

// StartMonitor samples the Exporter at each of addresses, on the clock getTime. A sample that fails is skipped.
func StartMonitor(ctx context.Context, addresses []string, getTime func() time.Duration) *Monitor {
	monitor := &Monitor{samples: make([][]sample, len(addresses))}
	ctx, monitor.cancel = context.WithCancel(ctx)
	for index, address := range addresses {
		monitor.running.Go(func() {
			for delay := time.Duration(0); pg.Sleep(ctx, delay) == nil; delay = sampleInterval - getTime()%sampleInterval {
				if counters, err := fetchCounters(ctx, address); err == nil {
					monitor.samples[index] = append(monitor.samples[index], sample{getTime(), counters})
				} else if ctx.Err() == nil {
					slog.Warn("skipping a sample of a machine's usage", "address", address, "error", err)
				}
			}
		})
	}
	return monitor
}

func fetchCounters(ctx context.Context, address string) (counters Counters, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address, nil)
	if err != nil {
		return counters, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return counters, err
	}
	defer func() { _ = response.Body.Close() }() // It was only read.
	if response.StatusCode != http.StatusOK {
		return counters, fmt.Errorf("the exporter returned status %s", response.Status)
	}
	return counters, json.NewDecoder(response.Body).Decode(&counters)
}

// Stop is idempotent. GetUsage needs a stopped monitor.
func (monitor *Monitor) Stop() {
	monitor.cancel()
	monitor.running.Wait()
}

// GetUsage describes the machine at index between the samples that enclose start and end. isKnown is false without two samples.
func (monitor *Monitor) GetUsage(index int, start, end time.Duration) (usage Usage, isKnown bool) {
	samples := monitor.samples[index]
	firstIndex := max(0, sort.Search(len(samples), func(index int) bool { return samples[index].time > start })-1)
	lastIndex := min(len(samples)-1, sort.Search(len(samples), func(index int) bool { return samples[index].time >= end }))
	if firstIndex >= lastIndex {
		return usage, false
	}
	first, last := samples[firstIndex], samples[lastIndex]
	seconds, coreSeconds := (last.time - first.time).Seconds(), last.getCoreSeconds()-first.getCoreSeconds()
	usage = Usage{
		User: (last.UserSeconds - first.UserSeconds) / coreSeconds, System: (last.SystemSeconds - first.SystemSeconds) / coreSeconds,
		IOWait: (last.IOWaitSeconds - first.IOWaitSeconds) / coreSeconds, Idle: (last.IdleSeconds - first.IdleSeconds) / coreSeconds,
		Steal:    (last.StealSeconds - first.StealSeconds) / coreSeconds,
		DiskBusy: (last.DiskBusySeconds - first.DiskBusySeconds) / seconds, DiskOperations: (last.DiskOperations - first.DiskOperations) / seconds,
		ReadBytes: (last.ReadBytes - first.ReadBytes) / seconds, WrittenBytes: (last.WrittenBytes - first.WrittenBytes) / seconds,
		SentBytes: (last.SentBytes - first.SentBytes) / seconds, ReceivedBytes: (last.ReceivedBytes - first.ReceivedBytes) / seconds,
		MinAvailableBytes: first.AvailableBytes, ProgramCores: map[string]float64{},
	}
	for _, sample := range samples[firstIndex : lastIndex+1] {
		usage.MinAvailableBytes = min(usage.MinAvailableBytes, sample.AvailableBytes)
	}
	for name, total := range last.ProgramSeconds {
		usage.ProgramCores[name] = (total - first.ProgramSeconds[name]) / seconds
	}
	return usage, true
}

func (counters *Counters) getCoreSeconds() float64 {
	return counters.UserSeconds + counters.SystemSeconds + counters.IOWaitSeconds + counters.IdleSeconds + counters.StealSeconds
}
