package member

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/cellshift/cellshift/internal/controller/authority"
)

// The first member of an authority that has grown can have only itself in --peers and on its disk. It learns of
// the others because their etcd calls it ten times a second.

const (
	// peerURLsHeader has the sender's URLs in etcd's requests.
	peerURLsHeader = "X-PeerURLs"
	// listeningElectionCount is the number of election timeouts for which a member without peers waits for such a call.
	listeningElectionCount = 2
	// callerTimeout is the time after which a silent caller counts as stopped.
	callerTimeout = 5 * time.Second
	// clusterMismatchMessage is what etcd logs when a member of another authority calls it.
	clusterMismatchMessage = "request cluster ID mismatch"
)

// callerSet has the members that have called the peer listener before etcd's start.
type callerSet struct {
	mutex     sync.Mutex
	callTimes map[string]time.Time
}

func (callers *callerSet) recordCall(request *http.Request) {
	urls, err := types.NewURLs([]string{request.Header.Get(peerURLsHeader)})
	if err != nil {
		return
	}
	callers.mutex.Lock()
	defer callers.mutex.Unlock()
	callers.callTimes[urls[0].String()] = time.Now()
}

func (callers *callerSet) listURLs() []string {
	callers.mutex.Lock()
	defer callers.mutex.Unlock()
	maps.DeleteFunc(callers.callTimes, func(_ string, callTime time.Time) bool { return time.Since(callTime) > callerTimeout })
	return slices.Sorted(maps.Keys(callers.callTimes))
}

// waitForCallers returns false if ctx ends first. It sleeps in steps, so that a pause of this process does not use up the time.
func (m *Member) waitForCallers(ctx context.Context) bool {
	for range listeningElectionCount * ticksPerElection {
		if !authority.Sleep(ctx, m.config.ElectionTimeout/ticksPerElection) {
			return false
		}
	}
	return true
}

// isSecondAuthority reports whether this member has founded an authority only because its peers were silent at its start.
// It then marks the disk as old, so that the next start joins them.
func (m *Member) isSecondAuthority(store *authority.Store) bool {
	if !m.hasForeignCaller.Swap(false) || len(m.etcd.Server.Cluster().Members()) > 1 || len(store.Cells.List()) > 0 {
		return false
	}
	slog.Error("members of another authority call this one, which has no cells: the next start joins them", "error", m.disk.markOld())
	return true
}
