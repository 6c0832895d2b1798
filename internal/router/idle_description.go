package router

import (
	"errors"
	"time"
)

// descriptionHoldTimeout is how long an idle client keeps a backend that has only parsed and described its statements.
// A driver that binds them next does so sooner, and then needs no second turn in the pool's queue.
const descriptionHoldTimeout = 20 * time.Millisecond

// hasOnlyDescribed reports whether the session holds a backend only because no Sync has followed its Parse and Describe, as after asyncpg's prepare().
func (s *session) hasOnlyDescribed() bool {
	t := &s.transaction
	return s.backend != nil && !s.isSynchronized && !t.isExplicit() && !t.isStarted() && len(t.prelude) == 0 && t.effects == 0 &&
		s.portals.unnamed == nil && len(s.portals.named) == 0
}

// waitAfterDescription is waitWhileIdle for hasOnlyDescribed. It releases the backend if no message arrives within descriptionHoldTimeout.
func (s *session) waitAfterDescription() error {
	if s.client.HasInput() {
		return nil
	}
	timer := time.AfterFunc(descriptionHoldTimeout, s.client.interruptRead)
	_, _, readErr := s.client.PeekHeader()
	if timer.Stop() || !isTimeout(readErr) {
		return readErr
	}
	s.takeBuffers()
	defer s.releaseBuffers()
	// The lease reports a lost backend that had state of the client.
	if err := s.state.leaveBackend(); ignoreInterruption(err) != nil && !errors.As(err, new(*backendError)) {
		return err
	}
	if err := s.client.Flush(); err != nil {
		return err
	}
	return readErr
}
