// Package authority stores routes, cells and moves in etcd, and defines their transitions.
//
// A tenant is one record, and every transition is a compare-and-swap on it. Each
// controller also keeps a mirror of the records, which a watch updates. The mirror
// can be stale: it drives scheduling and display, and supplies the first guess of a
// compare-and-swap. A decision that changes a cell uses Table.Read or Table.Update.
package authority

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// FormatVersion identifies the layout of the keys and records, and that of backups.
const FormatVersion = 1

const (
	probeInterval = 100 * time.Millisecond
	// The store is unavailable when no linearizable read has succeeded for this long.
	availabilityTimeout = 500 * time.Millisecond
	// A request that was forwarded to a failed leader is never answered, so it is sent again.
	firstTryTimeout = 500 * time.Millisecond
	retryDelay      = 10 * time.Millisecond
	requestTimeout  = 10 * time.Second
)

// Backend is the etcd cluster that holds the records.
type Backend struct {
	Client *clientv3.Client
	// Prefix starts every key.
	Prefix string
	// LeaderChanged, if not nil, returns a channel that the next election closes.
	LeaderChanged func() <-chan struct{}
	// IsFollower, if not nil, reports whether this process's member forwards its writes to another one.
	IsFollower func() bool
}

// Store gives access to the records. It is safe for concurrent use.
type Store struct {
	Tenants   *Table[*authorityv1.Tenant]
	Cells     *Table[*authorityv1.Cell]
	Movers    *Table[*authorityv1.Mover]
	Routers   *Table[*authorityv1.Router]
	Latencies *Table[*authorityv1.LatencyReport]
	// Controllers and ProcessReports are by the name of a controller, which rewrites the first periodically.
	Controllers    *Table[*cellshiftv1.Process]
	ProcessReports *Table[*authorityv1.ProcessReport]
	MoverDrains    *Table[*authorityv1.MoverDrain]
	TableProgress  *Table[*authorityv1.TableProgressList]
	Plans          *Table[*authorityv1.PlanJob]
	PhaseEvents    *Table[*authorityv1.PhaseEvent]
	Watermarks     *Table[*authorityv1.Watermark]
	// AuditEvents, EarlierMoves and EarlierTableProgress are not mirrored. Their keys are in order of time.
	AuditEvents          *Table[*cellshiftv1.AuditEvent]
	EarlierMoves         *Table[*cellshiftv1.Move]
	EarlierTableProgress *Table[*authorityv1.TableProgressList]
	// CellQuotas is not mirrored, because only a new coordinator reads it.
	CellQuotas *Table[*authorityv1.CellShares]
	// RemovedCells has an empty record for each name that `cell remove` has deleted. It is neither mirrored nor in a backup.
	RemovedCells *Table[*authorityv1.Document]

	Tenancy       Singleton[*authorityv1.Document]
	IDAllocations Singleton[*authorityv1.Document]
	Settings      Singleton[*cellshiftv1.Settings]
	Migration     Singleton[*authorityv1.Migration]
	Coordinator   Singleton[*authorityv1.Coordinator]
	FleetStatus   Singleton[*authorityv1.FleetStatus]
	CommitMark    Singleton[*authorityv1.CommitMark]
	// TypeOverrides are those of an earlier release, and no longer change.
	TypeOverrides Singleton[*cellshiftv1.TypeOverrides]

	backend  Backend
	identity Singleton[*authorityv1.Identity]
	// restoreClaims has one record, with the request ID of the latest restore.
	restoreClaims *Table[*authorityv1.Document]
	mirrors       map[string]mirroredTable
	// revision is the etcd revision that the mirror has reached.
	revision atomic.Int64
	advanced Signal
	// restored is closed when etcd has returned to an earlier revision.
	restored     chan struct{}
	availability atomic.Pointer[availability]
	cancel       context.CancelFunc
	workers      sync.WaitGroup
}

