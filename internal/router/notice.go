package router

import (
	"time"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// maxNoticeDelay is how long a notice stays in the output of a request that can be replayed.
const maxNoticeDelay = time.Second

// handleNotice keeps a notice in its position among the responses. A notice is a result that a
// replay need not repeat, so a request is not replayed once the client has received one.
func (r responseReader) handleNotice(current *expectation, notice wire.Message) error {
	// A script is the client's, and the server parses all of it before it runs the guard in it.
	if r.transaction.recordWriteDelay(notice) || current.source != originClient && current.requestType != wire.Sync {
		return nil
	}
	r.client.Output = append(r.client.Output, notice...)
	if !r.requestAttempt.isReplayable() || len(r.client.Output) > maxBufferedOutput {
		return r.streamOutput()
	}
	// A parser's notice can precede the refusal of a guard.
	if r.requestAttempt.noticeDeadline.IsZero() && !r.requestAttempt.isGuardPending() {
		r.requestAttempt.noticeDeadline = time.Now().Add(maxNoticeDelay)
	}
	return nil
}

// deliverOverdueNotices streams the output if the backend's next message does not arrive before noticeDeadline.
func (r responseReader) deliverOverdueNotices() error {
	if r.requestAttempt.noticeDeadline.IsZero() || r.requestAttempt.retry.isScheduled() || r.backend.HasInput() {
		return nil
	}
	_ = r.backend.SetReadDeadline(r.requestAttempt.noticeDeadline)
	_, _, err := r.backend.PeekHeader()
	_ = r.backend.SetReadDeadline(time.Time{})
	if !isTimeout(err) {
		// The next read reports any other error.
		return nil
	}
	r.requestAttempt.noticeDeadline = time.Time{}
	return r.streamOutput()
}
