//go:build linux

package faults

import (
	"context"
	"testing"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/test/testcluster"
)

// The proxies answer TCP's keepalive probes, so only a timeout of the Raft streams ends these connections.
func TestQuorumReturnsAfterHalfOpenPeerConnections(t *testing.T) {
	t.Parallel()
	e := newEmptyEnvironment(t, environmentOptions{hasProxies: true, cluster: []testcluster.Option{func(options *local.Options) {
		options.Movers, options.Routers, options.Cells = 1, 1, 1
	}}})
	e.network.ForgetConnections(e.listNames(local.RoleController))
	e.WaitUntil(func(ctx context.Context) error {
		_, err := e.API.Operator.UpdateSettings(ctx, &cellshiftv1.UpdateSettingsRequest{MaxMoves: new(int32(7))})
		return err
	})
}
