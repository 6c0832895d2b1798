package eventloop_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/router/eventloop"
)

// TestMain uses two workers, so that tasks both share a worker and migrate between workers.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(2)
	m.Run()
}

func newSocketPair(t *testing.T) (*eventloop.Socket, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, peer.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.(*net.TCPConn).SetWriteBuffer(64<<10))
	socket, err := eventloop.NewSocket(accepted, eventloop.PeerClient)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), peer.Close() })
	return socket, peer.(*net.TCPConn)
}

// startTask runs body as an attached task that uses sockets.
func startTask(body func(*eventloop.Task) error, sockets ...*eventloop.Socket) <-chan error {
	result := make(chan error, 1)
	go func() {
		var err error
		eventloop.RunTask(func(task *eventloop.Task) {
			for _, socket := range sockets {
				socket.SetTask(task)
			}
			task.Attach()
			err = body(task)
		})
		result <- err
	}()
	return result
}

// startRelay copies source to target in reads of bufferSize bytes, and then closes target.
func startRelay(source, target *eventloop.Socket, bufferSize int) <-chan error {
	return startTask(func(*eventloop.Task) error {
		defer func() { _, _ = target.Drain(), target.Close() }()
		buffer := make([]byte, bufferSize)
		for {
			count, err := source.Read(buffer)
			if err == nil {
				err = target.WriteBatched(target, buffer[:count])
			}
			if err != nil {
				return err
			}
		}
	}, source, target)
}

func requireRoundTrip(t *testing.T) {
	socket, peer := newSocketPair(t)
	startRelay(socket, socket, 16)
	_, err := peer.Write([]byte{1})
	require.NoError(t, err)
	_, err = peer.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestRelayDeliversEveryByteToSlowReader(t *testing.T) {
	t.Run("immediate", checkRelay)
	t.Run("batched", func(t *testing.T) {
		// These tasks keep both workers busy, so that output is batched.
		for range 8 {
			socket, peer := newSocketPair(t)
			startRelay(socket, socket, 16)
			go func() { _, _ = io.Copy(peer, io.MultiReader(bytes.NewReader([]byte{1}), peer)) }()
		}
		checkRelay(t)
	})
}

func checkRelay(t *testing.T) {
	for _, bufferSize := range []int{100, 16 << 10, 1 << 20} {
		source, sender := newSocketPair(t)
		target, receiver := newSocketPair(t)
		result := startRelay(source, target, bufferSize)
		expected := make([]byte, 4<<20+1)
		_, _ = rand.Read(expected)
		go func() {
			for chunk := range slices.Chunk(expected, 50001) {
				_, _ = sender.Write(chunk)
			}
			_ = sender.CloseWrite()
		}()
		// The relay fills the kernel's buffers in this time.
		time.Sleep(50 * time.Millisecond)
		requireRoundTrip(t)
		received, err := io.ReadAll(receiver)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received), "bufferSize %d: received %d of %d bytes", bufferSize, len(received), len(expected))
		require.ErrorIs(t, <-result, io.EOF)
	}
}

func TestEndOfFileInTheSameEventAsDataIsRead(t *testing.T) {
	socket, peer := newSocketPair(t)
	_, err := peer.Write([]byte("request"))
	require.NoError(t, err)
	require.NoError(t, peer.CloseWrite())
	time.Sleep(20 * time.Millisecond)
	received, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Equal(t, "request", string(received))
}

func TestWaitsAreInterrupted(t *testing.T) {
	operations := map[string]func(*eventloop.Socket) error{
		"read":  func(socket *eventloop.Socket) error { _, err := socket.Read(make([]byte, 1)); return err },
		"write": func(socket *eventloop.Socket) error { return socket.WriteBatched(socket, make([]byte, 64<<20)) },
	}
	for name, operation := range operations {
		for _, isDetached := range []bool{false, true} {
			for _, cause := range []string{"deadline", "close", "disconnect"} {
				socket, peer := newSocketPair(t)
				result := startTask(func(task *eventloop.Task) error {
					if isDetached {
						task.Detach()
					}
					return operation(socket)
				}, socket)
				time.Sleep(20 * time.Millisecond)
				require.Empty(t, result, name)
				switch cause {
				case "deadline":
					require.NoError(t, socket.SetDeadline(time.Now()))
					require.ErrorIs(t, <-result, os.ErrDeadlineExceeded, name)
				case "close":
					require.NoError(t, socket.Close())
					require.ErrorIs(t, <-result, net.ErrClosed, name)
				default:
					require.NoError(t, peer.Close())
					require.Error(t, <-result, name)
				}
			}
		}
	}
}

func TestDetachedTasksDoNotBlockTheWorkers(t *testing.T) {
	requireRoundTrip(t)
	detached := make(chan struct{})
	for range 4 {
		startTask(func(task *eventloop.Task) error {
			task.Wake()
			task.Park(nil)
			task.Detach()
			detached <- struct{}{}
			<-t.Context().Done()
			return nil
		})
		<-detached
	}
	requireRoundTrip(t)
}

func TestParkMissesNoWakeup(t *testing.T) {
	var tasks sync.WaitGroup
	for range 8 {
		socket, _ := newSocketPair(t)
		result := startTask(func(task *eventloop.Task) error {
			for index := range 2000 {
				var isSet atomic.Bool
				done := make(chan struct{})
				go func() {
					if isSet.Store(true); index%2 == 0 {
						close(done)
					} else {
						task.Wake()
					}
				}()
				if index%3 == 0 {
					task.Detach()
				} else {
					task.Attach()
				}
				for !isSet.Load() {
					task.Park(done)
				}
			}
			return nil
		}, socket)
		tasks.Go(func() { assert.NoError(t, <-result) })
	}
	tasks.Wait()
}

// A burst makes one worker signal the other, and the first can then receive its own signal.
func TestIdleWorkersRunEachBurstOfWakeups(t *testing.T) {
	const taskCount = 8
	socket, _ := newSocketPair(t)
	require.True(t, socket.IsSilent())
	var round atomic.Int64
	defer round.Store(-1)
	acknowledgements := make(chan *eventloop.Task, taskCount)
	for range taskCount {
		startTask(func(task *eventloop.Task) error {
			for seen := int64(0); seen >= 0; seen = round.Load() {
				for acknowledgements <- task; round.Load() == seen; {
					task.Park(t.Context().Done())
				}
			}
			return nil
		})
	}
	for range 5000 {
		var tasks [taskCount]*eventloop.Task
		for index := range tasks {
			select {
			case tasks[index] = <-acknowledgements:
			case <-time.After(20 * time.Second):
				t.Fatalf("a woken task did not run in round %d", round.Load())
			}
		}
		round.Add(1)
		for _, task := range tasks {
			task.Wake()
		}
	}
}
