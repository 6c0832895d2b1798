package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// waitUntilJoined blocks until it is safe to start etcd.
func (m *Member) waitUntilJoined(ctx context.Context) (clusterPlan, error) {
	stop, err := m.serveWhileWaiting()
	if err != nil {
		return clusterPlan{}, err
	}
	defer stop()
	for logTime := time.Now(); ; {
		peerURLs := m.getPeerURLs()
		reports, peerErrors := m.queryPeers(ctx, peerURLs)
		plan, err := m.tryJoin(ctx, reports, len(peerURLs))
		if err == nil {
			return plan, nil
		}
		if time.Since(logTime) > 3*time.Second {
			slog.Warn("waiting for peers", "cause", err, "peer_errors", peerErrors)
			logTime = time.Now()
		}
		if !authority.Sleep(ctx, pollInterval) {
			return clusterPlan{}, ctx.Err()
		}
	}
}

func (m *Member) tryJoin(ctx context.Context, reports []*peerReport, peerCount int) (clusterPlan, error) {
	var knownWatermark int64
	var readyPeers []*peerReport
	for _, report := range reports {
		knownWatermark = max(knownWatermark, report.Watermarks[m.config.Name])
		if report.IsReady {
			readyPeers = append(readyPeers, report)
		}
	}
	state, hasData := m.disk.getState(), m.disk.hasData()
	configured := clusterPlan{peers: m.config.Peers.String()}
	if hasData && !state.IsOld && state.Watermarks[m.config.Name] >= knownWatermark {
		// Without this many peers the member could not form a quorum anyway.
		if required := (peerCount + 1) / 2; len(reports) < required {
			return configured, fmt.Errorf("%d peers have answered, and %d must confirm that the disk is current", len(reports), required)
		}
		return configured, nil
	}
	if !hasData && len(state.PeerURLs) == 0 && knownWatermark == 0 && m.isFirstStart(reports, peerCount) {
		return configured, nil
	}
	if len(readyPeers) == 0 {
		return configured, errors.New("the disk is empty or old: a new cluster needs every peer, and an existing one a quorum of the others")
	}
	slog.Warn("the disk is empty or old: joining as a learner", "watermark", state.Watermarks[m.config.Name], "known_watermark", knownWatermark)
	return m.rejoinCluster(ctx, readyPeers, knownWatermark)
}

// isFirstStart reports whether this member is a founding member that has certainly never voted.
func (m *Member) isFirstStart(reports []*peerReport, peerCount int) bool {
	isConfirmed := len(reports) == peerCount
	for _, report := range reports {
		if report.members == nil && !report.HasData {
			continue
		}
		self := findMember(report.members, m.config.Peers[m.config.Name][0].String())
		if self == nil || self.IsLearner || len(self.ClientURLs) > 0 {
			return false
		}
		isConfirmed = isConfirmed || report.IsReady
	}
	return isConfirmed
}

// rejoinCluster replaces this member's entry with a learner. Each step can be repeated after a crash.
func (m *Member) rejoinCluster(ctx context.Context, readyPeers []*peerReport, knownWatermark int64) (clusterPlan, error) {
	config := apiclient.Config{Token: m.config.Token, TLS: m.config.TLS}
	for _, peer := range readyPeers {
		config.Endpoints = append(config.Endpoints, peer.apiURL)
	}
	client, err := apiclient.New(config)
	if err != nil {
		return clusterPlan{}, err
	}
	defer client.Close()
	if err := m.disk.markOld(); err != nil {
		return clusterPlan{}, err
	}
	peerURL := m.config.Peers[m.config.Name][0].String()
	for _, identifier := range []string{m.config.Name, peerURL} {
		_, err = client.Operator.RemoveMember(ctx, &cellshiftv1.RemoveMemberRequest{Name: identifier})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return clusterPlan{}, fmt.Errorf("remove the previous member: %w", err)
		}
	}
	failpoint.Reach("controller/after-member-remove")
	added, err := client.Operator.AddMember(ctx, &cellshiftv1.AddMemberRequest{Name: m.config.Name, PeerUrl: peerURL})
	if err != nil {
		return clusterPlan{}, fmt.Errorf("add the learner: %w", err)
	}
	failpoint.Reach("controller/after-member-add")
	return clusterPlan{peers: added.GetPeers(), isExisting: true}, m.disk.discardData(knownWatermark)
}
