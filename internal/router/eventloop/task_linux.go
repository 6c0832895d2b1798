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
)

// suspension is the reason for which a task yields.
type suspension uint8

const (
	suspensionPark suspension = iota
	suspensionDetach
)

// Task is a coroutine. Only Wake may be called from outside it.
type Task struct {
	state  atomic.Int32
	resume func() (suspension, bool)
	yield  func(suspension) bool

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
	t := &Task{detachments: make(chan struct{}, 1), watches: make(chan (<-chan struct{}), 1)}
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

// Attach lets the task continue on a worker after its next wait.
func (t *Task) Attach() { t.isAttached = true }

// Detach continues the task as an ordinary goroutine, which may block, until Attach or Park. t can be nil.
func (t *Task) Detach() {
	if t == nil || !t.isAttached {
		return
	}
	if t.isAttached = false; t.current != nil {
		t.yield(suspensionDetach)
	}
}

// Park attaches the task, and suspends it until Wake is called or done, which can be nil, is closed.
// It can return early, so the caller must check its condition before each call. The process must have had a socket.
func (t *Task) Park(done <-chan struct{}) {
	if done != t.watched {
		select {
		case <-t.watches:
		default:
		}
		t.watched = done
		t.watches <- done
	}
	t.Attach()
	t.yield(suspensionPark)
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

// markNotified reports whether the task was parked, in which case the caller must queue it.
func (t *Task) markNotified() bool { return t.state.Swap(stateNotified) == stateParked }
