package faultproxy_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/test/faultproxy"
)

func TestOneWayPartitionDelaysOnlyItsDirection(t *testing.T) {
	t.Parallel()
	ports, err := freeport.Reserve(2)
	require.NoError(t, err)
	defer ports.Release()
	proxyAddress, serverAddress := freeport.FormatAddress(ports.First), freeport.FormatAddress(ports.First+1)
	listener, err := net.Listen("tcp4", serverAddress)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	network := faultproxy.NewNetwork(func() map[string]int { return map[string]int{"test": os.Getpid()} })
	defer network.Close()
	require.NoError(t, network.AddProxy(proxyAddress, "server", serverAddress))
	network.Block([]string{"server"}, []string{"test"})

	client, err := net.Dial("tcp4", proxyAddress)
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	server, err := listener.Accept()
	require.NoError(t, err)
	_, err = client.Write([]byte("request"))
	require.NoError(t, err)
	_, err = io.CopyN(server, server, int64(len("request")))
	require.NoError(t, err)
	require.NoError(t, server.Close())

	require.NoError(t, client.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = io.ReadAll(client)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	network.Heal()
	require.NoError(t, client.SetReadDeadline(time.Time{}))
	response, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "request", string(response))
}
