package faultproxy

import (
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

type portPair struct{ local, remote uint64 }

// socketOwners finds the process at the other end of a loopback connection, through
// /proc. All processes share the cells' DSNs, so an address cannot identify them.
type socketOwners struct {
	listPIDs func() map[string]int

	mutex    sync.Mutex
	scanTime time.Time
	names    map[portPair]string
}

// findOwner returns the name of the process that opened conn, which was accepted at acceptTime.
func (o *socketOwners) findOwner(conn net.Conn, acceptTime time.Time) string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.scanTime.Before(acceptTime) {
		o.scanTime = time.Now()
		o.names = o.scanSockets()
	}
	ports := portPair{local: uint64(conn.RemoteAddr().(*net.TCPAddr).Port), remote: uint64(conn.LocalAddr().(*net.TCPAddr).Port)}
	if name, ok := o.names[ports]; ok {
		return name
	}
	return Client
}

// scanSockets ignores errors, because a process can exit at any moment.
func (o *socketOwners) scanSockets() map[portPair]string {
	filesystem, _ := procfs.NewDefaultFS()
	namesByTarget := map[string]string{}
	for name, pid := range o.listPIDs() {
		if process, err := filesystem.Proc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets()
			for _, target := range targets {
				namesByTarget[target] = name
			}
		}
	}
	names := map[portPair]string{}
	sockets, _ := filesystem.NetTCP() //nolint:staticcheck // Netlink is faster, but a scan is rare.
	for _, socket := range sockets {
		if name, ok := namesByTarget[fmt.Sprintf("socket:[%d]", socket.Inode)]; ok {
			names[portPair{local: socket.LocalPort, remote: socket.RemPort}] = name
		}
	}
	return names
}
