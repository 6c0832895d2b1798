package router

import (
	"errors"
	"time"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// errCopyConsumedRequest reports that COPY FROM STDIN began after Execute. The server
// would ignore a Sync that the client sent before the data, so the router drops it.
var errCopyConsumedRequest = errors.New("COPY consumed the request")

func skipSync(frames []byte) []byte {
	if len(frames) > 0 && frames[0] == wire.Sync {
		_, frames = wire.CutMessage(frames)
	}
	return frames
}

// receiveCopyResponses runs the Execute of COPY FROM STDIN to its end.
func (s *session) receiveCopyResponses() error {
	s.hasCopied = false
	err := s.receiveResponses()
	if s.hasCopied && ignoreInterruption(err) == nil {
		return errCopyConsumedRequest
	}
	return err
}

// startCopy relays the client's data in a second goroutine, while the session goes on reading notices and errors.
func (s *session) startCopy(response wire.Message) error {
	s.client.Output = append(s.client.Output, response...)
	if err := s.streamOutput(); err != nil {
		return err
	}
	s.finishBackendWrite()
	backend, done := s.backend, make(chan struct{})
	s.copyDone, s.hasCopied = done, true
	go func() {
		defer close(done)
		relayCopyData(s.client, backend)
	}()
	return nil
}

// stopCopy ends the relay. After an error, the client need not send CopyDone.
func (s *session) stopCopy() {
	if s.copyDone == nil {
		return
	}
	_ = s.client.SetReadDeadline(time.Now())
	<-s.copyDone
	s.copyDone = nil
	_ = s.client.SetReadDeadline(time.Time{})
}

// relayCopyData leaves an error of either connection for the session to encounter.
func relayCopyData(client *wire.Conn, backend *pool.Backend) {
	for isFinished := false; !isFinished; {
		message, err := client.PeekMessage()
		messageType := byte(0)
		if err == nil {
			messageType = message.GetType()
		}
		switch messageType {
		case wire.CopyData, wire.CopyDone, wire.CopyFail:
			backend.Output, isFinished = append(backend.Output, message...), messageType != wire.CopyData
			client.Consume(message)
		case wire.Flush, wire.Sync:
			client.Consume(message)
		default:
			// The server ignores this if the COPY has already failed.
			backend.Output, isFinished = wire.AppendText(backend.Output, wire.CopyFail, "the client did not complete its data"), true
		}
		if isFinished {
			backend.Output = wire.AppendMessage(backend.Output, wire.Flush)
		}
		if (isFinished || !client.HasInput() || len(backend.Output) > maxBufferedOutput) && backend.Flush() != nil {
			return
		}
	}
}
