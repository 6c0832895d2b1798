package pool

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/typenumber"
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
	version := c.group.codeVersion.Load()
	overrides := c.group.shares.typeOverrides.Load()
	isSampled := len(snapshot.provisionalOverrides) > 0 && version != nil && version.sampleTime.After(snapshot.readTime)
	if !isSampled && overrides == snapshot.overrides {
		return snapshot
	}
	sample := snapshot.typeSample
	if isSampled {
		sample.provisionalOverrides = nil
	}
	c.snapshot.CompareAndSwap(snapshot, newTypeSnapshot(sample, overrides))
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
	if rows, err := c.group.QueryPrimary("SET LOCAL search_path = pg_catalog; " + pg.TypeDigestSQL); err == nil {
		_ = c.updateSnapshot(rows[0][0]) // The previous snapshot stays in use.
	}
}

// updateSnapshot reads the types unless the snapshot has digest, which is a result of pg.TypeDigestSQL.
func (c *TypeCatalog) updateSnapshot(digest string) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if previous := c.snapshot.Load(); previous != nil && previous.digest == digest {
		return nil
	}
	rows, err := c.group.QueryPrimary("SET LOCAL search_path = pg_catalog; " + typenumber.CatalogSQL + "; " + tableLayoutsSQL)
	if err != nil {
		return err
	}
	typeRows, tableLayouts := cutTableLayouts(rows)
	sample := typeSample{Catalog: typenumber.ParseCatalog(typeRows), digest: digest, readTime: time.Now(), tableLayouts: tableLayouts}
	if previous := c.GetSnapshot(); previous != nil {
		sample.provisionalOverrides = typenumber.Overrides{}
		maps.Copy(sample.provisionalOverrides, previous.provisionalOverrides)
		maps.Copy(sample.provisionalOverrides, sample.FindOverrides(previous.Catalog, nil, previous.mergeOverrides()))
	}
	c.snapshot.Store(newTypeSnapshot(sample, c.group.shares.typeOverrides.Load()))
	return nil
}

// typeSample is one read of a cell's types.
type typeSample struct {
	typenumber.Catalog
	digest       string
	readTime     time.Time
	tableLayouts map[uint32]TableLayout
	// provisionalOverrides are for the renames that this router has seen. They apply until the coordinator has sampled the cell after readTime.
	provisionalOverrides typenumber.Overrides
}

func newTypeSnapshot(sample typeSample, overrides *typenumber.Overrides) *TypeSnapshot {
	snapshot := &TypeSnapshot{typeSample: sample, overrides: overrides, Types: map[uint32]Type{}, OIDs: map[TypeNumber]uint32{}}
	for oid, number := range sample.AssignNumbers(snapshot.mergeOverrides()) {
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
	return newTypeSnapshot(typeSample{Catalog: typenumber.ParseCatalog(rows), provisionalOverrides: s.provisionalOverrides}, s.overrides).Types
}

func (s *TypeSnapshot) mergeOverrides() typenumber.Overrides {
	merged := typenumber.Overrides{}
	if s.overrides != nil {
		maps.Copy(merged, *s.overrides)
	}
	maps.Copy(merged, s.provisionalOverrides)
	return merged
}

// recordTypeOverrides applies an answer of the coordinator. It must precede recordCodeVersions, which ends provisional overrides.
func (c *shareClient) recordTypeOverrides(encoded map[uint64]uint32) {
	overrides := typenumber.DecodeOverrides(encoded)
	if previous := c.typeOverrides.Load(); previous == nil || !maps.Equal(*previous, overrides) {
		c.typeOverrides.Store(&overrides)
	}
}
