package router

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// maxRequestSize is the size at which a pipeline is cut, as if the client had sent Flush.
const maxRequestSize = 1 << 20

// errRequestCut means that the next message belongs to the next request.
var errRequestCut = errors.New("the request is cut")

// request holds a copy of the client's messages up to the point at which it awaits responses.
type request struct {
	frames []byte
	// hasOneStatement means that the request runs one statement and ends with Sync, or is a Query.
	hasOneStatement bool
}

// interruptRead makes the session's current or next read from the client fail with a timeout.
func (s *session) interruptRead() { s.poolClient.Interrupt() }

// waitForRequest returns when a message begins to arrive. Until then it serves the pool and a pinned backend.
func (s *session) waitForRequest() error {
	for {
		var err error
		switch {
		case s.cancel.hasClientVanished.Load():
			return io.EOF
		case s.shutdown.Err() != nil && !s.client.HasInput():
			return newShutdownError()
		case s.poolClient.HasLostState():
			return newLostStateError()
		case s.poolClient.IsRecalled() && !s.transaction.isExplicit:
			if err := s.serveRecall(); err != nil {
				return err
			}
			continue
		case s.isPinned:
			err = s.waitWhilePinned()
		default:
			err = s.waitWhileIdle()
		}
		if !isTimeout(err) {
			return err
		}
		_ = s.client.SetReadDeadline(time.Time{})
	}
}

// waitWhileIdle drops a large unnamed statement that has run, if the client stays idle.
func (s *session) waitWhileIdle() error {
	unnamed := s.statements.unnamed
	if unnamed == nil || len(unnamed.SQL) <= maxIdleStatementSize || !unnamed.hasRun || s.transaction.isStarted {
		_, _, err := s.client.PeekHeader()
		return err
	}
	timer := time.AfterFunc(idleStatementTimeout, s.interruptRead)
	_, _, err := s.client.PeekHeader()
	if !timer.Stop() && err != nil {
		s.statements.unnamed = nil
	}
	return err
}

// retryRead reports whether a read that has returned err should be repeated.
func (s *session) retryRead(err error) bool {
	if !isTimeout(err) {
		return false
	}
	_ = s.client.SetReadDeadline(time.Time{})
	return s.shutdown.Err() == nil
}

// peekClientHeader ignores an interruption by the pool, which the request's own use of the pool serves.
func (s *session) peekClientHeader() (messageType byte, size int, err error) {
	for {
		messageType, size, err = s.client.PeekHeader()
		if !s.retryRead(err) {
			return messageType, size, err
		}
	}
}

// forwardClientMessage consumes the next message, of size bytes, without buffering it.
func (s *session) forwardClientMessage(target io.Writer, size int) error {
	for {
		var err error
		size, err = s.client.ForwardInput(target, size)
		if !s.retryRead(err) {
			return err
		}
	}
}

// appendClientMessage adds the next message, of size bytes, to the request.
func (s *session) appendClientMessage(size int) error {
	if total := len(s.request.frames) + size; total > maxUnreservedSize && !s.tryReserveMemory(total) {
		if size <= maxUnreservedSize || len(s.request.frames) > maxUnreservedSize {
			return errRequestCut
		}
		if err := s.reserveMemory(total); err != nil {
			return err
		}
	}
	if s.reservedSize > 0 && s.client.GetInputSize() < size {
		timeout := s.router.config.QueueTimeout + time.Duration(size/minUploadRate)*time.Second
		defer time.AfterFunc(timeout, func() { _ = s.client.Close() }).Stop()
	}
	for {
		message, err := s.client.PeekMessage()
		if !s.retryRead(err) {
			s.request.frames = append(s.request.frames, message...)
			s.client.Consume(message)
			return err
		}
	}
}

// completesStatement reports whether a message continues the usual sequence of one statement, which is not cut, so that it can be replayed.
func completesStatement(previousType, messageType byte) bool {
	sequence := []byte{wire.Parse, wire.Bind, wire.Describe, wire.Execute, wire.Sync}
	return bytes.IndexByte(sequence, messageType) > max(0, bytes.IndexByte(sequence, previousType))
}

func (s *session) readRequest() error {
	s.request = request{frames: s.request.frames[:0]}
	executeCount, isCut, previousType := 0, false, byte(0)
	for !isCut || s.client.HasInput() {
		messageType, size, err := s.peekClientHeader()
		if err != nil {
			return err
		}
		switch messageType {
		case wire.Parse, wire.Bind, wire.Describe, wire.Close, wire.Execute, wire.Sync, wire.Query, wire.FunctionCall:
			if len(s.request.frames) >= maxRequestSize && !completesStatement(previousType, messageType) {
				return nil
			}
			previousType, err = messageType, s.appendClientMessage(size)
			if errors.Is(err, errRequestCut) {
				return nil
			}
			if messageType == wire.Execute || messageType == wire.Query {
				executeCount++
			}
			if messageType == wire.Sync || messageType == wire.Query || messageType == wire.FunctionCall {
				s.request.hasOneStatement = executeCount == 1
				return err
			}
		case wire.Flush:
			isCut, err = true, s.forwardClientMessage(io.Discard, size)
		case wire.Terminate, wire.CopyData, wire.CopyDone, wire.CopyFail:
			if len(s.request.frames) > 0 {
				return nil
			}
			if messageType == wire.Terminate {
				return io.EOF
			}
			// This is the remainder of a COPY that has failed.
			isCut, err = true, s.forwardClientMessage(io.Discard, size)
		default:
			return newFatalError(pgerrcode.ProtocolViolation, "invalid frontend message type %q", messageType)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
