// Package routehub turns changes of the authority into streams of route updates.
//
// The mirror's goroutine adds each change to every subscriber's pending set and wakes it.
// A slow subscriber delays nobody, and its pending set holds at most one entry per tenant.
package routehub

import (
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

const (
	keepaliveInterval = 250 * time.Millisecond
	routesPerMessage  = 2000
)

// entry is one version of a route. A removed route has an empty cell.
type entry struct {
	route    *cellshiftv1.Route
	revision int64
}

type subscriber struct {
	wake chan struct{}
	// pending and areCellsChanged are guarded by the hub's mutex.
	pending         map[string]*entry
	areCellsChanged bool
}

// Hub serves RouteService.WatchRoutes.
type Hub struct {
	store *authority.Store

	mutex   sync.Mutex
	entries map[string]*entry
	// listing caches the values of entries, for subscribers that connect together.
	listing     []*entry
	cells       map[string]*cellshiftv1.CellAddress
	cellsHash   uint64
	revision    int64
	subscribers map[*subscriber]struct{}
}

// New returns a hub that follows store.
func New(store *authority.Store) *Hub {
	hub := &Hub{store: store, entries: map[string]*entry{}, subscribers: map[*subscriber]struct{}{}}
	store.Cells.Observe(hub.applyCellChanges)
	store.Tenants.Observe(hub.applyTenantChanges)
	return hub
}

// CountSubscribers returns the number of open streams.
func (h *Hub) CountSubscribers() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.subscribers)
}

func (h *Hub) applyTenantChanges(changes []authority.Change[*authorityv1.Tenant]) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, change := range changes {
		tenant := authority.Tenant{Key: domain.TenantKey(change.Key), Tenant: change.Current.Value}
		route := tenant.GetRoute()
		if route == nil || tenant.GetIsClaimPending() || tenant.CheckUnique() != nil {
			route = &cellshiftv1.Route{Tenant: change.Key}
		}
		if previous := h.entries[change.Key]; previous != nil && proto.Equal(previous.route, route) {
			continue
		}
		current := &entry{route: route, revision: change.Current.Revision}
		h.entries[change.Key], h.listing, h.revision = current, nil, max(h.revision, current.revision)
		for subscriber := range h.subscribers {
			subscriber.pending[change.Key] = current
			subscriber.signalUpdate()
		}
	}
}

func (h *Hub) applyCellChanges([]authority.Change[*authorityv1.Cell]) {
	cells, hash := map[string]*cellshiftv1.CellAddress{}, fnv.New64a()
	for name, record := range h.store.Cells.List() {
		cells[name] = authority.GetRoutedAddress(record.Value)
	}
	_, _ = hash.Write([]byte(strings.Join(slices.Sorted(maps.Keys(cells)), ","))) // It never fails.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.cells, h.cellsHash = cells, hash.Sum64()
	for subscriber := range h.subscribers {
		subscriber.areCellsChanged = true
		subscriber.signalUpdate()
	}
}

func (s *subscriber) signalUpdate() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// update is what a subscriber has to send next.
type update struct {
	entries []*entry
	// cells is nil if they are unchanged.
	cells map[string]*cellshiftv1.CellAddress
	// A cursor is cursorPrefix and revision. It resumes only with the same authority and set of cells.
	cursorPrefix string
	revision     int64
}

// Stream sends the initial listing and then each change, until ctx ends or send fails.
func (h *Hub) Stream(ctx context.Context, cursor string, send func(*cellshiftv1.WatchRoutesResponse) error) error {
	// The listing must not be older than what another controller has sent to this client.
	if err := h.store.Synchronize(ctx); err != nil {
		return err
	}
	self := &subscriber{wake: make(chan struct{}, 1), pending: map[string]*entry{}}
	listing := h.addSubscriber(self)
	defer h.removeSubscriber(self)
	if cursor != "" && !strings.HasPrefix(cursor, h.store.GetID()) && len(listing.cells) == 0 {
		return authority.NewError(authority.ErrInvalidState, "the authority is new and has no cells: keep the cached routes until it is restored")
	}
	first := &cellshiftv1.WatchRoutesResponse{FullListing: true}
	if text, isResumable := strings.CutPrefix(cursor, listing.cursorPrefix); isResumable {
		if revision, err := strconv.ParseInt(text, 10, 64); err == nil {
			listing.entries, first.FullListing = selectNewer(listing.entries, revision), false
		}
	}
	sentCells := map[string]*cellshiftv1.CellAddress{}
	if err := listing.sendBatches(first, true, sentCells, send); err != nil {
		return err
	}
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-self.wake:
		case <-keepalive.C:
			// Without a quorum the stream falls silent, and the client looks for another controller.
			if !h.store.IsAvailable() {
				continue
			}
		}
		if err := h.takePending(self).sendBatches(&cellshiftv1.WatchRoutesResponse{}, false, sentCells, send); err != nil {
			return err
		}
	}
}

func selectNewer(entries []*entry, revision int64) []*entry {
	var newer []*entry
	for _, entry := range entries {
		if entry.revision > revision {
			newer = append(newer, entry)
		}
	}
	return newer
}

func (h *Hub) addSubscriber(self *subscriber) update {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.subscribers[self] = struct{}{}
	if h.listing == nil {
		h.listing = slices.AppendSeq(make([]*entry, 0, len(h.entries)), maps.Values(h.entries))
	}
	return update{entries: h.listing, cells: h.cells, cursorPrefix: h.getCursorPrefix(), revision: h.revision}
}

func (h *Hub) removeSubscriber(self *subscriber) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.subscribers, self)
}

func (h *Hub) takePending(self *subscriber) update {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	next := update{cursorPrefix: h.getCursorPrefix(), revision: h.revision}
	if len(self.pending) > 0 {
		next.entries, self.pending = slices.Collect(maps.Values(self.pending)), map[string]*entry{}
	}
	if self.areCellsChanged {
		next.cells, self.areCellsChanged = h.cells, false
	}
	return next
}

func (h *Hub) getCursorPrefix() string {
	return fmt.Sprintf("%s/%x/", h.store.GetID(), h.cellsHash)
}

// sendBatches splits the update into messages, starting with message, and updates sentCells.
func (u update) sendBatches(message *cellshiftv1.WatchRoutesResponse, isListing bool, sentCells map[string]*cellshiftv1.CellAddress,
	send func(*cellshiftv1.WatchRoutesResponse) error,
) error {
	for name, address := range u.cells {
		if !proto.Equal(sentCells[name], address) {
			message.Cells, sentCells[name] = append(message.Cells, address), address
		}
	}
	for _, entry := range u.entries {
		if len(message.Routes) == routesPerMessage {
			if err := send(message); err != nil {
				return err
			}
			message = &cellshiftv1.WatchRoutesResponse{}
		}
		if entry.route.GetCell() == "" {
			message.RemovedTenants = append(message.RemovedTenants, entry.route.GetTenant())
		} else {
			message.Routes = append(message.Routes, entry.route)
		}
	}
	for name := range sentCells {
		if u.cells != nil && u.cells[name] == nil {
			message.RemovedCells = append(message.RemovedCells, name)
			delete(sentCells, name)
		}
	}
	message.Synchronized, message.Cursor = isListing, u.cursorPrefix+strconv.FormatInt(u.revision, 10)
	return send(message)
}
