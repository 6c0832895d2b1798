package router

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/typenumber"
)

// translateTables rewrites the table OIDs of a RowDescription that have another meaning on a cell that the session has used earlier.
// Drivers cache a column's name by that OID and the column's number, and JDBC builds an UPDATE from it.
func (t *typeTranslator) translateTables(description wire.Message) {
	group := t.attachment.group
	index := slices.IndexFunc(t.describedGroups, func(described *pool.Group) bool { return described.Address.Name == group.Address.Name })
	if index >= 0 {
		t.describedGroups[index] = group
	}
	if index == 0 || t.showsCellOIDs {
		return
	}
	for field := range description.IterateTables() {
		oid := binary.BigEndian.Uint32(field)
		if oid < wire.FirstUserOID {
			continue
		}
		if index < 0 {
			index, t.describedGroups = len(t.describedGroups), append(t.describedGroups, group)
		}
		layout := group.Types.FindTableLayout(oid)
		if slices.ContainsFunc(t.describedGroups[:index], func(earlier *pool.Group) bool { return layout.ConflictsWith(earlier.Types.FindTableLayout(oid)) }) {
			binary.BigEndian.PutUint32(field, uint32(t.assignTableNumber(oid)))
		}
	}
}

// assignTableNumber returns the number that stands for the attached cell's table oid, from now on also in the session's catalog queries.
func (t *typeTranslator) assignTableNumber(oid uint32) pool.TypeNumber {
	shown := t.getShownNumbers()
	if number := shown.numbers[oid]; number.IsDerived() && uint32(number) != oid {
		return number
	}
	hash := crc32.ChecksumIEEE(binary.BigEndian.AppendUint32([]byte(t.attachment.group.Address.Name), oid))
	number := typenumber.DeriveNumber(hash)
	for t.getSnapshot().OIDs[number] != 0 || shown.oids[number].oid != 0 {
		hash++
		number = typenumber.DeriveNumber(hash)
	}
	shown.numbers[oid], shown.oids[number] = number, shownOID{oid, t.transactionCount}
	return number
}
