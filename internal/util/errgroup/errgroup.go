// Package errgroup is golang.org/x/sync/errgroup, except that a panic becomes the error of its goroutine.
// A mover's jobs use it, so that a defect that one tenant's data triggers ends no other tenant's work.
package errgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"

	"golang.org/x/sync/errgroup"
)

// ErrPanic wraps the value of a panic.
var ErrPanic = errors.New("internal error")

// RunRecovering returns the result of work. If work panics, it logs the stack and returns ErrPanic.
func RunRecovering(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("goroutine panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: panic: %v", ErrPanic, cause)
		}
	}()
	return work()
}

// Group is a set of goroutines with one result. The zero value is valid, and cancels nothing.
type Group struct {
	// withContext replaces plain in a result of WithContext.
	withContext *errgroup.Group
	plain       errgroup.Group
}

// WithContext returns a group, and a context that the group's first error or the end of its Wait cancels.
func WithContext(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{withContext: group}, ctx
}

func (group *Group) getGroup() *errgroup.Group { return cmp.Or(group.withContext, &group.plain) }

// SetLimit makes Go wait while goroutineCount goroutines are running.
func (group *Group) SetLimit(goroutineCount int) { group.getGroup().SetLimit(goroutineCount) }

// Go runs work on a new goroutine, under RunRecovering.
func (group *Group) Go(work func() error) {
	group.getGroup().Go(func() error { return RunRecovering(work) })
}

// Wait returns the first error, when all goroutines have ended.
func (group *Group) Wait() error { return group.getGroup().Wait() }
