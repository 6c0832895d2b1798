// Package authoritytest starts a real single-member authority inside a test process.
package authoritytest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/authority/member"
	"github.com/cellshift/cellshift/internal/local/freeport"
)

// NewStore returns an empty store that is closed when the test ends.
func NewStore(t testing.TB) *authority.Store {
	t.Helper()
	ports, err := freeport.Reserve(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	address := freeport.FormatAddress(ports.First)
	embedded, err := member.New(member.Config{
		Name: "test", DataDirectory: t.TempDir(), PeerListenAddress: address, Peers: types.URLsMap{"test": {{Scheme: "http", Host: address}}},
		APIURL: "http://" + freeport.FormatAddress(ports.First+1), ElectionTimeout: member.DefaultElectionTimeout,
	})
	require.NoError(t, err)
	t.Cleanup(embedded.Close)
	store, err := embedded.Start(t.Context())
	require.NoError(t, err)
	return store
}
