package authority

import (
	"context"
	"sync"
	"time"
)

// Signal wakes every goroutine that waits for a change. Its zero value is ready for use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next Notify closes. Call it before reading the state.
func (s *Signal) GetChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Notify closes the current channel.
func (s *Signal) Notify() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// Wait blocks until changed is closed or timeout has passed. It returns false if ctx has ended.
func Wait(ctx context.Context, changed <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-changed:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

// Sleep blocks for duration. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return Wait(ctx, nil, duration)
}
