package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// reconfigurationTimeout exceeds the 5 s for which etcd must have been connected to a quorum before a change.
const reconfigurationTimeout = 8 * time.Second

// ListMembers returns the members in order of name.
func (m *Member) ListMembers(ctx context.Context) ([]*cellshiftv1.Member, error) {
	peers, err := m.readMembers(ctx)
	if err != nil {
		return nil, err
	}
	var members []*cellshiftv1.Member
	for _, peer := range peers {
		members = append(members, &cellshiftv1.Member{
			Name: peer.GetName(), PeerUrl: peer.GetPeerURLs()[0], Leader: peer.GetID() == m.etcd.Server.Lead(),
			Learner: peer.GetIsLearner(), Started: peer.GetName() != "",
		})
	}
	slices.SortFunc(members, func(a, b *cellshiftv1.Member) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return members, nil
}

// AddMember adds a learner, and returns the value of its --peers flag.
func (m *Member) AddMember(ctx context.Context, name, peerURL string) (string, error) {
	if _, err := types.NewURLs([]string{peerURL}); err != nil || name == "" || strings.ContainsAny(name, "=,") {
		return "", authority.NewError(authority.ErrInvalidArgument, "member %q at %q: expected a name and a URL such as http://10.0.0.4:7401", name, peerURL)
	}
	var peers []string
	err := m.reconfigureCluster(ctx, func(ctx context.Context, members []*etcdserverpb.Member) error {
		peers = []string{name + "=" + peerURL}
		isPresent := false
		for _, peer := range members {
			switch hasURL := slices.Contains(peer.GetPeerURLs(), peerURL); {
			case hasURL && peer.GetName() == "":
				isPresent = true
			case hasURL || peer.GetName() == name:
				return authority.NewError(authority.ErrInvalidState, "member %s exists at %s: remove it first", peer.GetName(), peer.GetPeerURLs()[0])
			default:
				peers = append(peers, cmp.Or(peer.GetName(), types.ID(peer.GetID()).String())+"="+peer.GetPeerURLs()[0])
			}
		}
		if isPresent {
			return nil
		}
		_, err := m.backend.Client.MemberAddAsLearner(ctx, []string{peerURL})
		return err
	})
	slices.Sort(peers)
	return strings.Join(peers, ","), err
}

// RemoveMember removes the member whose name or peer URL is identifier.
func (m *Member) RemoveMember(ctx context.Context, identifier string) error {
	isRequested := false
	return m.reconfigureCluster(ctx, func(ctx context.Context, members []*etcdserverpb.Member) error {
		for _, peer := range members {
			if (identifier != "" && peer.GetName() == identifier) || slices.Contains(peer.GetPeerURLs(), identifier) {
				if peer.GetID() == uint64(m.etcd.Server.MemberID()) && len(members) > 1 {
					// This controller would stop before it has answered.
					return authority.NewError(authority.ErrUnavailable, "member %s must be removed through another controller", identifier)
				}
				isRequested = true
				_, err := m.backend.Client.MemberRemove(ctx, peer.GetID())
				return err
			}
		}
		if isRequested {
			return nil
		}
		return authority.NewError(authority.ErrNotFound, "no member has the name or peer URL %q", identifier)
	})
}

func (m *Member) readMembers(ctx context.Context) ([]*etcdserverpb.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	response, err := m.backend.Client.MemberList(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", authority.ErrUnavailable, err)
	}
	return response.Members, nil
}

// reconfigureCluster repeats change, with the current members, while etcd cannot confirm that it is safe.
func (m *Member) reconfigureCluster(ctx context.Context, change func(context.Context, []*etcdserverpb.Member) error) error {
	for start := time.Now(); ; {
		members, err := m.readMembers(ctx)
		if err != nil {
			return err
		}
		tryContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		err = change(tryContext, members)
		// Another transmission of the request can have made the change since the read.
		isOutdated := errors.Is(err, rpctypes.ErrMemberExist) || errors.Is(err, rpctypes.ErrPeerURLExist) || errors.Is(err, rpctypes.ErrMemberNotFound)
		isTransient := err != nil && (tryContext.Err() != nil || errors.Is(err, rpctypes.ErrUnhealthy) || isOutdated)
		cancel()
		if !isTransient {
			return err
		}
		if time.Since(start) > reconfigurationTimeout || !authority.Sleep(ctx, pollInterval) {
			return authority.NewError(authority.ErrInvalidState, "the change would leave the members without a quorum: %w", err)
		}
	}
}
