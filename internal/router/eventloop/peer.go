package eventloop

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

// ErrWouldBlock is the result of a non-blocking read without input. It is temporary, so a TLS connection stays usable.
const ErrWouldBlock = syscall.EAGAIN

// Peer is the kind of program at the other end of a socket. Workers send to one kind after the other, in this order.
type Peer uint8

// The kinds of peer.
const (
	PeerServer Peer = iota
	PeerClient
	peerCount
)

// isPeerSilent reports that a non-blocking socket has neither data nor an end of file to read.
func isPeerSilent(descriptor int) bool {
	var first [1]byte
	_, _, err := syscall.Recvfrom(descriptor, first[:], syscall.MSG_PEEK)
	return errors.Is(err, syscall.EAGAIN)
}

func getRawConn(conn net.Conn) (syscall.RawConn, error) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("connection of type %T has no file descriptor", conn)
	}
	return socket.SyscallConn()
}

func useDescriptor(conn net.Conn, use func(descriptor uintptr)) error {
	raw, err := getRawConn(conn)
	if err != nil {
		return err
	}
	return raw.Control(use)
}
