//go:build linux

package faultproxy

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/internal/local/process"
)

const (
	// A step lasts at least minStepDuration, which the client takes for its round trip, and at most maxStepDuration.
	minStepDuration = 50 * time.Millisecond
	maxStepDuration = time.Second
	// idleSampleCount consecutive samples must find no runnable thread.
	idleSampleCount = 3
)

// Lockstep counts the sequential round trips of one client, on all of its connections together. It holds the servers'
// answers until no thread of any process is runnable, and then delivers all of them as one step. Load on the machine
// makes a step longer instead of adding steps. If a step does end too early, the count is too high, and never too low.
type Lockstep struct {
	clientName string
	stop       func()

	mutex     sync.Mutex
	stepIndex int
	stepEnded chan struct{}
	requests  []request
}

type request struct {
	stepIndex  int
	serverName string
	data       []byte
}

// StartLockstep affects, until Stop, the connections that the process clientName has opened after a SetRoundTrip above zero.
func (n *Network) StartLockstep(clientName string) *Lockstep {
	lockstep := &Lockstep{clientName: clientName, stepEnded: make(chan struct{})}
	setLockstep := func(value *Lockstep) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.lockstep = value
	}
	setLockstep(lockstep)
	ctx, cancel := context.WithCancel(context.Background())
	var stepping sync.WaitGroup
	stepping.Go(func() {
		for ctx.Err() == nil {
			waitUntilIdle(n.owners.listPIDs())
			lockstep.endStep(make(chan struct{}))
		}
		lockstep.endStep(nil)
	})
	lockstep.stop = func() {
		cancel()
		stepping.Wait()
		setLockstep(nil)
	}
	return lockstep
}

// Stop delivers the held answers. It can be called again.
func (lockstep *Lockstep) Stop() { lockstep.stop() }

// ForgetRequests makes FindStep ignore what the client has sent so far.
func (lockstep *Lockstep) ForgetRequests() {
	lockstep.mutex.Lock()
	defer lockstep.mutex.Unlock()
	lockstep.requests = nil
}

// FindStep returns the index of the first step in which the client has sent text, or -1.
func (lockstep *Lockstep) FindStep(text string) int {
	lockstep.mutex.Lock()
	defer lockstep.mutex.Unlock()
	if index := slices.IndexFunc(lockstep.requests, func(sent request) bool { return bytes.Contains(sent.data, []byte(text)) }); index >= 0 {
		return lockstep.requests[index].stepIndex
	}
	return -1
}

// FormatRequests returns one line for each request of the steps from first to last.
func (lockstep *Lockstep) FormatRequests(first, last int) string {
	lockstep.mutex.Lock()
	defer lockstep.mutex.Unlock()
	var lines strings.Builder
	for _, sent := range lockstep.requests {
		if first <= sent.stepIndex && sent.stepIndex <= last {
			fmt.Fprintf(&lines, "\nstep %d, to %s: %.200q", sent.stepIndex-first, sent.serverName, sent.data)
		}
	}
	return lines.String()
}

// endStep makes next the end of the following step. If next is nil, no answer is held any more.
func (lockstep *Lockstep) endStep(next chan struct{}) {
	lockstep.mutex.Lock()
	defer lockstep.mutex.Unlock()
	close(lockstep.stepEnded)
	lockstep.stepIndex, lockstep.stepEnded = lockstep.stepIndex+1, next
}

// enterLockstep returns a channel whose closing lets data pass, or nil.
func (n *Network) enterLockstep(connection *link, isFromClient bool, data []byte) <-chan struct{} {
	n.mutex.Lock()
	lockstep := n.lockstep
	n.mutex.Unlock()
	if lockstep == nil || connection.getClientName() != lockstep.clientName {
		return nil
	}
	lockstep.mutex.Lock()
	defer lockstep.mutex.Unlock()
	if !isFromClient {
		return lockstep.stepEnded
	}
	lockstep.requests = append(lockstep.requests, request{lockstep.stepIndex, connection.serverName, data})
	return nil
}

func waitUntilIdle(pids map[string]int) {
	deadline := time.Now().Add(maxStepDuration)
	time.Sleep(minStepDuration)
	for idleCount := 0; idleCount < idleSampleCount && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		idleCount++
		for _, pid := range pids {
			if hasRunnableThread(pid) {
				idleCount = 0
			}
		}
	}
}

// hasRunnableThread includes the children of the process, and threads that wait for a disk. A process can exit at any moment.
func hasRunnableThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(process.ListChildren(pid), hasRunnableThread) || slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "D")
	})
}
