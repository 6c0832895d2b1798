package router

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// resultColumns are the types of a statement's result, as the cell of group numbers them.
type resultColumns struct {
	group *pool.Group
	oids  []uint32
}

func canEmbedUserOID(oid uint32) bool {
	return oid >= wire.FirstUserOID || oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID
}

// findEmbeddingColumns returns nil if no value of the described rows can need translateRow.
func findEmbeddingColumns(group *pool.Group, description wire.Message) *resultColumns {
	isNeeded := false
	for _, field := range description.IterateTypes() {
		isNeeded = isNeeded || canEmbedUserOID(binary.BigEndian.Uint32(field))
	}
	if !isNeeded {
		return nil
	}
	columns := &resultColumns{group: group}
	for _, field := range description.IterateTypes() {
		columns.oids = append(columns.oids, binary.BigEndian.Uint32(field))
	}
	return columns
}

// translateRow rewrites the member OIDs in binary arrays and records, by which some drivers
// select a decoder. Parameters need no such step: the server ignores their user-defined OIDs.
func (t *typeTranslator) translateRow(group *pool.Group, columns *resultColumns, row wire.Message) {
	if !t.hasOtherOrigin(group) {
		return
	}
	index := 0
	for value := range wire.IterateValues(row.GetBody()) {
		// A binary array or record starts with a small 32-bit count. Text never starts with NUL.
		if index < len(columns.oids) && len(value) > 0 && value[0] == 0 {
			oid := columns.oids[index]
			if oid >= wire.FirstUserOID {
				oid = t.convertOID(oid, columns.group, group)
			}
			t.translateValue(group, oid, value)
		}
		index++
	}
}

func (t *typeTranslator) translateValue(group *pool.Group, oid uint32, value []byte) {
	kind := pool.Type{IsArray: oid == pgtype.RecordArrayOID, IsComposite: oid == pgtype.RecordOID}
	if oid >= wire.FirstUserOID {
		kind = group.Types.FindType(oid)
	}
	const arrayHeaderSize, dimensionSize = 12, 8
	switch {
	case kind.BaseOID != 0:
		t.translateValue(group, kind.BaseOID, value)
	case kind.IsArray && len(value) >= arrayHeaderSize:
		elementOID := t.translateField(group, value[8:])
		elements := value[min(len(value), arrayHeaderSize+dimensionSize*int(binary.BigEndian.Uint32(value))):]
		for canEmbedUserOID(elementOID) && len(elements) > 0 {
			elements = t.translateMember(group, elementOID, elements)
		}
	case kind.IsComposite:
		for members := value[min(len(value), 4):]; len(members) >= 4; {
			members = t.translateMember(group, t.translateField(group, members), members[4:])
		}
	}
}

// translateField rewrites the OID at the start of data, and returns its original value.
func (t *typeTranslator) translateField(group *pool.Group, data []byte) uint32 {
	oid := binary.BigEndian.Uint32(data)
	if oid >= wire.FirstUserOID {
		binary.BigEndian.PutUint32(data, t.translateForClient(group, oid))
	}
	return oid
}

// translateMember translates the length-prefixed value at the start of data, and returns the rest.
func (t *typeTranslator) translateMember(group *pool.Group, oid uint32, data []byte) []byte {
	value, rest, _ := wire.CutValue(data)
	t.translateValue(group, oid, value)
	return rest
}
