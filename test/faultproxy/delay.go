//go:build linux

package faultproxy

import (
	"io"
	"maps"
	"slices"
	"time"
)

// maxQueuedSegments bounds the data in flight on one direction of a delayed connection.
const maxQueuedSegments = 256

// SetRoundTrip adds roundTrip to the connections that the process clientName opens from now on.
func (n *Network) SetRoundTrip(clientName string, roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.roundTrips[clientName] = roundTrip
}

// addDelay returns a reader that yields the data of source half a round trip after its arrival. The caller must close both.
func (n *Network) addDelay(connection *link, source io.Reader, isFromClient bool) io.ReadCloser {
	n.mutex.Lock()
	roundTrips := maps.Clone(n.roundTrips)
	n.mutex.Unlock()
	if len(roundTrips) == 0 || roundTrips[connection.getClientName()] == 0 {
		return io.NopCloser(source)
	}
	type segment struct {
		data         []byte
		deliveryTime time.Time
		stepEnded    <-chan struct{}
	}
	delay, segments := roundTrips[connection.getClientName()]/2, make(chan segment, maxQueuedSegments)
	reader, writer := io.Pipe()
	go func() {
		defer close(segments)
		buffer := make([]byte, bufferSize)
		for {
			byteCount, err := source.Read(buffer)
			data := slices.Clone(buffer[:byteCount])
			segments <- segment{data: data, deliveryTime: time.Now().Add(delay), stepEnded: n.enterLockstep(connection, isFromClient, data)}
			if err != nil {
				return
			}
		}
	}()
	go func() {
		for next := range segments {
			time.Sleep(time.Until(next.deliveryTime))
			if next.stepEnded != nil {
				<-next.stepEnded
			}
			_, _ = writer.Write(next.data) // After the reader is closed, the remaining segments are discarded.
		}
		_ = writer.Close()
	}()
	return reader
}
