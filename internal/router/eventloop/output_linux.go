package eventloop

import (
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// maxBatchedSize is the most output of one socket that waits for the end of an iteration.
	maxBatchedSize = 16 << 10
	// chunkSize bounds the socket's copy of a large write that the kernel does not accept at once.
	chunkSize = 128 << 10
	// maxUnsentSize bounds the output of callers that do not wait, for a peer that does not read.
	maxUnsentSize = 4 * chunkSize
)

var errOutputLimit = fmt.Errorf("unsent output exceeds %d bytes", maxUnsentSize)

// Write never waits, because TLS also calls it from Read and Close: the socket's loop sends
// what the kernel does not accept at once. Any goroutine can call it. Bulk data needs WriteBatched.
func (s *Socket) Write(data []byte) (int, error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	switch {
	case len(s.output) > maxUnsentSize:
		s.failOutput(errOutputLimit)
	case s.isBatching:
		s.output = append(s.output, data...)
	case len(s.output) > 0:
		s.sendBytes(append(s.output, data...))
	default:
		s.sendBytes(data)
	}
	if s.sendErr != nil {
		return 0, s.sendErr
	}
	return len(data), nil
}

// WriteBatched writes data to writer, which is s or a layer above it, such as TLS, and calls Drain. On a loop, a
// small output is instead sent at the end of the iteration, and a failure to send it fails the next read or write.
func (s *Socket) WriteBatched(writer io.Writer, data []byte) error {
	if s.task != nil && s.task.current != nil && s.beginBatch(len(data)) {
		defer s.endBatch(s.task.current)
		_, err := writer.Write(data)
		return err
	}
	for chunk := range slices.Chunk(data, chunkSize) {
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
		if err := s.Drain(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Socket) beginBatch(size int) bool {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.isBatching = len(s.output)+size <= maxBatchedSize
	return s.isBatching
}

func (s *Socket) endBatch(sender *loop) {
	s.outputMutex.Lock()
	s.isBatching = false
	s.outputMutex.Unlock()
	sender.unsent[s.peer] = append(sender.unsent[s.peer], s)
}

// Drain waits until the kernel has accepted all output.
func (s *Socket) Drain() error {
	if err := s.sendOutput(); err != nil || !s.isCongested.Load() {
		return err
	}
	s.mutex.Lock()
	err := s.waitUntil(func() bool { return !s.isCongested.Load() }, &s.writeDeadline)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return s.sendOutput()
}

// sendOutput sends what the kernel accepts. Every later write repeats its error.
func (s *Socket) sendOutput() error {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.sendBytes(s.output)
	return s.sendErr
}

// sendBytes replaces output with the part of unsent that the kernel does not accept. The caller holds outputMutex.
func (s *Socket) sendBytes(unsent []byte) {
	for len(unsent) > 0 && s.sendErr == nil {
		switch count, errno := s.transferBytes(unix.SYS_SENDTO, unsent, unix.MSG_NOSIGNAL); errno {
		case 0:
			unsent = unsent[count:]
		case unix.EAGAIN:
			// The send is repeated once isCongested is set, because the loop ignores an event that precedes that.
			if s.isCongested.Swap(true) {
				s.output = append(s.output[:0], unsent...)
				return
			}
		default:
			s.failOutput(os.NewSyscallError("sendto", errno))
		}
	}
	if s.output = s.output[:0]; s.isCongested.Swap(false) {
		s.wakeWaiters()
	}
}

// failOutput also ends reading, so that nothing waits for the response to output that was never sent.
func (s *Socket) failOutput(cause error) {
	if s.sendErr == nil {
		s.sendErr = cause
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
	}
}
