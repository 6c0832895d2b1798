package pool

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// firstTypeNumber starts the range of type numbers, which ends at 2^31 because some drivers hold an OID in a signed integer.
	firstTypeNumber = 1 << 30
	// typeReloadTimeout bounds the wait for a reload, which can need the connection that its caller holds.
	typeReloadTimeout = time.Second

	// typesSQL returns the fields of typeDefinition, and the server's start time.
	typesSQL = `SET LOCAL search_path = pg_catalog; SELECT types.oid, ` + pg.TypeNameSQL + `, typtype,
			typsend = 'array_send'::regproc AND typtype = 'b', coalesce(nullif(typbasetype, 0), ranges.rngsubtype, multiranges.rngsubtype, typelem),
			extract(epoch FROM pg_postmaster_start_time())
		FROM ` + pg.UserTypesSQL + ` LEFT JOIN pg_range AS ranges ON ranges.rngtypid = types.oid LEFT JOIN pg_range AS multiranges ON multiranges.rngmultitypid = types.oid`
)

// TypeNumber is an OID as clients see it. That of a user-defined type derives from its name, so it is equal on all cells and routers.
type TypeNumber uint32

// IsDerived reports whether n is in the range of the numbers that derive from names.
func (n TypeNumber) IsDerived() bool { return n/firstTypeNumber == 1 }

// Type describes a user-defined type. Its Number is 0 if the type is unknown.
type Type struct {
	Number TypeNumber
	// BaseOID is not zero for a domain.
	BaseOID              uint32
	IsArray, IsComposite bool
}

// TypeSnapshot has the committed user-defined types of a cell, except temporary ones. It is immutable.
type TypeSnapshot struct {
	// ServerStart identifies the run of the server, during which an OID keeps its meaning.
	ServerStart string
	Types       map[uint32]Type
	OIDs        map[TypeNumber]uint32
	digest      string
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

// GetSnapshot returns nil if the types have never been read.
func (c *TypeCatalog) GetSnapshot() *TypeSnapshot { return c.snapshot.Load() }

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
	rows, err := c.group.QueryPrimary(typesSQL)
	if err != nil {
		return err
	}
	definitions, serverStart := make(map[uint32]typeDefinition, len(rows)), ""
	for _, row := range rows {
		definitions[parseOID(row[0])], serverStart = typeDefinition{name: row[1], kind: row[2], isArray: row[3] == "t", innerOID: parseOID(row[4])}, row[5]
	}
	snapshot := newTypeSnapshot(definitions)
	snapshot.ServerStart, snapshot.digest = serverStart, digest
	c.snapshot.Store(snapshot)
	return nil
}

type typeDefinition struct {
	// name is qualified, and kind is pg_type.typtype.
	name, kind string
	isArray    bool
	// innerOID is an array's element, a domain's base, a range's subtype, or 0.
	innerOID uint32
}

// newTypeSnapshot numbers the types. Clients cache the numbers across upgrades of the routers, so the derivation must not change.
func newTypeSnapshot(definitions map[uint32]typeDefinition) *TypeSnapshot {
	type candidate struct {
		oid uint32
		key string
	}
	candidates := make([]candidate, 0, len(definitions))
	for oid := range definitions {
		candidates = append(candidates, candidate{oid, formatTypeKey(definitions, oid)})
	}
	slices.SortFunc(candidates, func(first, second candidate) int { return cmp.Compare(first.key, second.key) })
	snapshot := &TypeSnapshot{Types: make(map[uint32]Type, len(definitions)), OIDs: make(map[TypeNumber]uint32, len(definitions))}
	for _, next := range candidates {
		definition := definitions[next.oid]
		numbered := Type{IsArray: definition.isArray, IsComposite: definition.kind == "c"}
		for digest := sha256.Sum256([]byte(next.key)); numbered.Number == 0 || snapshot.OIDs[numbered.Number] != 0; digest = sha256.Sum256(digest[:]) {
			numbered.Number = TypeNumber(firstTypeNumber + binary.BigEndian.Uint32(digest[:])%firstTypeNumber)
		}
		if definition.kind == "d" {
			numbered.BaseOID = definition.innerOID
		}
		snapshot.Types[next.oid], snapshot.OIDs[numbered.Number] = numbered, next.oid
	}
	return snapshot
}

// formatTypeKey identifies a type on every cell. It includes what decides the binary format, because drivers cache a codec by number.
// It omits the name of an array, which depends on the cell's history. The keys of composite types sort last, so that
// a new table whose hash collides does not take the number of an enum.
func formatTypeKey(definitions map[uint32]typeDefinition, oid uint32) string {
	switch definition, isUserDefined := definitions[oid]; {
	case !isUserDefined:
		return strconv.FormatUint(uint64(oid), 10)
	case definition.isArray:
		return formatTypeKey(definitions, definition.innerOID) + "[]"
	case definition.kind == "c":
		return "~" + definition.name
	default:
		return definition.kind + " " + definition.name + " " + formatTypeKey(definitions, definition.innerOID)
	}
}

func parseOID(text string) uint32 {
	oid, _ := strconv.ParseUint(text, 10, 32) // The server prints an oid in decimal.
	return uint32(oid)
}
