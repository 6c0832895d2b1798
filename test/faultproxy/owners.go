//go:build linux

package faultproxy

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// socketOwners finds the process at the other end of a loopback connection. All
// processes share the cells' DSNs, so an address cannot identify them.
type socketOwners struct {
	listPIDs func() map[string]int

	mutex    sync.Mutex
	scanTime time.Time
	// names has the process of each descriptor target, such as "socket:[123]".
	names map[string]string
}

// findOwner returns the name of the process that opened conn, which was accepted at acceptTime.
func (o *socketOwners) findOwner(conn net.Conn, acceptTime time.Time) string {
	inode, err := findInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return Client // The other end has closed its socket.
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.scanTime.Before(acceptTime) {
		o.scanTime = time.Now()
		o.scanDescriptors()
	}
	if name, ok := o.names[fmt.Sprintf("socket:[%d]", inode)]; ok {
		return name
	}
	return Client
}

// scanDescriptors ignores errors, because a process can exit at any moment.
func (o *socketOwners) scanDescriptors() {
	o.names = map[string]string{}
	for name, pid := range o.listPIDs() {
		if process, err := procfs.NewProc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets()
			for _, target := range targets {
				o.names[target] = name
			}
		}
	}
}

// socketID, diagnosticRequest and diagnosticResponse are the messages of sock_diag(7).
type socketID struct {
	LocalPort, RemotePort [2]byte
	LocalIP, RemoteIP     [16]byte
	Interface             uint32
	Cookie                [2]int32
}

type diagnosticRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

type diagnosticResponse struct {
	Header unix.NlMsghdr
	_      [4]byte
	ID     socketID
	_      [4]uint32
	Inode  uint32
}

// findInode asks the kernel for one socket. Reading /proc/net/tcp takes seconds on a busy machine.
func findInode(local, remote *net.TCPAddr) (uint32, error) {
	request := diagnosticRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: [2]int32{-1, -1}}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], uint16(remote.Port))
	copy(request.ID.LocalIP[:], local.IP.To4())
	copy(request.ID.RemoteIP[:], remote.IP.To4())
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return 0, err
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(socket) }()
	if _, err := unix.Write(socket, message); err != nil {
		return 0, err
	}
	var response diagnosticResponse
	message = make([]byte, binary.Size(response))
	if _, err := unix.Read(socket, message); err != nil {
		return 0, err
	}
	if _, err := binary.Decode(message, binary.NativeEndian, &response); err != nil {
		return 0, err
	}
	if response.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("no socket connects %s to %s", local, remote)
	}
	return response.Inode, nil
}
