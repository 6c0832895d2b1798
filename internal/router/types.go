package router

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// maxKnownTypeCount bounds the OIDs that are remembered for one client.
const maxKnownTypeCount = 100000

// typeTranslator keeps the OIDs of user-defined types stable for one client, although they
// differ between cells. A type keeps the OID under which the client first saw it. A type that
// is new to the client has the current cell's OID, so that the client can look it up in pg_type.
type typeTranslator struct {
	// origins has, for each OID that the client knows, the cell whose catalog defines it.
	origins map[uint32]*pool.Group
	groups  []*pool.Group
}

func (t *typeTranslator) recordOID(group *pool.Group, oid uint32) {
	if t.origins[oid] != nil || len(t.origins) == maxKnownTypeCount {
		return
	}
	if t.origins == nil {
		t.origins = map[uint32]*pool.Group{}
	}
	t.origins[oid] = group
	if !slices.Contains(t.groups, group) {
		t.groups = append(t.groups, group)
		// The cell can be unreachable by the time that its names are needed.
		go group.Types.Preload()
	}
}

// hasOtherOrigin reports whether the client knows a type by the OID of another cell than that of group.
func (t *typeTranslator) hasOtherOrigin(group *pool.Group) bool {
	return len(t.groups) > 1 || len(t.groups) == 1 && t.groups[0] != group
}

// recordRow treats every value of a catalog query's row that can be an OID as known to the client.
func (t *typeTranslator) recordRow(group *pool.Group, row wire.Message) {
	for value := range wire.IterateValues(row.GetBody()) {
		oid, err := strconv.ParseUint(string(value[:min(len(value), 11)]), 10, 32)
		if err != nil && len(value) == 4 {
			oid, err = uint64(binary.BigEndian.Uint32(value)), nil
		}
		if err == nil && oid >= wire.FirstUserOID {
			t.recordOID(group, uint32(oid))
		}
	}
}

// translateDescription rewrites the OIDs of a RowDescription or ParameterDescription from group.
func (t *typeTranslator) translateDescription(group *pool.Group, description wire.Message) {
	for _, field := range description.IterateTypes() {
		t.translateField(group, field)
	}
}

func (t *typeTranslator) translateForClient(group *pool.Group, oid uint32) uint32 {
	for _, origin := range t.groups {
		if known := t.convertOID(oid, group, origin); t.origins[known] == origin {
			return known
		}
	}
	// The client knows this number as another type, so the new type gets its OID from that type's cell.
	if origin := t.origins[oid]; origin != nil {
		if unused := t.convertOID(oid, group, origin); unused != 0 && t.origins[unused] == nil {
			oid, group = unused, origin
		}
	}
	t.recordOID(group, oid)
	return oid
}

// translateParameters returns the OIDs that the client's parameter types have in group.
func (t *typeTranslator) translateParameters(group *pool.Group, parameterTypes []uint32) []uint32 {
	translated := slices.Clone(parameterTypes)
	for index, oid := range translated {
		if oid < wire.FirstUserOID {
			continue
		}
		t.recordOID(group, oid)
		if origin := t.origins[oid]; origin != nil {
			// The server infers the type for 0.
			translated[index] = t.convertOID(oid, origin, group)
		}
	}
	return translated
}

// convertOID returns the OID in target of the type with the same name, or 0.
func (t *typeTranslator) convertOID(oid uint32, source, target *pool.Group) uint32 {
	if source == target {
		return oid
	}
	name := source.Types.FindType(oid).Name
	if name == "" {
		return 0
	}
	return target.Types.FindOID(name)
}
