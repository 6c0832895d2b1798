// Package wire frames PostgreSQL protocol messages without decoding them, and
// encodes the few messages that a router originates.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
)

const (
	headerSize = 5
	// bufferSize is the input buffer's size while no larger message is being read.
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

	input      []byte
	start, end int
}

// NewConn wraps a TCP or TLS connection.
func NewConn(conn net.Conn, maxMessageSize int) *Conn {
	return &Conn{Conn: optimizeSocket(conn), MaxMessageSize: maxMessageSize, input: make([]byte, bufferSize)}
}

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
			grown := make([]byte, min(size, 4*len(c.input)))
			copy(grown, c.input)
			c.input = grown
		}
		count, err := c.Read(c.input[c.end:])
		c.end += count
		if err != nil && c.end < size {
			return err
		}
	}
	return nil
}

// compactInput moves the unread bytes, which are fewer than size, to the start of the buffer.
func (c *Conn) compactInput(size int) {
	unread := c.input[c.start:c.end]
	if len(c.input) > maxRetainedSize && size <= bufferSize {
		c.input = make([]byte, bufferSize)
	}
	c.start, c.end = 0, copy(c.input, unread)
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
	c.end, err = fast.exchangeBytes(c.Output, c.input)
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
