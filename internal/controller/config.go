package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/authority/member"
)

// DefaultCutoverTimeout leaves a second of the 2 s within which a tenant must be writable again.
const DefaultCutoverTimeout = time.Second

// Config configures one controller.
type Config struct {
	Name          string
	ListenAddress string
	// CutoverTimeout is how long a mover has to complete an attempt before the controllers do.
	CutoverTimeout time.Duration
	Tokens         Tokens
	// BackupKey encrypts backups. The default is the operator token.
	BackupKey string
	TLS       apiclient.TLSFiles

	// These configure the embedded etcd member.
	DataDirectory     string
	PeerListenAddress string
	// Peers lists every member as name=URL. The default is this member alone.
	Peers           types.URLsMap
	ElectionTimeout time.Duration
	// PeerHosts limits the certificates that the peer listener admits. The default is any of the CA.
	PeerHosts []string
	// AllowsInsecurePeers permits a PeerListenAddress beyond loopback without TLS.
	AllowsInsecurePeers bool

	// Etcd replaces the embedded member if it has endpoints.
	Etcd ExternalEtcd
}

// Tokens holds the bearer token of each role.
type Tokens struct {
	// Operator is required. It also serves movers, unless Mover is set.
	Operator string
	// ReadOnly, if set, permits reads of routes and status. It also serves routers, unless Router is set.
	ReadOnly string
	// Router, if set, permits those reads and the routers' login and latency reports.
	Router string
	// Mover, if set, is the only token that receives the cells' DSNs.
	Mover string
}

// ExternalEtcd locates an etcd cluster that the operator runs.
type ExternalEtcd struct {
	Endpoints []string
	Prefix    string
	TLS       apiclient.TLSFiles
}

func (config Config) validate() error {
	tokens, hasTLS := config.Tokens, config.TLS != apiclient.TLSFiles{}
	switch {
	case tokens.Operator == "":
		return errors.New("CELLSHIFT_TOKEN is not set: the API requires a token, such as the output of `openssl rand -hex 32`")
	case tokens.Operator == tokens.ReadOnly, tokens.Operator == tokens.Mover, tokens.Mover != "" && tokens.Mover == tokens.ReadOnly,
		tokens.Router != "" && slices.Contains([]string{tokens.Operator, tokens.ReadOnly, tokens.Mover}, tokens.Router):
		return errors.New("CELLSHIFT_TOKEN, CELLSHIFT_READ_TOKEN, CELLSHIFT_ROUTER_TOKEN and CELLSHIFT_MOVER_TOKEN must differ")
	case !hasTLS && len(config.PeerHosts) > 0:
		return errors.New("--peer-hosts needs mutual TLS: set CELLSHIFT_TLS_CA, CELLSHIFT_TLS_CERT and CELLSHIFT_TLS_KEY")
	case hasTLS && (config.TLS.CA == "" || config.TLS.Certificate == "" || config.TLS.Key == ""):
		return errors.New("mutual TLS needs all of CELLSHIFT_TLS_CA, CELLSHIFT_TLS_CERT and CELLSHIFT_TLS_KEY")
	case !hasTLS && !config.AllowsInsecurePeers && len(config.Etcd.Endpoints) == 0 && isBeyondLoopback(config.PeerListenAddress):
		return fmt.Errorf("--peer-listen %s would serve the whole authority without authentication: set CELLSHIFT_TLS_CA, CELLSHIFT_TLS_CERT and CELLSHIFT_TLS_KEY, "+
			"or pass --insecure-peers if only the controllers can reach that port", config.PeerListenAddress)
	}
	for _, address := range []string{config.ListenAddress, config.PeerListenAddress} {
		if !hasTLS && isBeyondLoopback(address) {
			slog.Warn("listening beyond loopback without TLS: anyone on the network can read the tokens and the cells' passwords", "address", address)
		}
	}
	return nil
}

func isBeyondLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && host != "localhost" && !net.ParseIP(host).IsLoopback()
}

func (config Config) getBackupKey() string {
	return cmp.Or(config.BackupKey, config.Tokens.Operator)
}

func (config Config) getMemberConfig(apiAddress net.Addr) member.Config {
	scheme := "http"
	if config.TLS.Certificate != "" {
		scheme = "https"
	}
	peers := config.Peers
	if len(peers) == 0 {
		peers = types.URLsMap{config.Name: {{Scheme: scheme, Host: config.PeerListenAddress}}}
	}
	// The peers reach the API on the host of the peer URL, which a certificate names.
	host, port, _ := net.SplitHostPort(apiAddress.String())
	if own := peers[config.Name]; len(own) > 0 && (scheme == "https" || !net.ParseIP(host).IsLoopback()) {
		host = own[0].Hostname()
	}
	return member.Config{
		Name: config.Name, DataDirectory: config.DataDirectory, PeerListenAddress: config.PeerListenAddress, Peers: peers,
		APIURL:          (&url.URL{Scheme: scheme, Host: net.JoinHostPort(host, port)}).String(),
		ElectionTimeout: config.ElectionTimeout, Token: config.Tokens.Operator, TLS: config.TLS, PeerHosts: config.PeerHosts,
	}
}

func (etcd ExternalEtcd) openStore(ctx context.Context) (store *authority.Store, closeStore func(), err error) {
	config := clientv3.Config{
		Endpoints: etcd.Endpoints, DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 2 * time.Second, Logger: zap.NewNop(),
	}
	if etcd.TLS != (apiclient.TLSFiles{}) {
		config.TLS, err = (transport.TLSInfo{TrustedCAFile: etcd.TLS.CA, CertFile: etcd.TLS.Certificate, KeyFile: etcd.TLS.Key}).ClientConfig()
		if err != nil {
			return nil, nil, fmt.Errorf("load the TLS files for etcd: %w", err)
		}
	}
	client, err := clientv3.New(config)
	if err != nil {
		return nil, nil, fmt.Errorf("connect to etcd: %w", err)
	}
	store, err = authority.Open(ctx, authority.Backend{Client: client, Prefix: etcd.Prefix})
	if err != nil {
		return nil, nil, errors.Join(err, client.Close())
	}
	return store, func() {
		store.Close()
		_ = client.Close() // It reports the cancellation of its own context.
	}, nil
}
