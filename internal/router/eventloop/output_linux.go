package eventloop

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// maxBatchedSize is the most output of one socket that is queued as a job.
	maxBatchedSize = 16 << 10
	// chunkSize bounds the socket's copy of a large write.
	chunkSize = 128 << 10
	// maxUnsentSize bounds the output of callers that do not wait, for a peer that does not read.
	maxUnsentSize = 4 * chunkSize
)

var errOutputLimit = fmt.Errorf("unsent output exceeds %d bytes", maxUnsentSize)

// Write never waits, because TLS also calls it from Read and Close: a worker sends what the
// kernel does not accept at once. Any goroutine can call it. Bulk data needs WriteBatched.
func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.output) > maxUnsentSize {
		s.failOutput(errOutputLimit)
	}
	if s.sendErr != nil {
		return 0, s.sendErr
	}
	if s.output = append(s.output, data...); !s.isBatching {
		s.sendOutput()
	}
	return len(data), s.sendErr
}

// WriteBatched writes data to writer, which is s or a layer above it, such as TLS, and calls Drain. If all workers are busy, a
// small output is instead sent after the runnable tasks have run, and a failure to send it fails the next read or write.
func (s *Socket) WriteBatched(writer io.Writer, data []byte) error {
	if s.task != nil && s.task.current != nil && s.task.current.isSaturated && s.beginBatch(len(data)) {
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBatching = len(s.output)+size <= maxBatchedSize
	return s.isBatching
}

func (s *Socket) endBatch(current *worker) {
	s.mutex.Lock()
	s.isBatching = false
	s.mutex.Unlock()
	current.written = append(current.written, s)
}

// Drain waits until the kernel has accepted all output.
func (s *Socket) Drain() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendOutput()
	s.isDraining = true
	err := s.waitUntil(func() bool { return len(s.output) == 0 || s.sendErr != nil }, &s.writeDeadline)
	s.isDraining = false
	return cmp.Or(err, s.sendErr)
}

func (s *Socket) flushOutput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendOutput()
}

// sendOutput sends what the kernel accepts, unless another call is doing so. It is called
// with mutex held, and releases it during a send, at the end of which preemption is likely.
func (s *Socket) sendOutput() {
	if s.isSending {
		return
	}
	for len(s.output) > 0 && s.isWritable && s.sendErr == nil {
		unsent := s.output
		s.isSending, s.isWritable = true, false
		s.mutex.Unlock()
		count, errno := s.transferBytes(unix.SYS_SENDTO, unsent, unix.MSG_NOSIGNAL)
		s.mutex.Lock()
		s.isSending, s.isWritable = false, s.isWritable || errno != unix.EAGAIN
		s.output = s.output[:copy(s.output, s.output[count:])]
		if errno != 0 && errno != unix.EAGAIN {
			s.failOutput(os.NewSyscallError("sendto", errno))
		}
	}
	if s.changed.Broadcast(); s.isDraining {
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
