// Package member runs a controller's embedded etcd member, and lets it vote only with a disk that is current.
//
// Raft assumes that a member never forgets what it has acknowledged. A member whose disk
// is empty or old breaks that assumption, and can elect a leader that lacks committed
// writes. So before etcd starts, Start asks the peers what they know about this member.
// If they know more than its disk does, it leaves the cluster and joins again under a new ID, as
// a learner, which neither votes nor answers until it has caught up. It does the same if its disk is from another authority.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// DefaultElectionTimeout replaces a failed leader within 0.6 s, which leaves time to recover
// a cutover within 2 s. It suits round trips of up to about 30 ms.
const DefaultElectionTimeout = 300 * time.Millisecond

const (
	ticksPerElection = 10
	pollInterval     = 100 * time.Millisecond
	quotaBytes       = 4 << 30
	maxLearners      = 2
)

// Config describes one member.
type Config struct {
	Name          string
	DataDirectory string
	// PeerListenAddress is the host:port of the Raft listener.
	PeerListenAddress string
	// Peers holds the peer URL of every member by name, this one included.
	Peers types.URLsMap
	// APIURL is where the peers reach this controller's API.
	APIURL          string
	ElectionTimeout time.Duration
	// Token is the operator token, with which the member asks its peers to add it again.
	Token string
	TLS   apiclient.TLSFiles
	// PeerHosts, if not empty, admits only peers whose certificate is valid for one of these hosts.
	PeerHosts []string
}

// Member is an embedded etcd member.
type Member struct {
	config     Config
	disk       *disk
	httpClient *http.Client
	etcd       *embed.Etcd
	backend    authority.Backend
	store      atomic.Pointer[authority.Store]
	workers    sync.WaitGroup
	cancel     context.CancelFunc
	isClosing  atomic.Bool
	// hasForeignCaller is set when etcd has refused a member of another authority.
	hasForeignCaller atomic.Bool
}

// New locks the data directory and reads the member's state from it.
func New(config Config) (*Member, error) {
	if len(config.Peers[config.Name]) != 1 {
		return nil, fmt.Errorf("the peers %q must have exactly one URL for this controller's name %q", config.Peers, config.Name)
	}
	for name, urls := range config.Peers {
		if usesTLS := config.TLS.Certificate != ""; (urls[0].Scheme == "https") != usesTLS {
			return nil, fmt.Errorf("the URL of peer %s must use https if, and only if, TLS files are configured", name)
		}
	}
	peerTransport, err := transport.NewTransport(config.getTLSInfo(), peerTimeout)
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	peerTransport.DisableKeepAlives, peerTransport.Proxy = true, nil
	disk, err := openDisk(config.DataDirectory, config.Name)
	if err != nil {
		return nil, err
	}
	return &Member{config: config, disk: disk, httpClient: &http.Client{Transport: peerTransport, Timeout: peerTimeout}, cancel: func() {}}, nil
}

func (config Config) getTLSInfo() transport.TLSInfo {
	files := config.TLS
	return transport.TLSInfo{
		TrustedCAFile: files.CA, CertFile: files.Certificate, KeyFile: files.Key, ClientCertAuth: files.CA != "", AllowedHostnames: config.PeerHosts,
	}
}

