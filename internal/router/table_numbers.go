package router

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
	"github.com/cellshift/cellshift/internal/schema/typenumber"
)

// translateTables records the table OIDs of a RowDescription, and replaces those that the session knows from another cell.
// Drivers cache a column's name by that OID and the column's number, and JDBC builds an UPDATE from it.
func (t *typeTranslator) translateTables(description wire.Message) {
	if t.showsCellOIDs {
		return
	}
	var previousOID, shownOID uint32
	for field := range description.IterateTables() {
		oid := binary.BigEndian.Uint32(field)
		if oid < wire.FirstUserOID {
			continue
		}
		if oid != previousOID {
			previousOID, shownOID = oid, t.describeTable(oid)
		}
		binary.BigEndian.PutUint32(field, shownOID)
	}
}

// describeTable returns the value that stands for the attached cell's table oid, and for no table of another cell.
func (t *typeTranslator) describeTable(oid uint32) uint32 {
	attached := t.attachment.group.Address.Name
	cell, isKnown := t.tableCells[oid]
	switch {
	case cell == attached:
		return oid
	case isKnown:
		oid = uint32(t.assignTableNumber(oid))
	case t.tableCells == nil:
		t.tableCells = map[uint32]domain.CellName{}
	}
	// Only temporary tables can exceed the limit.
	if len(t.tableCells) < maxKnownTypeCount {
		t.tableCells[oid] = attached
	}
	return oid
}

// isTableOfOtherCell reports whether a description has shown value for a table of another cell than the attached one.
func (t *typeTranslator) isTableOfOtherCell(value uint32) bool {
	cell, isKnown := t.tableCells[value]
	return isKnown && cell != t.attachment.group.Address.Name
}

// checkTableLookup ends a session that asks one cell's catalog about a table that another cell has described, as JDBC does for a statement
// that it has prepared before a move. The answer would have the names of other columns. sql is masked, and arguments are those of Bind, or nil.
func (tr *translator) checkTableLookup(info *sqlscan.Statement, sql string, arguments []byte) error {
	hasBackslashEscapes := tr.settings.parameters.HasBackslashEscapes
	if !info.Flags.Has(sqlscan.FlagReadsTypes) || len(tr.types.tableCells) == 0 || !sqlscan.ReadsCatalog(sql, hasBackslashEscapes) {
		return nil
	}
	var namesOtherCell bool
	checkValue := func(value uint32) uint32 {
		namesOtherCell = namesOtherCell || tr.types.isTableOfOtherCell(value)
		return value
	}
	for start, end := range sqlscan.IterateConstants(sql, hasBackslashEscapes) {
		replaceTextOIDs([]byte(sql[start:end]), checkValue)
	}
	replaceArgumentOIDs(arguments, checkValue)
	if !namesOtherCell {
		return nil
	}
	return addHint(newFatalError(pgerrcode.SerializationFailure, "the catalog query names a table by the OID that it has on another cell than %s", tr.group.Address.Name), "Reconnect and retry.")
}

// assignTableNumber returns the number that stands for the attached cell's table oid, from now on also in the session's catalog queries.
func (t *typeTranslator) assignTableNumber(oid uint32) pool.TypeNumber {
	shown := t.getShownNumbers()
	if number := shown.numbers[oid]; number.IsDerived() && uint32(number) != oid {
		return number
	}
	hash := crc32.ChecksumIEEE(binary.BigEndian.AppendUint32([]byte(t.attachment.group.Address.Name), oid))
	number := typenumber.DeriveNumber(hash)
	for t.getSnapshot().OIDs[number] != 0 || shown.oids[number].oid != 0 || t.isTableOfOtherCell(uint32(number)) {
		hash++
		number = typenumber.DeriveNumber(hash)
	}
	shown.numbers[oid], shown.oids[number] = number, shownOID{oid, t.transactionCount}
	return number
}
