package eventloop

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

// Peer is the kind of program at the other end of a socket. A loop sends to one kind after the other, in this order.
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

func useDescriptor(conn net.Conn, use func(descriptor uintptr)) error {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return fmt.Errorf("connection of type %T has no file descriptor", conn)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(use)
}
