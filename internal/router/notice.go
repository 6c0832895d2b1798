package router

import (
	"time"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// maxNoticeDelay is how long a notice stays in the output of a request that can be replayed.
const maxNoticeDelay = time.Second

// handleNotice keeps a notice in its position among the responses. A notice is a result that a
// replay need not repeat, so a request is not replayed once the client has received one.
func (s *session) handleNotice(current *expectation, notice wire.Message) error {
	// A script is the client's, and the server parses all of it before it runs the guard in it.
	if current.source != originClient && current.requestType != wire.Sync {
		return nil
	}
	s.client.Output = append(s.client.Output, notice...)
	if !s.round.isReplayable || len(s.client.Output) > maxBufferedOutput {
		return s.streamOutput()
	}
	// A parser's notice can precede the refusal of a guard.
	if s.round.noticeDeadline.IsZero() && (s.round.hasPassedGuard || !s.round.hasSentGuard) {
		s.round.noticeDeadline = time.Now().Add(maxNoticeDelay)
	}
	return nil
}

// deliverOverdueNotices streams the output if the backend's next message does not arrive before noticeDeadline.
func (s *session) deliverOverdueNotices() error {
	if s.round.noticeDeadline.IsZero() || s.round.retry.isScheduled() || s.backend.HasInput() {
		return nil
	}
	_ = s.backend.SetReadDeadline(s.round.noticeDeadline)
	_, _, err := s.backend.PeekHeader()
	_ = s.backend.SetReadDeadline(time.Time{})
	if !isTimeout(err) {
		// The next read reports any other error.
		return nil
	}
	s.round.noticeDeadline = time.Time{}
	return s.streamOutput()
}
