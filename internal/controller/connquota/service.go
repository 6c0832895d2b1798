package connquota

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	// saveInterval is the time between two copies of an account, and saveIntervalPerCell bounds the rate of all copies.
	saveInterval        = time.Second
	saveIntervalPerCell = 50 * time.Millisecond
)

// ErrNotCoordinator refuses a call that another controller must serve.
var ErrNotCoordinator = errors.New("this controller is not the coordinator: list every controller in CELLSHIFT_ENDPOINTS")

// Service runs the allocator while this controller is the coordinator. It is safe for concurrent use.
type Service struct {
	store *authority.Store

	mutex sync.Mutex
	// allocator is nil while Run is not active.
	allocator *allocator
	// checkTime is the last call of getAllocator that found a quorum.
	checkTime time.Time
	// servers is the last argument of allocator.setCells. It is replaced, and never modified.
	servers map[domain.CellName]string
	// earlySamples arrived while allocator was nil.
	earlySamples map[domain.CellName]usageSample
}

// usageSample has the arguments of RecordUsage.
type usageSample struct {
	usage       pg.ConnectionUsage
	codeVersion int64
	start       time.Time
}

// NewService returns an inactive service.
func NewService(store *authority.Store) *Service {
	s := &Service{store: store, earlySamples: map[domain.CellName]usageSample{}}
	store.Cells.Observe(s.applyCellChanges)
	return s
}

// IsActive reports whether RenewShares can succeed.
func (s *Service) IsActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.allocator != nil
}

// getAllocator returns nil without a quorum, because another coordinator can then exist. It requires s.mutex.
func (s *Service) getAllocator(now time.Time) *allocator {
	if s.allocator == nil || !s.store.IsAvailable() {
		return nil
	}
	if s.store.CheckAvailableSince(s.checkTime) != nil {
		s.allocator.startGracePeriod(now)
	}
	s.checkTime = now
	return s.allocator
}

// RenewShares serves the call of that name.
func (s *Service) RenewShares(request *cellshiftv1.RenewSharesRequest) (*cellshiftv1.RenewSharesResponse, error) {
	if request.GetRouterId() == "" {
		return nil, authority.NewError(authority.ErrInvalidArgument, "router_id is empty")
	}
	for cell, report := range request.GetCells() {
		if min(report.GetShare(), report.GetOpenCount(), report.GetDemand(), report.GetMinimumDemand()) < 0 {
			return nil, authority.NewError(authority.ErrInvalidArgument, "the report of cell %q has a negative count: %v", cell, report)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	current := s.getAllocator(now)
	if current == nil {
		return nil, ErrNotCoordinator
	}
	return current.renewQuotas(request, now), nil
}

// RecordUsage sets the budget of cell from a sample that began at start. codeVersion is 0 if it is unknown. It returns nil while the service is inactive.
func (s *Service) RecordUsage(cell domain.CellName, usage pg.ConnectionUsage, codeVersion int64, start time.Time) *cellshiftv1.CellConnections {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := usageSample{usage: usage, codeVersion: codeVersion, start: start}
	if s.allocator == nil {
		s.earlySamples[cell] = current
		return nil
	}
	return s.applySample(cell, current)
}

// ListRouterProcessIDs returns the backends that the routers have reported on the server of cell. Only the coordinator knows any.
func (s *Service) ListRouterProcessIDs(cell domain.CellName) map[pg.ProcessID]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.allocator == nil {
		return nil
	}
	_, processIDs := s.allocator.listRouterProcessIDs(cell)
	return processIDs
}

// NeedsSample reports that a restarted router waits for the next call of RecordUsage for cell.
func (s *Service) NeedsSample(cell domain.CellName) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.allocator != nil && s.allocator.needsSample(cell)
}

// applySample requires s.mutex and an allocator.
func (s *Service) applySample(cell domain.CellName, current usageSample) *cellshiftv1.CellConnections {
	if account := s.allocator.accounts[cell]; account != nil {
		account.codeVersion = current.codeVersion
	}
	return s.allocator.recordUsage(cell, current.usage, current.start)
}

// applyCellChanges takes s.mutex only if a cell was added or removed, or has other hosts.
func (s *Service) applyCellChanges(changes []authority.Change[*authorityv1.Cell]) {
	if !slices.ContainsFunc(changes, func(change authority.Change[*authorityv1.Cell]) bool {
		return formatServer(change.Previous.Value) != formatServer(change.Current.Value)
	}) {
		return
	}
	servers := map[domain.CellName]string{}
	for name, entry := range s.store.Cells.List() {
		servers[domain.CellName(name)] = formatServer(entry.Value)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.servers = servers
	if s.allocator != nil {
		s.allocator.setCells(servers)
	}
}

// formatServer returns "" for nil.
func formatServer(cell *authorityv1.Cell) string {
	return strings.Join(slices.Sorted(slices.Values(cell.GetAddress().GetHosts())), ",")
}

// Run keeps the service active until ctx ends. The coordinator runs it.
func (s *Service) Run(ctx context.Context) {
	entries, err := s.store.CellQuotas.ReadAll(ctx)
	for ; err != nil; entries, err = s.store.CellQuotas.ReadAll(ctx) {
		if !authority.Sleep(ctx, maintenanceInterval) {
			return
		}
	}
	saved := map[domain.CellName]*authorityv1.CellShares{}
	for cell, entry := range entries {
		saved[domain.CellName(cell)] = entry.Value
	}
	s.setAllocator(newAllocator(saved, time.Now()))
	defer s.setAllocator(nil)
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() {
		for authority.Sleep(ctx, max(saveInterval, time.Duration(len(saved))*saveIntervalPerCell)) {
			if err := s.saveAccounts(ctx, saved); err != nil {
				slog.Debug("the routers' shares were not stored", "error", err)
			}
		}
	})
	for authority.Sleep(ctx, maintenanceInterval) {
		s.mutex.Lock()
		now := time.Now()
		if current := s.getAllocator(now); current != nil {
			current.removeDeadRouters(now)
		}
		s.mutex.Unlock()
	}
}

func (s *Service) setAllocator(next *allocator) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.allocator, s.checkTime = next, time.Now()
	if next != nil {
		next.setCells(s.servers)
		for cell, early := range s.earlySamples {
			s.applySample(cell, early)
		}
	}
	clear(s.earlySamples)
}

// saveAccounts stores the accounts that differ from saved, and updates saved.
func (s *Service) saveAccounts(ctx context.Context, saved map[domain.CellName]*authorityv1.CellShares) error {
	s.mutex.Lock()
	copies := s.allocator.copyAccounts()
	s.mutex.Unlock()
	for cell, current := range copies {
		if !proto.Equal(current, saved[cell]) {
			if err := s.store.CellQuotas.Put(ctx, string(cell), current); err != nil {
				return err
			}
			saved[cell] = current
		}
	}
	for cell := range saved {
		if copies[cell] == nil {
			if err := s.store.CellQuotas.Delete(ctx, string(cell)); err != nil {
				return err
			}
			delete(saved, cell)
		}
	}
	return nil
}
