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

// TypeCatalog maps the OIDs of a cell's user-defined types to their names. It loads on first use.
type TypeCatalog struct {
	group    *Group
	mutex    sync.Mutex
	snapshot atomic.Pointer[typeSnapshot]
}

type typeSnapshot struct {
	loadedAt time.Time
	names    map[uint32]TypeName
	oids     map[TypeName]uint32
}

// FindName returns the name of a type, or "".
func (c *TypeCatalog) FindName(oid uint32) TypeName {
	if snapshot := c.snapshot.Load(); snapshot != nil && snapshot.names[oid] != "" {
		return snapshot.names[oid]
	}
	return c.reloadSnapshot().names[oid]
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
		if snapshot = *previous; time.Since(previous.loadedAt) < typeReloadInterval {
			return previous
		}
	}
	if rows, err := c.queryTypes(); err == nil {
		snapshot.names, snapshot.oids = map[uint32]TypeName{}, map[TypeName]uint32{}
		for _, row := range rows {
			oid, _ := strconv.ParseUint(row[0], 10, 32) // The column has type oid.
			snapshot.names[uint32(oid)], snapshot.oids[TypeName(row[1])] = TypeName(row[1]), uint32(oid)
		}
	}
	snapshot.loadedAt = time.Now()
	c.snapshot.Store(&snapshot)
	return &snapshot
}

func (c *TypeCatalog) queryTypes() ([][]string, error) {
	primary, err := c.group.GetPrimary()
	if err != nil {
		return nil, err
	}
	var connection probe
	defer connection.close()
	return connection.query(primary, fmt.Sprintf(`SELECT oid, pg_catalog.concat(typnamespace::pg_catalog.regnamespace, '.', typname)
		FROM pg_catalog.pg_type WHERE oid >= %d`, wire.FirstUserOID))
}
