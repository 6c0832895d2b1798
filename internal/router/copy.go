package router

import (
	"errors"
	"io"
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
	s.history = nil
	s.isCopyStopped.Store(false)
	backend, done := s.backend, make(chan struct{})
	s.copyDone, s.hasCopied = done, true
	go func() {
		defer close(done)
		s.relayCopyData(backend)
	}()
	return nil
}

// stopCopy ends the relay. After an error, the client need not send CopyDone.
func (s *session) stopCopy() {
	if s.copyDone == nil {
		return
	}
	s.isCopyStopped.Store(true)
	s.interruptRead()
	<-s.copyDone
	s.copyDone = nil
	_ = s.client.SetReadDeadline(time.Time{})
}

// peekCopyHeader returns the type 0 if the relay is stopped or the client's connection fails.
func (s *session) peekCopyHeader() (messageType byte, size int) {
	for !s.isCopyStopped.Load() {
		messageType, size, err := s.client.PeekHeader()
		if !s.retryRead(err) {
			return messageType, size
		}
	}
	return 0, 0
}

// relayCopyData leaves an error of either connection for the session to encounter.
func (s *session) relayCopyData(backend *pool.Backend) {
	output := &wire.OutputWriter{Conn: backend.Conn, FlushSize: maxBufferedOutput}
	for isFinished := false; !isFinished; {
		var err error
		switch messageType, size := s.peekCopyHeader(); messageType {
		case wire.CopyData, wire.CopyDone, wire.CopyFail:
			err, isFinished = s.forwardClientMessage(output, size), messageType != wire.CopyData
		case wire.Flush, wire.Sync:
			err = s.forwardClientMessage(io.Discard, size)
		default:
			// The server ignores this if the COPY has already failed.
			backend.Output, isFinished = wire.AppendText(backend.Output, wire.CopyFail, "the client did not complete its data"), true
		}
		if err != nil {
			// The server can have received a part of the message.
			_ = backend.Close()
			return
		}
		if isFinished {
			backend.Output = wire.AppendMessage(backend.Output, wire.Flush)
		}
		if (isFinished || !s.client.HasInput()) && backend.Flush() != nil {
			return
		}
	}
}
