package pool

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// typeReloadInterval limits how often a lookup that finds nothing reloads the catalog.
const typeReloadInterval = time.Second

// TypeName is a type's qualified name, which is the same on every cell.
type TypeName string

// Type describes a user-defined type. Its Name is empty if the type is unknown.
type Type struct {
	Name TypeName
	// BaseOID is not zero for a domain.
	BaseOID              uint32
	IsArray, IsComposite bool
}

// TypeCatalog describes a cell's user-defined types. It loads on first use.
type TypeCatalog struct {
	group    *Group
	mutex    sync.Mutex
	snapshot atomic.Pointer[typeSnapshot]
}

type typeSnapshot struct {
	loadedAt time.Time
	types    map[uint32]Type
	oids     map[TypeName]uint32
}

// FindType returns the type with an OID.
func (c *TypeCatalog) FindType(oid uint32) Type {
	if snapshot := c.snapshot.Load(); snapshot != nil && snapshot.types[oid].Name != "" {
		return snapshot.types[oid]
	}
	return c.reloadSnapshot().types[oid]
}

// FindOID returns the OID of a type, or 0.
func (c *TypeCatalog) FindOID(name TypeName) uint32 {
	if snapshot := c.snapshot.Load(); snapshot != nil && snapshot.oids[name] != 0 {
		return snapshot.oids[name]
	}
	return c.reloadSnapshot().oids[name]
}

// Preload reads the catalog if it has never been read.
func (c *TypeCatalog) Preload() {
	if c.snapshot.Load() == nil {
		c.reloadSnapshot()
	}
}

// reloadSnapshot keeps the previous content if the cell is unreachable.
func (c *TypeCatalog) reloadSnapshot() *typeSnapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var snapshot typeSnapshot
	if previous := c.snapshot.Load(); previous != nil {
		snapshot = *previous
		if time.Since(previous.loadedAt) < typeReloadInterval {
			return previous
		}
	}
	if rows, err := c.queryTypes(); err == nil {
		snapshot.types, snapshot.oids = map[uint32]Type{}, map[TypeName]uint32{}
		for _, row := range rows {
			oid, name := parseOID(row[0]), TypeName(row[1])
			snapshot.types[oid] = Type{Name: name, BaseOID: parseOID(row[2]), IsArray: row[3] == "t", IsComposite: row[4] == "t"}
			snapshot.oids[name] = oid
		}
	}
	snapshot.loadedAt = time.Now()
	c.snapshot.Store(&snapshot)
	return &snapshot
}

func parseOID(text string) uint32 {
	oid, _ := strconv.ParseUint(text, 10, 32) // The server prints an oid in decimal.
	return uint32(oid)
}

func (c *TypeCatalog) queryTypes() ([][]string, error) {
	return c.group.QueryPrimary(fmt.Sprintf(`SELECT oid, pg_catalog.concat(typnamespace::pg_catalog.regnamespace, '.', typname),
			typbasetype, typsend OPERATOR(pg_catalog.=) 'pg_catalog.array_send'::pg_catalog.regproc, typtype OPERATOR(pg_catalog.=) 'c'
		FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.>=) %d`, wire.FirstUserOID))
}