// Start returns the store once the member is a voter that has caught up. Call Close in every case.
func (m *Member) Start(ctx context.Context) (*authority.Store, error) {
	cluster, err := m.waitUntilJoined(ctx)
	if err != nil {
		return nil, err
	}
	m.etcd, err = embed.StartEtcd(m.getEtcdConfig(cluster))
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	server := m.etcd.Server
	select {
	case <-server.ReadyNotify():
	case <-server.StopNotify():
		return nil, ErrStopped
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	m.backend = authority.Backend{Client: v3client.New(server), Prefix: "/cellshift/", LeaderChanged: server.LeaderChangedNotify}
	m.backend.IsFollower = func() bool { return server.Leader() != server.MemberID() }
	if err := m.promoteLearner(ctx); err != nil {
		return nil, err
	}
	store, err := authority.Open(ctx, m.backend)
	if err != nil {
		return nil, err
	}
	m.store.Store(store)
	for m.advanceWatermark(ctx, store) != nil {
		if !authority.Sleep(ctx, pollInterval) {
			return nil, ctx.Err()
		}
	}
	ctx, m.cancel = context.WithCancel(ctx)
	m.workers.Go(func() { m.maintainWatermarks(ctx, store) })
	return store, nil
}

// ErrStopped means that etcd has ended by itself.
var ErrStopped = errors.New("etcd has stopped, probably because this member was removed: to join again, empty the data directory")

// Stopped returns a channel that is closed when etcd has ended. Call it after Start.
func (m *Member) Stopped() <-chan struct{} {
	return m.etcd.Server.StopNotify()
}

// Close closes the store and stops etcd, after handing over the leadership.
func (m *Member) Close() {
	m.isClosing.Store(true)
	m.cancel()
	m.workers.Wait()
	if store := m.store.Load(); store != nil {
		store.Close()
	}
	if m.backend.Client != nil {
		_ = m.backend.Client.Close() // It reports the cancellation of its own context.
	}
	if m.etcd != nil {
		m.etcd.Close()
	}
	m.disk.close()
}

// promoteLearner makes a learner a voter. The leader refuses until the learner has caught up.
func (m *Member) promoteLearner(ctx context.Context) error {
	for server := m.etcd.Server; server.IsLearner(); {
		tryContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := server.PromoteMember(tryContext, uint64(server.MemberID()))
		cancel()
		slog.Info("asked to become a voter", "error", err)
		if !authority.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// clusterPlan is what etcd needs to start with an empty disk.
type clusterPlan struct {
	peers      string
	isExisting bool
}

func (m *Member) getEtcdConfig(cluster clusterPlan) *embed.Config {
	advertised := m.config.Peers[m.config.Name][0]
	config := embed.NewConfig()
	config.Name, config.Dir = m.config.Name, filepath.Join(m.config.DataDirectory, etcdDirectoryName)
	config.ListenPeerUrls = []url.URL{{Scheme: advertised.Scheme, Host: m.config.PeerListenAddress}}
	config.AdvertisePeerUrls = []url.URL{advertised}
	// etcd has no client listener. Its client URL tells the peers where the controller's API is.
	config.ListenClientUrls = nil
	config.AdvertiseClientUrls = types.MustNewURLs([]string{m.config.APIURL})
	config.InitialCluster, config.InitialClusterToken = cluster.peers, string(m.disk.getState().AuthorityID)
	if cluster.isExisting {
		config.ClusterState = embed.ClusterStateFlagExisting
	}
	config.PeerTLSInfo = m.config.getTLSInfo()
	config.SocketOpts.ReuseAddress = true
	config.TickMs = uint(m.config.ElectionTimeout.Milliseconds() / ticksPerElection)
	config.ElectionMs = config.TickMs * ticksPerElection
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	config.QuotaBackendBytes, config.MaxLearners = quotaBytes, maxLearners
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(m.newLogger())
	return config
}

// newLogger passes etcd's errors to slog. Its warnings, about every slow request, are debug output.
func (m *Member) newLogger() *zap.Logger {
	// etcd reports the closing of its own listeners as errors.
	isEnabled := zap.LevelEnablerFunc(func(level zapcore.Level) bool {
		return level > zapcore.ErrorLevel || (level >= zapcore.WarnLevel && !m.isClosing.Load())
	})
	return zap.New(&slogCore{LevelEnabler: isEnabled, onMessage: func(message string) {
		if message == clusterMismatchMessage {
			m.hasForeignCaller.Store(true)
		}
		// Raft has found that the leader remembers an acknowledgment that this disk does not.
		if strings.Contains(message, "Was the raft log corrupted, truncated, or lost") {
			slog.Error("the disk is old: the next start joins the cluster again", "error", m.disk.markOld())
		}
	}})
}
