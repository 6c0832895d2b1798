package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/apiclient"
)

func TestPeerPortBeyondLoopbackNeedsAuthentication(t *testing.T) {
	t.Parallel()
	for _, address := range []string{"0.0.0.0:7401", ":7401", "[::]:7401", "192.0.2.1:7401"} {
		config := Config{Tokens: Tokens{Operator: "token"}, ListenAddress: "127.0.0.1:7400", PeerListenAddress: address}
		require.ErrorContains(t, config.validate(), "--peer-listen "+address)
		withTLS, withFlag, onLoopback := config, config, config
		withTLS.TLS = apiclient.TLSFiles{CA: "ca", Certificate: "certificate", Key: "key"}
		withFlag.AllowsInsecurePeers = true
		onLoopback.PeerListenAddress = "[::1]:7401"
		for _, accepted := range []Config{withTLS, withFlag, onLoopback} {
			require.NoError(t, accepted.validate())
		}
	}
}
