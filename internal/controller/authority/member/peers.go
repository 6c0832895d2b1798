package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// StatePath is where a controller's API serves Member.ServeHTTP. It reveals only an ID and counters, and needs no token.
const StatePath = "/member-state"

const (
	peerTimeout = time.Second
	// membersPath is where etcd lists its members on the peer listener.
	membersPath     = "/members"
	clusterIDHeader = "X-Etcd-Cluster-ID"
)

// peerState is what a controller tells a peer that is starting.
type peerState struct {
	AuthorityID authorityID      `json:"authority_id"`
	HasData     bool             `json:"has_data"`
	IsReady     bool             `json:"is_ready"`
	Watermarks  map[string]int64 `json:"watermarks"`
}

// peerReport is the answer of one peer.
type peerReport struct {
	peerState
	// members is the peer's view of the cluster, or nil if its etcd is not running.
	members         []*membership.Member
	peerURL, apiURL string
}

// ServeHTTP answers a peer that is starting.
func (m *Member) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	store := m.store.Load()
	state := peerState{AuthorityID: m.disk.getState().AuthorityID, HasData: m.disk.hasData(), IsReady: store != nil && store.IsAvailable(), Watermarks: m.getWatermarks()}
	_ = json.NewEncoder(response).Encode(state) // Fails only if the peer has disconnected.
}

// serveWhileWaiting answers on the peer listener until etcd takes it over. Raft sees a member that is down.
func (m *Member) serveWhileWaiting(callers *callerSet) (stop func(), err error) {
	tlsInfo := m.config.getTLSInfo()
	// The refused peer sees only a closed connection, so this log has the cause.
	tlsInfo.HandshakeFailure = func(conn *tls.Conn, err error) {
		if !errors.Is(err, net.ErrClosed) { // stop closes the handshakes in progress.
			slog.Warn("refused a connection to the peer port", "address", conn.RemoteAddr(), "error", err)
		}
	}
	listener, err := transport.NewListenerWithOpts(m.config.PeerListenAddress, m.config.Peers[m.config.Name][0].Scheme, transport.WithTLSInfo(&tlsInfo))
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	server := &http.Server{ReadHeaderTimeout: peerTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		callers.recordCall(request)
		response.WriteHeader(http.StatusServiceUnavailable)
		if request.URL.Path == membersPath {
			m.ServeHTTP(response, request)
		}
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // It ends when stop closes the server.
	return func() {
		_ = server.Close()
		serving.Wait()
	}, nil
}

// getPeerURLs returns the peer URLs of the other members.
func (m *Member) getPeerURLs() []string {
	var urls []string
	stored := m.disk.getState().PeerURLs
	for name, peerURL := range stored {
		if name != m.config.Name {
			urls = append(urls, peerURL)
		}
	}
	for name, peerURLs := range m.config.Peers {
		if len(stored) == 0 && name != m.config.Name {
			urls = append(urls, peerURLs[0].String())
		}
	}
	return urls
}

// queryPeers returns the reports of the peers that answer, and the errors of the others.
func (m *Member) queryPeers(ctx context.Context, peerURLs []string) ([]*peerReport, error) {
	reports, failures := make([]*peerReport, len(peerURLs)), make([]error, len(peerURLs))
	var queries sync.WaitGroup
	for index, peerURL := range peerURLs {
		queries.Go(func() {
			if report, err := m.queryPeer(ctx, peerURL); err == nil {
				reports[index] = report
			} else {
				failures[index] = fmt.Errorf("peer %s: %w", peerURL, err)
			}
		})
	}
	queries.Wait()
	return slices.DeleteFunc(reports, func(report *peerReport) bool { return report == nil }), errors.Join(failures...)
}

func (m *Member) queryPeer(ctx context.Context, peerURL string) (*peerReport, error) {
	status, header, body, err := m.fetchFromPeer(ctx, peerURL+membersPath)
	if err != nil {
		return nil, err
	}
	report := &peerReport{peerURL: peerURL, peerState: peerState{AuthorityID: earlierAuthorityID}} // An earlier release reports no ID.
	if status == http.StatusServiceUnavailable {
		return report, json.Unmarshal(body, &report.peerState)
	}
	if err := json.Unmarshal(body, &report.members); err != nil {
		return nil, err
	}
	peer := findMember(report.members, peerURL)
	if peer == nil {
		return nil, errors.New("the peer has not loaded its membership yet")
	}
	if len(peer.ClientURLs) == 0 {
		report.HasData, report.AuthorityID = true, noAuthorityID // It has started for the first time, and has had no quorum yet.
	} else {
		report.apiURL = peer.ClientURLs[0]
		if _, _, body, err = m.fetchFromPeer(ctx, report.apiURL+StatePath); err != nil {
			return nil, err
		}
		if err := json.Unmarshal(body, &report.peerState); err != nil {
			return nil, err
		}
	}
	// etcd's own ID also identifies a peer that has been downgraded to an earlier release.
	if id := m.disk.getState().AuthorityID; header.Get(clusterIDHeader) == m.getFoundingClusterID(id) {
		report.AuthorityID = id
	}
	return report, nil
}

func (m *Member) fetchFromPeer(ctx context.Context, address string) (status int, header http.Header, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return 0, nil, nil, err
	}
	response, err := m.httpClient.Do(request)
	if err != nil {
		return 0, nil, nil, err
	}
	body, err = io.ReadAll(io.LimitReader(response.Body, 1<<20))
	return response.StatusCode, response.Header, body, errors.Join(err, response.Body.Close())
}

func findMember(members []*membership.Member, peerURL string) *membership.Member {
	for _, member := range members {
		if slices.Contains(member.PeerURLs, peerURL) {
			return member
		}
	}
	return nil
}
