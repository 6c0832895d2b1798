package eventloop

import (
	"iter"
	"sync/atomic"
)

// maxReadCount is the number of consecutive reads after which a task is detached.
const maxReadCount = 32

// Values of Task.state.
const (
	stateRunning int32 = iota
	// stateNotified means that the task is queued, or will be as soon as it parks.
	stateNotified
	stateParked
	// stateBlocked means that the task is detached, and waits in Park for wakeups.
	stateBlocked
)

// suspension is the reason for which a task yields.
type suspension uint8

const (
	suspensionPark suspension = iota
	suspensionDetach
)

// Task is a coroutine. Only Wake may be called from outside it.
type Task struct {
	state   atomic.Int32
	wakeups chan struct{}
	resume  func() (suspension, bool)
	yield   func(suspension) bool

	isAttached bool
	// readCount counts the reads since the task was resumed.
	readCount int
	// current is the worker that is running the task, or nil.
	current *worker
	watched <-chan struct{}

	// These are received by RunTask's goroutine. detachments is closed when the task has ended.
	detachments chan struct{}
	watches     chan (<-chan struct{})
}

// RunTask runs body as a task, which starts detached, and returns when body has returned.
func RunTask(body func(*Task)) {
	t := &Task{wakeups: make(chan struct{}, 1), detachments: make(chan struct{}, 1), watches: make(chan (<-chan struct{}), 1)}
	t.resume, _ = iter.Pull(func(yield func(suspension) bool) {
		t.yield = yield
		body(t)
	})
	t.runOn(nil)
	var watched <-chan struct{}
	for {
		select {
		case _, isRunning := <-t.detachments:
			if !isRunning {
				return
			}
			t.runOn(nil)
		case watched = <-t.watches:
		case <-watched:
			watched = nil
			t.Wake()
		}
	}
}

// runOn resumes the task until it yields. current is nil in RunTask's goroutine.
func (t *Task) runOn(current *worker) {
	t.current, t.readCount = current, 0
	t.state.Store(stateRunning)
	switch reason, isRunning := t.resume(); {
	case !isRunning:
		close(t.detachments)
	case reason == suspensionDetach:
		t.detachments <- struct{}{}
	case !t.state.CompareAndSwap(stateRunning, stateParked):
		shared.submitTask(t)
	}
}

// Attach lets the task continue on a worker after its next wait. The process must have had a socket.
func (t *Task) Attach() { t.isAttached = true }

// Detach continues the task as an ordinary goroutine, which may block, until Attach. t can be nil.
func (t *Task) Detach() {
	if t == nil || !t.isAttached {
		return
	}
	if t.isAttached = false; t.current != nil {
		t.yield(suspensionDetach)
	}
}

// Park suspends the task until Wake is called or done, which can be nil, is closed.
// It can return early, so the caller must check its condition before each call.
// A detached task stays detached, because another goroutine can be using one of its sockets.
func (t *Task) Park(done <-chan struct{}) {
	if !t.isAttached {
		t.blockGoroutine(done)
		return
	}
	if done != t.watched {
		select {
		case <-t.watches:
		default:
		}
		t.watched = done
		t.watches <- done
	}
	t.yield(suspensionPark)
}

// blockGoroutine is Park for a detached task.
func (t *Task) blockGoroutine(done <-chan struct{}) {
	if t.state.CompareAndSwap(stateRunning, stateBlocked) {
		select {
		case <-t.wakeups:
		case <-done:
		}
	}
	t.state.Store(stateRunning)
}

// limitReads gives a task that transfers bulk data a thread of its own. t can be nil.
func (t *Task) limitReads() {
	if t == nil || t.current == nil {
		return
	}
	if t.readCount++; t.readCount > maxReadCount {
		t.Detach()
	}
}

// Wake ends the task's current or next Park.
func (t *Task) Wake() {
	if t.markNotified() {
		shared.submitTask(t)
	}
}

// markNotified wakes a task in stateBlocked. It reports whether the task was in stateParked, in which case the caller must queue it.
func (t *Task) markNotified() bool {
	previous := t.state.Swap(stateNotified)
	if previous == stateBlocked {
		select {
		case t.wakeups <- struct{}{}:
		default:
		}
	}
	return previous == stateParked
}
