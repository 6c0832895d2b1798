package router

import (
	"errors"
	"io"
	"sync/atomic"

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
func (e *exchange) receiveCopyResponses() error {
	e.relay.hasStarted = false
	err := e.receiveResponses()
	if e.relay.hasStarted && ignoreInterruption(err) == nil {
		return errCopyConsumedRequest
	}
	return err
}

// startCopy relays the client's data in a second goroutine, while the session goes on reading notices and errors.
func (r responseReader) startCopy(response wire.Message) error {
	r.client.Output = append(r.client.Output, response...)
	if err := r.streamOutput(); err != nil {
		return err
	}
	r.writer.finishWrite()
	r.history = nil
	r.relay.startRelay(&r.client, r.backend)
	return nil
}

// copyRelay sends the data of COPY FROM STDIN to a backend. While it runs, it alone reads from client and writes to that backend.
type copyRelay struct {
	client *clientConn
	// done is closed when the goroutine has ended. It is nil if there is none.
	done       chan struct{}
	hasStarted bool
	isStopped  atomic.Bool
}

func (r *copyRelay) startRelay(client *clientConn, backend *pool.Backend) {
	r.isStopped.Store(false)
	done := make(chan struct{})
	r.client, r.done, r.hasStarted = client, done, true
	go func() {
		defer close(done)
		r.relayCopyData(backend)
	}()
}

// stopRelay does nothing if none is running. After an error, the client need not send CopyDone.
func (r *copyRelay) stopRelay() {
	if r.done == nil {
		return
	}
	r.isStopped.Store(true)
	r.client.interruptRead()
	<-r.done
	r.done = nil
	r.client.clearInterruption()
}

// peekCopyHeader returns the type 0 if the relay is stopped or the client's connection fails.
func (r *copyRelay) peekCopyHeader() (messageType byte, size int) {
	for !r.isStopped.Load() {
		messageType, size, err := r.client.PeekHeader()
		if !r.client.retryRead(err) {
			return messageType, size
		}
	}
	return 0, 0
}

// relayCopyData leaves an error of either connection for the session to encounter.
func (r *copyRelay) relayCopyData(backend *pool.Backend) {
	output := &wire.OutputWriter{Conn: backend.Conn, FlushSize: maxBufferedOutput}
	for isFinished := false; !isFinished; {
		var err error
		switch messageType, size := r.peekCopyHeader(); messageType {
		case wire.CopyData, wire.CopyDone, wire.CopyFail:
			err, isFinished = r.client.streamMessage(output, size), messageType != wire.CopyData
		case wire.Flush, wire.Sync:
			err = r.client.streamMessage(io.Discard, size)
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
		if (isFinished || !r.client.HasInput()) && backend.Flush() != nil {
			return
		}
	}
}
