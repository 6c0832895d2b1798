// Package wire frames PostgreSQL protocol messages without decoding them, and
// encodes the few messages that a router originates.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

const (
	headerSize = 5
	// idleBufferSize is the size of the input buffer that a connection keeps for ever.
	idleBufferSize = 1 << 10
	// bufferSize is the size of the shared input buffers, to which a connection changes if its own is too small.
	bufferSize = 16 << 10
	// maxRetainedSize is the largest buffer that is kept after its content is consumed.
	maxRetainedSize = 256 << 10
)

// ErrMessageLength reports a length field that is negative or above the connection's limit.
var ErrMessageLength = errors.New("invalid message length")

// Conn is a buffered protocol connection. One goroutine may read while another writes.
type Conn struct {
	net.Conn
	// Output holds the encoded messages that the next Flush sends.
	Output []byte
	// MaxMessageSize limits the length field of received messages.
	MaxMessageSize int

	idleInput  []byte
	input      []byte
	start, end int
	progress   atomic.Uint32
}

// Progress increases before and after each wait for input, so it is odd during one.
type Progress uint32

// IsIdleSince reports that the connection's owner has not waited for input at any time since earlier.
func (p Progress) IsIdleSince(earlier Progress) bool { return p == earlier && p%2 == 0 }

// GetProgress can be called by any goroutine.
func (c *Conn) GetProgress() Progress { return Progress(c.progress.Load()) }

var inputPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// NewConn wraps a TCP or TLS connection.
func NewConn(conn net.Conn, maxMessageSize int) *Conn {
	input := make([]byte, idleBufferSize)
	return &Conn{Conn: OptimizeSocket(conn), MaxMessageSize: maxMessageSize, idleInput: input, input: input}
}

// GetInputSize returns the number of received bytes that are waiting in the buffer.
func (c *Conn) GetInputSize() int { return c.end - c.start }

// HasInput reports whether received bytes are waiting in the buffer.
func (c *Conn) HasInput() bool { return c.start < c.end }

// PeekHeader returns the type and the whole size of the next message, without reading its body.
func (c *Conn) PeekHeader() (messageType byte, size int, err error) {
	if c.end-c.start < headerSize {
		if err := c.fillInput(headerSize); err != nil {
			return 0, 0, err
		}
	}
	length := int(binary.BigEndian.Uint32(c.input[c.start+1:]))
	if length < 4 || length > c.MaxMessageSize {
		return 0, 0, fmt.Errorf("%w: %d bytes, limit %d", ErrMessageLength, length, c.MaxMessageSize)
	}
	return c.input[c.start], length + 1, nil
}

// PeekMessage returns the next message without consuming it. The result is valid
// until the next read. After a deadline error, the call can be repeated.
func (c *Conn) PeekMessage() (Message, error) {
	_, size, err := c.PeekHeader()
	if err == nil && c.end-c.start < size {
		err = c.fillInput(size)
	}
	if err != nil {
		return nil, err
	}
	return c.input[c.start : c.start+size], nil
}

// Consume advances past the message that PeekMessage returned.
func (c *Conn) Consume(message Message) { c.start += len(message) }

// ReadMessage returns and consumes the next message, which is valid until the next read.
func (c *Conn) ReadMessage() (Message, error) {
	message, err := c.PeekMessage()
	c.start += len(message)
	return message, err
}

// fillInput reads until size bytes are buffered. The buffer grows only as data
// arrives, so a length field alone allocates nothing.
func (c *Conn) fillInput(size int) error {
	c.compactInput(size)
	for c.end < size {
		if c.end == len(c.input) {
			c.resizeInput(max(bufferSize, min(size, 4*len(c.input))))
		}
		c.progress.Add(1)
		count, err := c.Read(c.input[c.end:])
		c.progress.Add(1)
		c.end += count
		if err != nil && c.end < size {
			return err
		}
	}
	return nil
}

// compactInput moves the unread bytes, which are fewer than size, to the start of the buffer.
func (c *Conn) compactInput(size int) {
	wasFilled := c.end == len(c.input)
	if len(c.input) > maxRetainedSize && size <= bufferSize || len(c.input) < bufferSize && wasFilled {
		c.resizeInput(bufferSize)
	} else {
		c.start, c.end = 0, copy(c.input, c.input[c.start:c.end])
	}
}

// resizeInput moves the unread bytes to the start of a buffer of size bytes.
func (c *Conn) resizeInput(size int) {
	previous := c.input
	switch size {
	case idleBufferSize:
		c.input = c.idleInput
	case bufferSize:
		c.input = inputPool.Get().(*[bufferSize]byte)[:]
	default:
		c.input = make([]byte, size)
	}
	c.start, c.end = 0, copy(c.input, previous[c.start:c.end])
	if len(previous) == bufferSize {
		inputPool.Put((*[bufferSize]byte)(previous))
	}
}

// ShrinkInput drops the buffer of a large message that has been consumed.
func (c *Conn) ShrinkInput() {
	if len(c.input) > bufferSize && c.GetInputSize() <= bufferSize {
		c.resizeInput(bufferSize)
	}
}

// ReleaseInput is ShrinkInput for a connection that may stay idle. It also gives up a shared buffer.
func (c *Conn) ReleaseInput() {
	if len(c.input) > idleBufferSize && !c.HasInput() {
		c.resizeInput(idleBufferSize)
	}
	c.ShrinkInput()
}

// ForwardInput consumes size bytes and writes them to target as they arrive. After an error, it returns how many remain.
func (c *Conn) ForwardInput(target io.Writer, size int) (remainingSize int, err error) {
	for size > 0 {
		if !c.HasInput() {
			if err := c.fillInput(1); err != nil {
				return size, err
			}
		}
		part := c.input[c.start:min(c.end, c.start+size)]
		c.start, size = c.start+len(part), size-len(part)
		if _, err := target.Write(part); err != nil {
			return size, err
		}
	}
	return 0, nil
}

// OutputWriter appends to the Output of Conn, and flushes that when it exceeds FlushSize.
type OutputWriter struct {
	Conn      *Conn
	FlushSize int
}

func (w *OutputWriter) Write(data []byte) (int, error) {
	w.Conn.Output = append(w.Conn.Output, data...)
	if len(w.Conn.Output) > w.FlushSize {
		return len(data), w.Conn.Flush()
	}
	return len(data), nil
}

// Flush sends Output.
func (c *Conn) Flush() error {
	if len(c.Output) == 0 {
		return nil
	}
	_, err := c.Write(c.Output)
	c.Output = ResetBuffer(c.Output)
	return err
}

// exchanger is a connection that can send a request and read the start of its response more cheaply than Write and Read.
type exchanger interface {
	exchangeBytes(request, buffer []byte) (receivedCount int, err error)
}

// FlushRequest is Flush for an Output that the peer is certain to answer. It can wait for the answer to begin.
func (c *Conn) FlushRequest() error {
	fast, ok := c.Conn.(exchanger)
	if !ok || c.HasInput() || len(c.Output) == 0 {
		return c.Flush()
	}
	c.compactInput(0)
	var err error
	c.progress.Add(1)
	c.end, err = fast.exchangeBytes(c.Output, c.input)
	c.progress.Add(1)
	c.Output = ResetBuffer(c.Output)
	return err
}

// ResetBuffer empties buffer, and drops its storage if that is unusually large.
func ResetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedSize {
		return nil
	}
	return buffer[:0]
}
