// Package idrange gives each cell a disjoint range, its share, of every sequence that
// supplies tenant rows or that the tenancy file declares as a key, so that a new ID never equals an ID on another cell.
//
// The authority stores one high-water mark per sequence (the ledger), and each cell stores
// its own shares. A range is recorded in the ledger before a cell uses it and is never
// granted again, and a cell only accepts a share above its current one. A crash or a
// delayed call can therefore waste a range, but cannot cause an overlap.
//
// A share is the sequence's MINVALUE and MAXVALUE, so PostgreSQL itself refuses any other value. It is
// replaced when a quarter of it is left. That needs the sequence's lock; see locks.go.
package idrange

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const maxConcurrentCells = 8

// errNeedsLocks ends an update of the ledger without a write.
var errNeedsLocks = errors.New("the allocation changes the limits of a sequence")

// errNeedsOtherCells ends an update of the ledger without a write.
var errNeedsOtherCells = errors.New("the ledger lacks the declared limits of a sequence")

// Store holds the ledger under one key of the authority.
type Store interface {
	// Update replaces the stored value with the result of compute, by compare-and-swap.
	// current is nil if there is no value yet. compute may be called more than once.
	Update(ctx context.Context, compute func(current []byte) (next []byte, err error)) error
}

// AssignIDRanges grants cellName a share of every sequence for which it has no valid one.
// If the cell holds IDs inside the shares of other cells, those are replaced too. The fence
// must be installed. It writes nothing when all shares are valid.
func AssignIDRanges(ctx context.Context, store Store, cellName domain.CellName, cells map[domain.CellName]domain.DSN, schema *tenancy.Schema) error {
	return allocator{store: store, cells: cells, schema: schema}.reconcileFleet(ctx, cellName)
}

// PrepareMove does what AssignIDRanges does for both cells, and makes the target's shares of
// ordered sequences lie above the source's. See CheckOrder.
// It returns ErrUndeclaredOrder if it cannot do that for a sequence that the tenancy file does not list as unordered.
func PrepareMove(ctx context.Context, store Store, source, target domain.CellName, cells map[domain.CellName]domain.DSN, schema *tenancy.Schema) error {
	return allocator{store: store, cells: cells, schema: schema, source: source}.reconcileFleet(ctx, source, target)
}

// RecordIDRanges raises a ledger that was restored from a backup above a cell's shares and IDs, and
// grants nothing. Call it for every cell before any other function uses that ledger.
func RecordIDRanges(ctx context.Context, store Store, cellName domain.CellName, dsn domain.DSN, schema *tenancy.Schema) error {
	surveyed, err := openSurvey(ctx, cellName, dsn, schema)
	if err != nil {
		return fmt.Errorf("read sequences on cell %s: %w", cellName, err)
	}
	defer pg.Close(surveyed.conn)
	return updateAllocations(ctx, store, func(current *allocationTable) {
		// The backup's latest grants may since have been used and replaced.
		for _, entry := range current.Sequences {
			entry.GrantRequest, entry.GrantFirst, entry.HasRecoveryGap = 0, 0, false
		}
		// The backup lacks the later moves.
		current.recordServerStart(surveyed)
		current.recordSource(surveyed)
		current.recordColumns(surveyed)
		current.recordRenamings(surveyed)
		for _, state := range surveyed.sequences {
			current.getEntry(state).reconcileDeclaredLimits(state)
			current.getEntry(state).recordSequence(state, false)
			current.synchronizeEntries(state)
		}
	})
}

// ReleaseCell removes this package's objects from a cell and forgets the cell. Its sequences
// keep their positions and get their declared limits back, and its ranges are never granted again.
func ReleaseCell(ctx context.Context, store Store, cellName domain.CellName, dsn domain.DSN) error {
	current, err := connectSurvey(ctx, cellName, dsn)
	if err == nil {
		defer pg.Close(current.conn)
		err = current.uninstallObjects(ctx)
	}
	if err != nil {
		return fmt.Errorf("release sequence shares of cell %s: %w", cellName, err)
	}
	return updateAllocations(ctx, store, func(current *allocationTable) {
		delete(current.CellIndexes, cellName)
		if !slices.Contains(current.RemovedCells, cellName) {
			current.RemovedCells = append(current.RemovedCells, cellName)
		}
	})
}

type allocator struct {
	store  Store
	cells  map[domain.CellName]domain.DSN
	schema *tenancy.Schema
	// source is the cell that a tenant is about to leave, or empty.
	source domain.CellName
	// needsDeclaredLimits makes reconcileCells return errNeedsOtherCells if lacksDeclaredLimits is true.
	needsDeclaredLimits bool
}

