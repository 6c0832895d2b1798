package authority

import (
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/cellshift/cellshift/internal/local/freeport"
)

func TestWatchEndsWhenItsMemberHasNoLeader(t *testing.T) {
	ports, err := freeport.Reserve(3)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	listURLs := func(offset int) []url.URL {
		return []url.URL{{Scheme: "http", Host: freeport.FormatAddress(ports.First + offset)}}
	}
	config := embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls = listURLs(0), listURLs(0), listURLs(1), listURLs(1)
	config.InitialCluster, config.StrictReconfigCheck = config.InitialClusterFromName(config.Name), false
	etcd, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{listURLs(0)[0].String()}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- (&Store{backend: Backend{Client: client, Prefix: "test/"}}).watchChanges(ctx) }()
	// A second member that never starts takes the quorum from the first.
	_, err = client.MemberAdd(ctx, []string{listURLs(2)[0].String()})
	require.NoError(t, err)
	require.ErrorIs(t, <-results, rpctypes.ErrNoLeader)
}
