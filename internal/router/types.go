package router

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// maxKnownTypeCount bounds the OIDs that are remembered for one client and cell.
const maxKnownTypeCount = 100000

var errTypesUnknown = errors.New("the router cannot read the user-defined types of the cell")

// typeTranslator converts between the OIDs of the attached cell and the numbers that clients see on every cell.
type typeTranslator struct {
	attachment *attachment
	shown      map[domain.CellName]*shownNumbers
	// tableCells has the cell of each table that the client has seen in a description, by the value that it has seen.
	tableCells map[uint32]domain.CellName
	// transactionCount counts the session's finished transactions.
	transactionCount uint32
	// showsCellOIDs disables the translation.
	showsCellOIDs bool
	// hasReloaded means that the types have been read during the current statement.
	hasReloaded bool
	// lacksTypes means that a translation since the last takeError was impossible.
	lacksTypes bool
	// storedQueries are the catalog queries among the session's cursors and statements of SQL's PREPARE.
	storedQueries map[sqlscan.StoredQueryName]*catalogQuery
}

// shownNumbers are those that a client has seen for the OIDs of one cell. A type keeps its number for that client when it is committed.
type shownNumbers struct {
	serverStart string
	numbers     map[uint32]pool.TypeNumber
	// oids omits the numbers that equal their OID.
	oids map[pool.TypeNumber]shownOID
	// uncommittedTypes are those that only the client's transaction had at its last readUncommittedTypes.
	uncommittedTypes map[uint32]pool.Type
}

type shownOID struct {
	oid uint32
	// transactionCount is that of the translator when the client last saw the number.
	transactionCount uint32
}

// takeError returns an error if a message since the last call has kept an OID that needed translation.
func (t *typeTranslator) takeError() error {
	if !t.lacksTypes {
		return nil
	}
	t.lacksTypes = false
	return &backendError{cause: errTypesUnknown}
}

func (t *typeTranslator) getSnapshot() *pool.TypeSnapshot {
	if snapshot := t.attachment.group.Types.GetSnapshot(); snapshot != nil {
		return snapshot
	}
	return t.reloadSnapshot()
}

// reloadSnapshot reads the types at most once for a statement.
func (t *typeTranslator) reloadSnapshot() *pool.TypeSnapshot {
	catalog := &t.attachment.group.Types
	if !t.hasReloaded {
		t.hasReloaded = true
		catalog.ReloadSnapshot()
	}
	if snapshot := catalog.GetSnapshot(); snapshot != nil {
		return snapshot
	}
	t.lacksTypes = true
	return &pool.TypeSnapshot{}
}

func (t *typeTranslator) getShownNumbers() *shownNumbers {
	cell, serverStart := t.attachment.group.Address.Name, t.getSnapshot().ServerStart
	shown := t.shown[cell]
	if shown == nil || shown.serverStart != serverStart {
		shown = &shownNumbers{serverStart: serverStart, numbers: map[uint32]pool.TypeNumber{}, oids: map[pool.TypeNumber]shownOID{}}
		if t.shown == nil {
			t.shown = map[domain.CellName]*shownNumbers{}
		}
		t.shown[cell] = shown
	}
	return shown
}

// findType returns the zero value for a temporary type, or an uncommitted one that readUncommittedTypes has not found.
func (t *typeTranslator) findType(oid uint32) pool.Type {
	found, isKnown := t.getSnapshot().Types[oid]
	if !isKnown {
		found, isKnown = t.getShownNumbers().uncommittedTypes[oid]
	}
	if isKnown || t.getShownNumbers().numbers[oid] != 0 {
		return found
	}
	return t.reloadSnapshot().Types[oid]
}

// translateForClient returns the number for oid, which need not be that of a type.
func (t *typeTranslator) translateForClient(oid uint32) uint32 {
	if oid < wire.FirstUserOID || t.showsCellOIDs {
		return oid
	}
	shown := t.getShownNumbers()
	number, isShown := shown.numbers[oid]
	if !isShown {
		number = t.selectNumber(oid)
		if len(shown.numbers) == maxKnownTypeCount {
			return uint32(number)
		}
		// The type can replace a dropped one of the same name.
		delete(shown.numbers, shown.oids[number].oid)
		shown.numbers[oid] = number
	}
	if uint32(number) != oid {
		shown.oids[number] = shownOID{oid, t.transactionCount}
	}
	return uint32(number)
}

func (t *typeTranslator) selectNumber(oid uint32) pool.TypeNumber {
	if number := t.findType(oid).Number; number != 0 {
		return number
	}
	if t.isTableOfOtherCell(oid) {
		return t.assignTableNumber(oid)
	}
	// The OID of another object can equal the number of a type.
	number := pool.TypeNumber(oid)
	for mask := uint32(1); t.getSnapshot().OIDs[number] != 0; mask++ {
		number = pool.TypeNumber(oid ^ mask<<20)
	}
	return number
}

// translateCatalogValue is translateForClient for a value that a driver can cache, which must therefore reflect the latest migration.
func (t *typeTranslator) translateCatalogValue(oid uint32) uint32 {
	if oid >= wire.FirstUserOID && t.getShownNumbers().numbers[oid] == 0 {
		t.reloadSnapshot()
	}
	return t.translateForClient(oid)
}

// translateForCell is the inverse of translateForClient. It returns any other value unchanged.
func (t *typeTranslator) translateForCell(value uint32) uint32 {
	number := pool.TypeNumber(value)
	if !number.IsDerived() {
		return value
	}
	shown, isShown := t.getShownNumbers().oids[number]
	oid := t.getSnapshot().OIDs[number]
	// A transaction's snapshot can precede the replacement of a type by one of the same name.
	if isShown && (oid == 0 || shown.transactionCount == t.transactionCount) {
		return shown.oid
	}
	if oid == 0 {
		oid = t.reloadSnapshot().OIDs[number]
	}
	if oid == 0 {
		return value
	}
	return oid
}

// translateDescription rewrites the OIDs of a RowDescription or ParameterDescription.
func (t *typeTranslator) translateDescription(description wire.Message) {
	for _, field := range description.IterateTypes() {
		t.translateField(field)
	}
	t.translateTables(description)
}

// translateField rewrites the OID at the start of data, and returns its original value.
func (t *typeTranslator) translateField(data []byte) uint32 {
	oid := binary.BigEndian.Uint32(data)
	binary.BigEndian.PutUint32(data, t.translateForClient(oid))
	return oid
}

// translateParameters returns the OIDs that the client's parameter types have on the cell.
func (t *typeTranslator) translateParameters(parameterTypes []uint32) []uint32 {
	translated := slices.Clone(parameterTypes)
	for index, number := range parameterTypes {
		translated[index] = t.translateForCell(number)
		if translated[index] == number && pool.TypeNumber(number).IsDerived() && t.getShownNumbers().numbers[number] == 0 {
			// The cell has no type of that name. The server infers the type for 0.
			translated[index] = 0
		}
	}
	return translated
}