// availability is the current unbroken series of successful probes, on this process's clock.
type availability struct{ first, last time.Time }

// Open checks the format version and loads the mirror. It waits for a quorum until ctx ends.
func Open(ctx context.Context, backend Backend) (*Store, error) {
	s := &Store{backend: backend, mirrors: map[string]mirroredTable{}, restored: make(chan struct{})}
	s.Tenants = newMirroredTable[*authorityv1.Tenant](s, "tenant")
	s.Tenants.getSideEffects = s.getTenantSideEffects
	s.Cells = newMirroredTable[*authorityv1.Cell](s, "cell")
	s.Movers = newMirroredTable[*authorityv1.Mover](s, "mover")
	s.Routers = newMirroredTable[*authorityv1.Router](s, "router")
	s.Latencies = newMirroredTable[*authorityv1.LatencyReport](s, "latency")
	s.Controllers = newMirroredTable[*cellshiftv1.Process](s, "controller")
	s.ProcessReports = newMirroredTable[*authorityv1.ProcessReport](s, "process-report")
	s.MoverDrains = newMirroredTable[*authorityv1.MoverDrain](s, "mover-drain")
	s.TableProgress = newMirroredTable[*authorityv1.TableProgressList](s, "table-progress")
	s.Plans = newMirroredTable[*authorityv1.PlanJob](s, "plan")
	s.PhaseEvents = newMirroredTable[*authorityv1.PhaseEvent](s, "phase-event")
	s.Watermarks = newMirroredTable[*authorityv1.Watermark](s, "watermark")
	s.AuditEvents = newTable[*cellshiftv1.AuditEvent](s, "audit-event")
	s.EarlierTableProgress = newTable[*authorityv1.TableProgressList](s, "earlier-table-progress")
	s.EarlierMoves = newTable[*cellshiftv1.Move](s, "earlier-move")
	s.CellQuotas = newTable[*authorityv1.CellShares](s, "cell-shares")
	s.RemovedCells = newTable[*authorityv1.Document](s, "removed-cell")
	s.Tenancy = newSingleton[*authorityv1.Document](s, "tenancy")
	s.IDAllocations = newSingleton[*authorityv1.Document](s, "ledger")
	s.Settings = newSingleton[*cellshiftv1.Settings](s, "settings")
	s.Migration = newSingleton[*authorityv1.Migration](s, "migration")
	s.Coordinator = newSingleton[*authorityv1.Coordinator](s, "coordinator")
	s.FleetStatus = newSingleton[*authorityv1.FleetStatus](s, "fleet-status")
	s.CommitMark = newSingleton[*authorityv1.CommitMark](s, "commit-mark")
	s.TypeOverrides = newSingleton[*cellshiftv1.TypeOverrides](s, "type-overrides")
	s.identity = newSingleton[*authorityv1.Identity](s, "identity")
	s.restoreClaims = newTable[*authorityv1.Document](s, "restore-claim")
	s.availability.Store(&availability{})

	for err := ErrUnavailable; err != nil; {
		err = s.checkFormat(ctx)
		if err == nil {
			err = s.loadMirror(ctx)
		}
		if err != nil && (ctx.Err() != nil || !errors.Is(err, ErrUnavailable)) {
			return nil, err
		}
	}
	background, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.cancel = cancel
	s.probeQuorum(ctx)
	s.workers.Go(func() { s.followChanges(background) })
	s.workers.Go(func() {
		for Sleep(background, probeInterval) {
			s.probeQuorum(background)
		}
	})
	return s, nil
}

// Close stops the mirror. It does not close the backend.
func (s *Store) Close() {
	s.cancel()
	s.workers.Wait()
}

// GetRestoreChannel returns a channel that is closed if etcd is restored from a snapshot. The store is unavailable from then on: open a new one.
func (s *Store) GetRestoreChannel() <-chan struct{} { return s.restored }

// GetID returns a value that differs between authorities, whose revisions are not comparable.
func (s *Store) GetID() string {
	return s.identity.Get().GetId()
}

