//go:build linux

package faultproxy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	bufferSize     = 32 << 10
	connectTimeout = 5 * time.Second
)

// Client is the name of every process that the network does not know, such as the test.
const Client = "client"

type direction struct{ sender, receiver string }

// Network is a set of proxies with common partitions. It is safe for concurrent use.
type Network struct {
	owners socketOwners

	mutex   sync.Mutex
	changed *sync.Cond
	blocked map[direction]bool
	// affected has the processes that blocked names. Connections to others skip the search for their client.
	affected map[string]bool
	// roundTrips has the added delay of each client process.
	roundTrips map[string]time.Duration
	// lockstep is nil unless StartLockstep is in effect.
	lockstep  *Lockstep
	listeners []net.Listener
	links     map[*link]struct{}
}

// link is one proxied connection.
type link struct {
	serverName     string
	getClientName  func() string
	client, server net.Conn
	// isHalfOpen discards every byte, and the end of each stream.
	isHalfOpen atomic.Bool
}

// NewNetwork returns a network without proxies. listPIDs returns the running processes
// by name; it is called only while a partition or a delay exists.
func NewNetwork(listPIDs func() map[string]int) *Network {
	network := &Network{owners: socketOwners{listPIDs: listPIDs}, blocked: map[direction]bool{}, affected: map[string]bool{}, links: map[*link]struct{}{}, roundTrips: map[string]time.Duration{}}
	network.changed = sync.NewCond(&network.mutex)
	return network
}

// AddProxy forwards connections from listenAddress to the process serverName at serverAddress.
func (n *Network) AddProxy(listenAddress, serverName, serverAddress string) error {
	listener, err := net.Listen("tcp4", listenAddress)
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			client, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				panic(fmt.Errorf("proxy of %s: %w", serverName, err)) // A silent proxy would look like a fault of the server.
			}
			go n.serveConnection(client, serverName, serverAddress)
		}
	}()
	return nil
}

func (n *Network) serveConnection(client net.Conn, serverName, serverAddress string) {
	acceptTime := time.Now()
	connection := &link{serverName: serverName, client: client}
	connection.getClientName = sync.OnceValue(func() string { return n.owners.findOwner(client, acceptTime) })
	defer func() { _ = client.Close() }()
	// Like dropped SYNs, a blocked attempt times out. Clients that retry would otherwise use up all descriptors.
	timeout := time.AfterFunc(connectTimeout, func() { _ = client.Close() })
	n.waitUntilUnblocked(connection, true)
	if !timeout.Stop() {
		return
	}
	server, err := net.Dial("tcp4", serverAddress)
	if err != nil {
		return
	}
	defer func() { _ = server.Close() }()
	connection.server = server

	n.mutex.Lock()
	n.links[connection] = struct{}{}
	n.mutex.Unlock()
	var directions sync.WaitGroup
	directions.Go(func() { n.forward(connection, server, client, true) })
	n.forward(connection, client, server, false)
	directions.Wait()
	n.mutex.Lock()
	delete(n.links, connection)
	n.mutex.Unlock()
}

func (n *Network) forward(connection *link, destination net.Conn, source io.Reader, isFromClient bool) {
	defer func() {
		if !connection.isHalfOpen.Load() {
			_ = destination.Close()
		}
	}()
	delayed := n.addDelay(connection, source, isFromClient)
	defer func() { _ = delayed.Close() }()
	buffer := make([]byte, bufferSize)
	for {
		byteCount, readErr := delayed.Read(buffer)
		n.waitUntilUnblocked(connection, isFromClient)
		if connection.isHalfOpen.Load() {
			byteCount = 0
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *Network) waitUntilUnblocked(connection *link, isFromClient bool) {
	n.mutex.Lock()
	isAffected := n.affected[connection.serverName]
	n.mutex.Unlock()
	if !isAffected {
		return
	}
	path := direction{sender: connection.getClientName(), receiver: connection.serverName}
	if !isFromClient {
		path.sender, path.receiver = path.receiver, path.sender
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.blocked[path] {
		n.changed.Wait()
	}
}

// Block holds everything that one of senders sends to one of receivers, whichever side connected.
func (n *Network) Block(senders, receivers []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				n.blocked[direction{sender, receiver}] = true
				n.affected[sender], n.affected[receiver] = true, true
			}
		}
	}
}

// Partition blocks both directions between two sets of processes.
func (n *Network) Partition(left, right []string) {
	n.Block(left, right)
	n.Block(right, left)
}

// Heal ends every partition and delivers the held bytes.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
	clear(n.affected)
	n.changed.Broadcast()
}

// ResetConnections closes every connection to one of serverNames. Held bytes are lost.
func (n *Network) ResetConnections(serverNames []string) {
	n.closeLinks(func(connection *link) bool { return slices.Contains(serverNames, connection.serverName) })
}

// ForgetConnections makes every open connection to one of serverNames half-open, as a firewall that has lost its state does. New ones work.
func (n *Network) ForgetConnections(serverNames []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.links {
		if slices.Contains(serverNames, connection.serverName) {
			connection.isHalfOpen.Store(true)
		}
	}
}

func (n *Network) closeLinks(isSelected func(*link) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection := range n.links {
		if isSelected(connection) {
			_, _ = connection.client.Close(), connection.server.Close()
		}
	}
}

// Close stops the proxies and closes their connections.
func (n *Network) Close() {
	n.mutex.Lock()
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	n.mutex.Unlock()
	n.Heal()
	n.closeLinks(func(*link) bool { return true })
}
