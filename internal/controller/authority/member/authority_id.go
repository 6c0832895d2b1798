package member

import (
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
)

// authorityID tells an authority from the ones that its controllers have formed before, as before a restore. Watermarks of different
// authorities are not comparable. It is also etcd's cluster token, so Raft refuses the messages of another authority.
type authorityID string

const (
	// noAuthorityID is that of an empty disk, and of a peer that cannot report its ID yet.
	noAuthorityID authorityID = ""
	// earlierAuthorityID is that of every authority that a release without IDs has founded.
	earlierAuthorityID authorityID = "cellshift"
)

// getFoundingClusterID returns etcd's ID of the cluster that the configured peers would found with id.
func (m *Member) getFoundingClusterID(id authorityID) string {
	cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), string(id), m.config.Peers)
	if err != nil {
		return "" // etcd reports that at its start.
	}
	return cluster.ID().String()
}

// agreeOnAuthorityID fails until the founding members have stored one ID. That is the ID of a member that has
// started, or else a random one of the member with the first name.
func (m *Member) agreeOnAuthorityID(reports []*peerReport) error {
	storedID := m.disk.getState().AuthorityID
	id, proposerName := storedID, slices.Min(slices.Collect(maps.Keys(m.config.Peers)))
	startedIndex := slices.IndexFunc(reports, func(report *peerReport) bool { return report.HasData && report.AuthorityID != noAuthorityID })
	proposerIndex := slices.IndexFunc(reports, func(report *peerReport) bool { return report.peerURL == m.config.Peers[proposerName][0].String() })
	switch {
	case startedIndex >= 0:
		id = reports[startedIndex].AuthorityID
	case proposerIndex >= 0 && reports[proposerIndex].AuthorityID != noAuthorityID:
		id = reports[proposerIndex].AuthorityID
	case proposerName == m.config.Name && id == noAuthorityID:
		id = authorityID(rand.Text())
	}
	if id != storedID {
		if err := m.disk.updateState(func(state *diskState) { state.setAuthorityID(id) }); err != nil {
			return err
		}
	}
	if id == noAuthorityID || len(selectReports(reports, id)) < len(reports) {
		return errors.New("the founding members have not agreed on the authority's ID yet")
	}
	return nil
}

// selectReports returns the reports of the peers that have id.
func selectReports(reports []*peerReport, id authorityID) []*peerReport {
	return slices.DeleteFunc(slices.Clone(reports), func(report *peerReport) bool { return report.AuthorityID != id })
}

// selectServingAuthority returns the reports of the largest authority that has a ready peer.
func selectServingAuthority(reports []*peerReport) (selected []*peerReport) {
	for _, report := range reports {
		if members := selectReports(reports, report.AuthorityID); report.IsReady && len(members) > len(selected) {
			selected = members
		}
	}
	return selected
}
