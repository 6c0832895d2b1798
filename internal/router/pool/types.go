package pool

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/typenumber"
)

// typeReloadTimeout bounds the wait for a reload, which can need the connection that its caller holds.
const typeReloadTimeout = time.Second

// TypeNumber is an OID as clients see it.
type TypeNumber = typenumber.Number

// Type describes a user-defined type. Its Number is 0 if the type is unknown.
type Type struct {
	Number TypeNumber
	// BaseOID is not zero for a domain.
	BaseOID              uint32
	IsArray, IsComposite bool
}

// TypeSnapshot has the committed user-defined types of a cell, except temporary ones. It is immutable.
type TypeSnapshot struct {
	typeSample
	Types map[uint32]Type
	OIDs  map[TypeNumber]uint32
	// overrides are the coordinator's, or nil before its first answer.
	overrides *typenumber.Overrides
}

// TypeCatalog keeps the TypeSnapshot of a cell. StateCatalog.Refresh updates it.
type TypeCatalog struct {
	group    *Group
	snapshot atomic.Pointer[TypeSnapshot]
	// updateMutex orders the snapshots, and reloadMutex the reloads.
	updateMutex, reloadMutex sync.Mutex
	// stamp is that of the snapshot. updateMutex guards it.
	stamp cellcode.Stamp
	// nextReload is nil unless a reload has been requested and has not begun.
	nextReload atomic.Pointer[typeReload]
}

type typeReload struct {
	done     chan struct{}
	deadline time.Time
}

// GetSnapshot returns nil if the types have never been read. It applies the coordinator's latest overrides.
func (c *TypeCatalog) GetSnapshot() *TypeSnapshot {
	snapshot := c.snapshot.Load()
	if snapshot == nil {
		return nil
	}
	if overrides := c.group.quotas.typeOverrides.Load(); overrides != snapshot.overrides {
		c.snapshot.CompareAndSwap(snapshot, newTypeSnapshot(snapshot.typeSample, overrides))
	}
	return c.snapshot.Load()
}

// findNumber returns oid itself unless the snapshot has it.
func (c *TypeCatalog) findNumber(oid uint32) uint32 {
	if snapshot := c.GetSnapshot(); snapshot != nil {
		return cmp.Or(uint32(snapshot.Types[oid].Number), oid)
	}
	return oid
}

// Preload reads the types if they have never been read.
func (c *TypeCatalog) Preload() {
	if c.snapshot.Load() == nil {
		c.ReloadSnapshot()
	}
}

// ReloadSnapshot waits, for at most typeReloadTimeout, for a read that begins after the call. Concurrent calls share it.
func (c *TypeCatalog) ReloadSnapshot() {
	reload := c.nextReload.Load()
	for reload == nil {
		reload = &typeReload{done: make(chan struct{}), deadline: time.Now().Add(typeReloadTimeout)}
		if c.nextReload.CompareAndSwap(nil, reload) {
			go c.runReload(reload)
		} else {
			reload = c.nextReload.Load()
		}
	}
	select {
	case <-reload.done:
	case <-time.After(time.Until(reload.deadline)):
	}
}

func (c *TypeCatalog) runReload(reload *typeReload) {
	defer close(reload.done)
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	c.nextReload.Store(nil)
	// After an error, the previous snapshot stays in use.
	state, err := c.group.Catalog.readState()
	if err != nil || c.isCurrent(state.Stamp) {
		return
	}
	if stored := state.Stored; stored != nil && stored.IsCurrent(state.Stamp) {
		c.updateSnapshot(stored.Stamp, state.Stamp, stored.Types)
	} else if stamp, types, err := cellcode.ReadTypes(c.group.QueryPrimary); err == nil {
		c.updateSnapshot(stamp, stamp, types)
	}
}

func (c *TypeCatalog) isCurrent(latest cellcode.Stamp) bool {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	return c.stamp.IsCurrent(latest)
}

// updateSnapshot adopts the types that were read with stamp, unless the snapshot is more recent.
func (c *TypeCatalog) updateSnapshot(stamp, latest cellcode.Stamp, types *cellcode.Types) {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if !stamp.Supersedes(c.stamp, latest) {
		return
	}
	c.stamp = stamp
	if previous := c.snapshot.Load(); previous != nil && previous.hash == types.Hash {
		return
	}
	sample := typeSample{Catalog: typenumber.ParseCatalog(types.Rows), hash: types.Hash}
	c.snapshot.Store(newTypeSnapshot(sample, c.group.quotas.typeOverrides.Load()))
}

// typeSample is one read of a cell's types.
type typeSample struct {
	typenumber.Catalog
	hash int64
}

func newTypeSnapshot(sample typeSample, overrides *typenumber.Overrides) *TypeSnapshot {
	snapshot := &TypeSnapshot{typeSample: sample, overrides: overrides, Types: map[uint32]Type{}, OIDs: map[TypeNumber]uint32{}}
	for oid, number := range sample.AssignNumbers(*cmp.Or(overrides, &typenumber.Overrides{})) {
		definition := sample.Definitions[oid]
		numbered := Type{Number: number, IsArray: definition.IsArray, IsComposite: definition.Kind == "c"}
		if definition.Kind == "d" {
			numbered.BaseOID = definition.InnerOID
		}
		snapshot.Types[oid], snapshot.OIDs[number] = numbered, oid
	}
	return snapshot
}

// NumberRows returns the types in a result of typenumber.CatalogSQL, with the numbers that a later snapshot would give them.
func (s *TypeSnapshot) NumberRows(rows [][]string) map[uint32]Type {
	return newTypeSnapshot(typeSample{Catalog: typenumber.ParseCatalog(rows)}, s.overrides).Types
}

// recordTypeOverrides applies an answer of the coordinator.
func (c *quotaClient) recordTypeOverrides(encoded map[uint64]uint32) {
	overrides := typenumber.DecodeOverrides(encoded)
	if previous := c.typeOverrides.Load(); previous == nil || !maps.Equal(*previous, overrides) {
		c.typeOverrides.Store(&overrides)
	}
}
