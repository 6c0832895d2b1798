package budgets

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/router/wire"
)

const routerApplicationName = "cellshift-router"

// session is one connection of a router. Its address identifies it.
type session struct{ parameters map[string]string }

type recordedMessage struct {
	wire.Message
	session *session
}

// recording is a router's messages, without those of its logins.
type recording []recordedMessage

func (r recording) selectSession(selected *session) recording {
	return slices.DeleteFunc(slices.Clone(r), func(message recordedMessage) bool { return message.session != selected })
}

func (r recording) countMessages(types ...byte) (count int) {
	for _, message := range r {
		if slices.Contains(types, message.GetType()) {
			count++
		}
	}
	return count
}

// countStatements counts a query string as one.
func (r recording) countStatements() int { return r.countMessages(wire.Query, wire.Execute) }

// recorder is a proxy for servers without TLS.
type recorder struct {
	mutex    sync.Mutex
	messages recording
}

func (r *recorder) getRecording() recording {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.messages)
}

// startProxy returns the address that leads to serverAddress.
func (r *recorder) startProxy(t *testing.T, serverAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go r.serveClient(client, serverAddress)
		}
	}()
	return listener.Addr().String()
}

// serveClient passes every error on by closing both connections.
func (r *recorder) serveClient(client net.Conn, serverAddress string) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer func() { _ = server.Close() }()
	go func() {
		_, _ = io.Copy(client, server)
		_ = client.Close()
	}()
	var startup pgproto3.StartupMessage
	// A request for TLS is no startup message.
	for isStarted := false; !isStarted; {
		message, err := readMessage(client, 0)
		if err != nil {
			return
		}
		isStarted = startup.Decode(message[4:]) == nil
		if _, err := server.Write(message); err != nil {
			return
		}
	}
	if startup.Parameters["application_name"] != routerApplicationName {
		_, _ = io.Copy(server, client)
		return
	}
	r.forwardMessages(client, server, &session{startup.Parameters})
}

func (r *recorder) forwardMessages(client, server net.Conn, current *session) {
	const passwordMessage = 'p'
	for {
		message, err := readMessage(client, 1)
		if err != nil {
			return
		}
		if message[0] != passwordMessage {
			r.mutex.Lock()
			r.messages = append(r.messages, recordedMessage{message, current})
			r.mutex.Unlock()
		}
		if _, err := server.Write(message); err != nil {
			return
		}
	}
}

// readMessage reads a message whose length follows typeSize bytes.
func readMessage(reader io.Reader, typeSize int) ([]byte, error) {
	header := make([]byte, typeSize+4)
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, err
	}
	body := make([]byte, binary.BigEndian.Uint32(header[typeSize:])-4)
	_, err := io.ReadFull(reader, body)
	return slices.Concat(header, body), err
}
