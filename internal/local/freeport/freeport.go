// Package freeport reserves loopback TCP ports for servers that start, or restart, later.
//
// The ports are below the ephemeral range, so no outgoing connection takes one.
// A reservation is a bound UDP socket with the same port number: it excludes other
// users of this package in every process, and ends with its process.
package freeport

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"
)

// Host is the address on which the ports are reserved.
const Host = "127.0.0.1"

const (
	minPort           = 10000
	defaultPortLimit  = 32000
	minCandidateCount = 4000
	maxAttempts       = 1000

	// ephemeralRangeFile holds the first and the last ephemeral port on Linux.
	ephemeralRangeFile = "/proc/sys/net/ipv4/ip_local_port_range"
)

// Range is a reservation of consecutive ports that starts at First.
type Range struct {
	First   int
	sockets []io.Closer
}

// Reserve returns portCount consecutive ports on which nothing listens.
func Reserve(portCount int) (*Range, error) {
	ephemeralRange, _ := os.ReadFile(ephemeralRangeFile) // Other systems start above defaultPortLimit.
	portLimit := getPortLimit(string(ephemeralRange), portCount)
	var err error
	for range maxAttempts {
		ports := &Range{First: minPort + rand.IntN(portLimit-minPort-portCount)}
		err = ports.bindSockets(portCount)
		if err == nil {
			return ports, nil
		}
		ports.Release()
	}
	return nil, fmt.Errorf("reserve %d consecutive ports between %d and %d: %w", portCount, minPort, portLimit, err)
}

// getPortLimit returns the exclusive upper bound of a reservation of portCount ports. It
// ignores an ephemeralRange that leaves fewer than minCandidateCount first ports below it.
func getPortLimit(ephemeralRange string, portCount int) int {
	var firstEphemeralPort int
	if _, err := fmt.Sscan(ephemeralRange, &firstEphemeralPort); err != nil || firstEphemeralPort < minPort+portCount+minCandidateCount {
		return defaultPortLimit
	}
	return min(firstEphemeralPort, defaultPortLimit)
}

func (r *Range) bindSockets(portCount int) error {
	for offset := range portCount {
		socket, err := net.ListenPacket("udp4", FormatAddress(r.First+offset))
		if err != nil {
			return err
		}
		r.sockets = append(r.sockets, socket)
		if err := CheckAvailable(r.First + offset); err != nil {
			return err
		}
	}
	return nil
}

// Release ends the reservation.
func (r *Range) Release() {
	for _, socket := range r.sockets {
		_ = socket.Close()
	}
	r.sockets = nil
}

// CheckAvailable returns an error if a server cannot listen on port now.
func CheckAvailable(port int) error {
	// The socket does not listen, because a child that is forked meanwhile would hold the port until its exec.
	syscall.ForkLock.RLock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(socket)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	if err == nil {
		err = syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: netip.MustParseAddr(Host).As4()})
	}
	if err := errors.Join(err, syscall.Close(socket)); err != nil {
		return fmt.Errorf("bind %s: %w", FormatAddress(port), err)
	}
	return nil
}

// FormatAddress returns the loopback host:port address of port.
func FormatAddress(port int) string {
	return net.JoinHostPort(Host, strconv.Itoa(port))
}