// reconcileFleet reconciles the named cells. It reconciles the others before them if the ledger
// lacks the declared limits of a sequence, and after them if that invalidated their shares.
func (a allocator) reconcileFleet(ctx context.Context, names ...domain.CellName) error {
	firstPass := a
	firstPass.needsDeclaredLimits = true
	invalidatedIDRanges, err := firstPass.reconcileCells(ctx, names)
	if errors.Is(err, errNeedsOtherCells) {
		a.reconcileAllCells(ctx, names)
		invalidatedIDRanges, err = a.reconcileCells(ctx, names)
	}
	if err != nil || !invalidatedIDRanges {
		return err
	}
	a.reconcileAllCells(ctx, nil)
	_, err = a.reconcileCells(ctx, names)
	return err
}

func (a allocator) reconcileAllCells(ctx context.Context, excludedNames []domain.CellName) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCells)
	for other := range a.cells {
		if slices.Contains(excludedNames, other) {
			continue
		}
		group.Go(func() error {
			// An unreachable cell must not block this one; its own next call replaces its shares.
			if _, err := a.reconcileCells(ctx, []domain.CellName{other}); err != nil {
				slog.WarnContext(ctx, "cannot replace sequence shares", "cell", other, "error", err)
			}
			return nil
		})
	}
	_ = group.Wait() // Every function returns nil.
}

// reconcileCells gives each named cell valid shares; ordered sequences ascend in the order of names.
func (a allocator) reconcileCells(ctx context.Context, names []domain.CellName) (invalidatedIDRanges bool, err error) {
	surveys := make([]*survey, len(names))
	defer func() {
		for _, current := range surveys {
			if current != nil {
				pg.Close(current.conn)
			}
		}
	}()
	err = runPerCell(names, "read sequences", func(index int) (err error) {
		dsn, isRegistered := a.cells[names[index]]
		if !isRegistered {
			return errUnknownCell
		}
		surveys[index], err = openSurvey(ctx, names[index], dsn, a.schema)
		return err
	})
	if err != nil {
		return false, err
	}

	// The first allocation is only recorded if it changes no limits. Otherwise it shows which sequences must be locked.
	var allocations []allocation
	err = a.store.Update(ctx, func(stored []byte) ([]byte, error) {
		current, err := parseAllocations(stored)
		if err != nil {
			return nil, err
		}
		if a.needsDeclaredLimits && slices.ContainsFunc(surveys, current.lacksDeclaredLimits) {
			return nil, errNeedsOtherCells
		}
		allocations, invalidatedIDRanges = a.allocateIDRanges(current, surveys)
		if hasChanges(allocations, surveys) {
			return nil, errNeedsLocks
		}
		return encodeAllocations(current)
	})
	if errors.Is(err, errNeedsLocks) {
		if err := runPerCell(names, "wait for the users of sequences", func(index int) error {
			return surveys[index].excludeBlockedSequences(ctx, allocations[index])
		}); err != nil {
			return false, err
		}
		if err := updateAllocations(ctx, a.store, func(current *allocationTable) {
			allocations, invalidatedIDRanges = a.allocateIDRanges(current, surveys)
		}); err != nil {
			return false, err
		}
	} else if err != nil {
		return false, fmt.Errorf("update sequence ledger: %w", err)
	}
	return invalidatedIDRanges, runPerCell(names, "apply sequence shares", func(index int) error {
		return errors.Join(applyAllocation(ctx, surveys[index], allocations[index]), allocations[index].checkDeclarations(a.schema))
	})
}

func (a allocator) allocateIDRanges(current *allocationTable, surveys []*survey) (allocations []allocation, invalidatedIDRanges bool) {
	current.registeredCells = a.cells
	allocations, invalidatedIDRanges = current.allocateIDRanges(surveys)
	if surveys[0].cellName == a.source {
		// The target is the source of the reverse replication.
		for _, surveyed := range surveys {
			current.recordSource(surveyed)
		}
	}
	return allocations, invalidatedIDRanges
}

func hasChanges(allocations []allocation, surveys []*survey) bool {
	for index, decided := range allocations {
		if len(decided.listChanges(surveys[index])) > 0 {
			return true
		}
	}
	return false
}

// excludeBlockedSequences keeps the next allocation from granting ranges that the cell cannot apply.
func (s *survey) excludeBlockedSequences(ctx context.Context, proposed allocation) error {
	if err := s.findBlockedSequences(ctx, proposed.listChanges(s)); err != nil {
		return err
	}
	for _, state := range s.sequences {
		state.isBlocked = s.blockers[state.name] != ""
	}
	s.skipsOrder = len(s.blockers) > 0
	return nil
}

func runPerCell(names []domain.CellName, operation string, run func(index int) error) error {
	var group errgroup.Group
	for index, name := range names {
		group.Go(func() error {
			if err := run(index); err != nil {
				return fmt.Errorf("%s on cell %s: %w", operation, name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