// IsFollower reports whether a write takes one round trip less on another controller.
func (s *Store) IsFollower() bool { return s.backend.IsFollower != nil && s.backend.IsFollower() }

// IsAvailable reports whether this process has recently reached a quorum.
func (s *Store) IsAvailable() bool {
	return time.Since(s.availability.Load().last) < availabilityTimeout
}

// CheckAvailableSince fails if this process has been paused or without a quorum since start.
func (s *Store) CheckAvailableSince(start time.Time) error {
	if !s.IsAvailable() || s.availability.Load().first.After(start) {
		return ErrUnavailable
	}
	return nil
}

// GetAge returns for how long a record that the mirror received at observeTime has been
// unchanged while it could have been changed. Leases expire by this measure, which
// uses only the local monotonic clock, and restarts after a pause or a loss of quorum.
func (s *Store) GetAge(observeTime time.Time) time.Duration {
	current := s.availability.Load()
	if current.first.After(observeTime) {
		observeTime = current.first
	}
	return max(0, current.last.Sub(observeTime))
}

func (s *Store) checkFormat(ctx context.Context) error {
	_, err := s.identity.Update(ctx, func(identity *authorityv1.Identity) error {
		if identity.GetId() == "" {
			identity.Id, identity.FormatVersion = rand.Text(), FormatVersion
		}
		if identity.GetFormatVersion() != FormatVersion {
			return fmt.Errorf("the authority has format version %d, expected %d: use the release that wrote it",
				identity.GetFormatVersion(), FormatVersion)
		}
		return nil
	})
	return err
}

func (s *Store) probeQuorum(ctx context.Context) {
	select {
	case <-s.restored:
		return
	default:
	}
	start, mirroredRevision := time.Now(), s.revision.Load()
	var response *clientv3.GetResponse
	err := s.tryRequest(ctx, firstTryTimeout, func(ctx context.Context) (err error) {
		response, err = s.backend.Client.Get(ctx, s.backend.Prefix, clientv3.WithCountOnly())
		return err
	})
	if err != nil {
		return
	}
	// The read is linearizable, so only a restore explains this. The watch would wait for a future revision.
	if response.Header.GetRevision() < mirroredRevision {
		s.availability.Store(&availability{})
		close(s.restored)
		return
	}
	next := &availability{first: s.availability.Load().first, last: start}
	if !s.IsAvailable() {
		next.first = time.Now()
	}
	s.availability.Store(next)
}

// retryRequest repeats an idempotent request until it succeeds or requestTimeout has passed.
func (s *Store) retryRequest(ctx context.Context, request func(context.Context) error) error {
	start := time.Now()
	for {
		// The timeout grows with the elapsed time, so that a slow disk still makes progress.
		err := s.tryRequest(ctx, max(firstTryTimeout, time.Since(start)), request)
		switch {
		case err == nil:
			return nil
		case isPermanent(err):
			return fmt.Errorf("etcd refused the request: %w", err)
		case !Sleep(ctx, retryDelay):
			return ctx.Err()
		case time.Since(start) > requestTimeout:
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
}

func (s *Store) tryRequest(ctx context.Context, timeout time.Duration, request func(context.Context) error) error {
	// A member without a leader then refuses at once, and the client tries its next endpoint.
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), timeout)
	defer cancel()
	if s.backend.LeaderChanged != nil {
		leaderChanged := s.backend.LeaderChanged()
		go func() {
			select {
			case <-leaderChanged:
				cancel()
			case <-ctx.Done():
			}
		}()
	}
	return request(ctx)
}

func isPermanent(err error) bool {
	for _, permanent := range []error{rpctypes.ErrRequestTooLarge, rpctypes.ErrNoSpace, rpctypes.ErrCompacted, rpctypes.ErrPermissionDenied} {
		if errors.Is(err, permanent) {
			return true
		}
	}
	return false
}
