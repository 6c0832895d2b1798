package router

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// maxRequestSize is the size at which a pipeline is cut, as if the client had sent Flush.
const maxRequestSize = 1 << 20

// These message types, which no client can send, stand for a message for which the router had no memory. discardedQuery implies a Sync.
const (
	discardedMessage byte = iota
	discardedQuery
)

// errRequestCut means that the next message belongs to the next request.
var errRequestCut = errors.New("the request is cut")

// request holds a copy of the client's messages up to the point at which it awaits responses.
type request struct {
	frames []byte
	// hasOneStatement means that the request runs one statement and ends with Sync, or is a Query.
	hasOneStatement bool
}

// waitForRequest returns when a message begins to arrive. Until then it serves the pool and a pinned backend.
func (s *session) waitForRequest() error {
	for {
		var err error
		switch {
		case s.cancel.hasClientVanished.Load():
			return io.EOF
		case s.router.shutdown.Err() != nil && !s.client.HasInput() && !s.transaction.isExplicit() && (s.backend == nil || s.isSynchronized):
			return newShutdownError()
		case s.processIDs.hasWithheldNotification():
			return newProcessIDError()
		case s.state.poolClient.HasLostState():
			return newLostStateError()
		case s.state.poolClient.IsRecalled() && !s.transaction.isExplicit():
			if err := s.state.serveRecall(); err != nil {
				return err
			}
			continue
		case s.isPinned:
			err = s.state.waitWhilePinned()
		case s.hasOnlyDescribed():
			err = s.waitAfterDescription()
		default:
			err = s.waitWhileIdle()
		}
		if !isTimeout(err) {
			return err
		}
		s.client.clearInterruption()
	}
}

// waitWhileIdle drops a large unnamed statement that has run, if the client stays idle.
func (s *session) waitWhileIdle() error {
	unnamed := s.statements.unnamed
	if unnamed == nil || len(unnamed.SQL) <= maxIdleStatementSize || !unnamed.hasRun || s.transaction.isStarted() {
		_, _, err := s.client.PeekHeader()
		return err
	}
	timer := time.AfterFunc(idleStatementTimeout, s.client.interruptRead)
	_, _, err := s.client.PeekHeader()
	if !timer.Stop() && err != nil {
		s.statements.unnamed = nil
	}
	return err
}

// requestReader fills request from client. It reserves memory for a large one in the share of tenant, which can be nil.
type requestReader struct {
	client  *clientConn
	memory  *memoryAccount
	tenant  *routes.Tenant
	request *request
}

// appendClientMessage adds the next message, of size bytes, to the request.
func (r requestReader) appendClientMessage(messageType byte, size int) error {
	if total := len(r.request.frames) + size; total > maxUnreservedSize && !r.memory.tryReserveMemory(r.tenant, total) {
		if size <= maxUnreservedSize || len(r.request.frames) > maxUnreservedSize {
			return errRequestCut
		}
		if err := r.memory.reserveRequestMemory(r.tenant, total); errors.Is(err, errBufferTimeout) {
			return r.discardClientMessage(messageType, size)
		} else if err != nil {
			return err
		}
	}
	if r.memory.reservedSize > 0 && r.client.GetInputSize() < size {
		timeout := r.memory.budget.timeout + time.Duration(size/minUploadRate)*time.Second
		defer time.AfterFunc(timeout, func() { _ = r.client.Close() }).Stop()
	}
	for {
		message, err := r.client.PeekMessage()
		if !r.client.retryRead(err) {
			r.request.frames = append(r.request.frames, message...)
			r.client.Consume(message)
			return err
		}
	}
}

// discardClientMessage replaces the next message, of size bytes, with one that fails.
func (r requestReader) discardClientMessage(messageType byte, size int) error {
	replacement := discardedMessage
	if messageType == wire.Query || messageType == wire.FunctionCall {
		replacement = discardedQuery
	}
	r.request.frames = wire.AppendMessage(r.request.frames, replacement)
	return r.client.streamMessage(io.Discard, size)
}

// completesStatement reports whether a message continues the usual sequence of one statement, which is not cut, so that it can be replayed.
func completesStatement(previousType, messageType byte) bool {
	sequence := []byte{wire.Parse, wire.Bind, wire.Describe, wire.Execute, wire.Sync}
	return bytes.IndexByte(sequence, messageType) > max(0, bytes.IndexByte(sequence, previousType))
}

func (r requestReader) readRequest() error {
	*r.request = request{frames: r.request.frames[:0]}
	executeCount, isCut, previousType := 0, false, byte(0)
	for !isCut || r.client.HasInput() {
		messageType, size, err := r.client.waitForHeader()
		if err != nil {
			return err
		}
		switch messageType {
		case wire.Parse, wire.Bind, wire.Describe, wire.Close, wire.Execute, wire.Sync, wire.Query, wire.FunctionCall:
			if len(r.request.frames) >= maxRequestSize && !completesStatement(previousType, messageType) {
				return nil
			}
			previousType, err = messageType, r.appendClientMessage(messageType, size)
			if errors.Is(err, errRequestCut) {
				return nil
			}
			if messageType == wire.Execute || messageType == wire.Query {
				executeCount++
			}
			if messageType == wire.Sync || messageType == wire.Query || messageType == wire.FunctionCall {
				r.request.hasOneStatement = executeCount == 1
				return err
			}
		case wire.Flush:
			isCut, err = true, r.client.streamMessage(io.Discard, size)
		case wire.Terminate, wire.CopyData, wire.CopyDone, wire.CopyFail:
			if len(r.request.frames) > 0 {
				return nil
			}
			if messageType == wire.Terminate {
				return io.EOF
			}
			// This is the remainder of a COPY that has failed.
			isCut, err = true, r.client.streamMessage(io.Discard, size)
		default:
			return newFatalError(pgerrcode.ProtocolViolation, "invalid frontend message type %q", messageType)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
