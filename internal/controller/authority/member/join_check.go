package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/client/pkg/v3/types"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// waitUntilJoined blocks until it is safe to start etcd.
func (m *Member) waitUntilJoined(ctx context.Context) (clusterPlan, error) {
	callers := &callerSet{callTimes: map[string]time.Time{}}
	stop, err := m.serveWhileWaiting(callers)
	if err != nil {
		return clusterPlan{}, err
	}
	defer stop()
	listedURLs := m.getPeerURLs()
	if len(listedURLs) == 0 && !m.waitForCallers(ctx) {
		return clusterPlan{}, ctx.Err()
	}
	for logTime := time.Now(); ; {
		peerURLs := listedURLs
		if len(peerURLs) == 0 {
			peerURLs = callers.listURLs()
		}
		reports, peerErrors := m.queryPeers(ctx, peerURLs)
		plan, err := m.tryJoin(ctx, reports, len(listedURLs), len(peerURLs))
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

// tryJoin takes the reports of peerCount peers, of which the flags or the disk name listedCount.
func (m *Member) tryJoin(ctx context.Context, reports []*peerReport, listedCount, peerCount int) (clusterPlan, error) {
	state, hasData := m.disk.getState(), m.disk.hasData()
	configured := clusterPlan{peers: m.config.Peers.String()}
	serving := selectServingAuthority(reports)
	isForeign := len(serving) > 0 && serving[0].AuthorityID != state.AuthorityID
	// Data is discarded only for a majority of the members. One that has founded an authority by itself must not take the others along.
	isOutvoted := isForeign && len(serving) > (peerCount+1)/2
	confirming := slices.DeleteFunc(slices.Clone(reports), func(report *peerReport) bool { return report.HasData && report.AuthorityID != state.AuthorityID })
	isCurrent := hasData && !state.IsOld && state.Watermarks[m.config.Name] >= m.getKnownWatermark(selectReports(reports, state.AuthorityID))
	if isCurrent && (!isOutvoted || listedCount == 0) {
		// Without this many peers the member could not form a quorum anyway.
		if required := (listedCount + 1) / 2; len(confirming) < required {
			return configured, fmt.Errorf("%d peers have answered for this disk's authority, and %d must confirm that the disk is current", len(confirming), required)
		}
		return configured, nil
	}
	if !hasData && len(state.PeerURLs) == 0 && m.getKnownWatermark(reports) == 0 && m.isFirstStart(reports, peerCount) {
		return configured, m.agreeOnAuthorityID(reports)
	}
	if len(serving) == 0 || hasData && isForeign && !isOutvoted {
		return configured, errors.New("the disk is empty or old: a new cluster needs every peer, and an existing one a quorum of the others")
	}
	slog.Warn("the disk is empty or old: joining as a learner", "watermark", state.Watermarks[m.config.Name], "known_watermark", m.getKnownWatermark(serving),
		"authority", state.AuthorityID, "peers_authority", serving[0].AuthorityID)
	return m.rejoinCluster(ctx, serving)
}

// getKnownWatermark returns the greatest watermark of this member in reports.
func (m *Member) getKnownWatermark(reports []*peerReport) (watermark int64) {
	for _, report := range reports {
		watermark = max(watermark, report.Watermarks[m.config.Name])
	}
	return watermark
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
func (m *Member) rejoinCluster(ctx context.Context, peers []*peerReport) (clusterPlan, error) {
	config := apiclient.Config{Token: m.config.Token, TLS: m.config.TLS}
	for _, peer := range peers {
		if peer.IsReady {
			config.Endpoints = append(config.Endpoints, peer.apiURL)
		}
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
	if err := m.waitUntilListed(ctx, sliceutil.Map(peers, func(peer *peerReport) string { return peer.peerURL }), peerURL); err != nil {
		return clusterPlan{}, err
	}
	return clusterPlan{peers: added.GetPeers(), isExisting: true}, m.disk.discardData(peers[0].AuthorityID, m.getKnownWatermark(peers))
}

// waitUntilListed waits up to reconfigurationTimeout for each of peerURLs to list the new learner at learnerURL. etcd takes its ID from any one of them, and fails if that one is behind.
func (m *Member) waitUntilListed(ctx context.Context, peerURLs []string, learnerURL string) error {
	for start := time.Now(); time.Since(start) < reconfigurationTimeout; {
		// A peer that has been paused is behind when it continues.
		if reports, err := m.queryPeers(ctx, peerURLs); err == nil && isListedByAll(reports, learnerURL) {
			break
		}
		if !authority.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// isListedByAll compares the IDs, since a peer that is behind can list an earlier learner at learnerURL.
func isListedByAll(reports []*peerReport, learnerURL string) bool {
	ids := map[types.ID]bool{}
	for _, report := range reports {
		if learner := findMember(report.members, learnerURL); learner != nil {
			ids[learner.ID] = true
		} else if report.members != nil {
			return false
		}
	}
	return len(ids) == 1
}
