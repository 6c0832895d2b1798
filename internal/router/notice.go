package router

import "github.com/cellshift/cellshift/internal/router/wire"

// handleNotice keeps a notice in its position among the responses. It delivers a progress message promptly,
// unless that would also deliver a result of a request that can still be replayed.
func (s *session) handleNotice(current *expectation, notice wire.Message) error {
	// A script is the client's, and the server parses all of it before it runs the guard in it.
	if current.source != originClient && current.requestType != wire.Sync {
		return nil
	}
	s.client.Output = append(s.client.Output, notice...)
	if !s.round.isReplayable || len(s.client.Output) > maxBufferedOutput {
		return s.streamOutput()
	}
	count, isComplete := countAcknowledgements(s.client.Output)
	if !isComplete {
		return nil
	}
	s.round.acknowledgementCount += count
	s.wait.deliveredCount = max(s.wait.deliveredCount, s.round.acknowledgementCount)
	return s.flushOutput()
}

// isAcknowledgement reports whether a replay of the request repeats the message, whatever its result.
func isAcknowledgement(message wire.Message) bool {
	switch message.GetType() {
	case wire.ParseComplete, wire.BindComplete, wire.CloseComplete, wire.ParameterDescription, wire.RowDescription, wire.NoData:
		return true
	default:
		return false
	}
}

// countAcknowledgements also reports whether output has nothing but acknowledgements and notices.
func countAcknowledgements(output []byte) (count int, isComplete bool) {
	for len(output) > 0 {
		var message wire.Message
		message, output = wire.CutMessage(output)
		if isAcknowledgement(message) {
			count++
		} else if message.GetType() != wire.NoticeResponse {
			return count, false
		}
	}
	return count, true
}

// dropRepeatedAcknowledgements removes from the output those that an earlier attempt has delivered before a notice.
func (s *session) dropRepeatedAcknowledgements() {
	if s.round.repeatedCount == 0 {
		return
	}
	kept := s.client.Output[:0]
	for rest := s.client.Output; len(rest) > 0; {
		var message wire.Message
		message, rest = wire.CutMessage(rest)
		if s.round.repeatedCount > 0 && isAcknowledgement(message) {
			s.round.repeatedCount--
		} else {
			kept = append(kept, message...)
		}
	}
	s.client.Output = kept
}
