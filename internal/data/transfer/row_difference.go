package transfer

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// maxUpdatedRowCount bounds the rows of one UPDATE, and maxParameterCount is the protocol's limit.
	maxUpdatedRowCount = 500
	maxParameterCount  = 65535
)

// storedRow is a row version of the target.
type storedRow struct {
	// location and xmin are the binary forms of ctid and xmin. Together they name no later row, also after a vacuum.
	location, xmin []byte
	relation       relation
	fieldHashes    []uint64
}

// relation is a table without partitions, or a leaf partition.
type relation struct {
	oid        uint32
	quotedName string
}

// updateGroup identifies the rows that one statement can update.
type updateGroup struct {
	relation relation
	// isChanged has a byte for each of the format's columns, which is 1 if the statement assigns it.
	isChanged string
}

// tableDifference finds the columns in which a table's rows differ between the cells, and checks the result of their update.
// It receives the rows of the target, then those of the source, and then the updated ones.
type tableDifference struct {
	format *rowFormat
	keys   []changelog.Key
	stored map[changelog.Key]storedRow
	// groups has the parameters of each row: its location, its xmin and its changed values.
	groups map[updateGroup][][][]byte
	// sourceDigests has a digest of each source row that is in groups.
	sourceDigests map[changelog.Key]uint64
	verifiedCount int
	// largeValueKeys name the rows that need getLargeValuesSQL, and largeColumns has the indexes of their changed large values in the format.
	largeValueKeys []changelog.Key
	largeColumns   []int
}

func newTableDifference(format *rowFormat, keys []changelog.Key) *tableDifference {
	return &tableDifference{
		format: format, keys: keys,
		stored: map[changelog.Key]storedRow{}, groups: map[updateGroup][][][]byte{}, sourceDigests: map[changelog.Key]uint64{},
	}
}

// splitRow divides a result row of rowFormat.getSelectSQL.
func (difference *tableDifference) splitRow(row [][]byte) (key changelog.Key, fields, extraFields [][]byte) {
	keyLength, columnCount := len(difference.format.table.Source.Key), len(difference.format.columns)
	key = changelog.NewKey(sliceutil.Map(row[:keyLength], func(value []byte) string { return string(value) })...)
	return key, row[keyLength : keyLength+columnCount], row[keyLength+columnCount:]
}

func hashField(field []byte) uint64 {
	if field == nil {
		return 0
	}
	return maphash.Bytes(digestSeed, field)
}

func hashFields(fields [][]byte) (rowHash uint64) {
	for _, field := range fields {
		rowHash = maphash.Comparable(digestSeed, [2]uint64{rowHash, hashField(field)})
	}
	return rowHash
}

func (difference *tableDifference) getTargetSQL() string {
	side := difference.format.table.Target
	extraSQL := []string{Alias + ".ctid", Alias + ".xmin"}
	if side.Partitioned {
		extraSQL = append(extraSQL, Alias+".tableoid::text", Alias+".tableoid::regclass::text")
	}
	return difference.format.getSelectSQL(side, side.getImportedKeysSQL(difference.keys), extraSQL...)
}

// addTargetRow receives a row of getTargetSQL.
func (difference *tableDifference) addTargetRow(row [][]byte) error {
	key, fields, extraFields := difference.splitRow(row)
	side := difference.format.table.Target
	stored := storedRow{
		location: bytes.Clone(extraFields[0]), xmin: bytes.Clone(extraFields[1]),
		relation: relation{oid: side.OID, quotedName: side.Name.Quote()}, fieldHashes: sliceutil.Map(fields, hashField),
	}
	if side.Partitioned {
		oid, err := strconv.ParseUint(string(extraFields[2]), 10, 32)
		if err != nil {
			return err
		}
		stored.relation = relation{oid: uint32(oid), quotedName: string(extraFields[3])}
	}
	if _, isDuplicate := difference.stored[key]; isDuplicate {
		return fmt.Errorf("the target has two rows with the key %s", key)
	}
	difference.stored[key] = stored
	return nil
}

// getSourceSQL returns a query for the source's rows that the target has, or "" if it has none.
func (difference *tableDifference) getSourceSQL() string {
	// A key that has another text than its row, such as 1.0 for 1.00, is left to the replacement.
	keys := slices.DeleteFunc(slices.Clone(difference.keys), func(key changelog.Key) bool { return difference.stored[key].location == nil })
	if len(keys) == 0 {
		return ""
	}
	side := difference.format.table.Source
	return difference.format.getSelectSQL(side, side.getOwnedKeysSQL(keys))
}

// getLargeValuesSQL is getSourceSQL for largeValueKeys, with an extra field for the value of each of largeColumns.
func (difference *tableDifference) getLargeValuesSQL() string {
	if len(difference.largeValueKeys) == 0 {
		return ""
	}
	format, side := difference.format, difference.format.table.Source
	return format.getSelectSQL(side, side.getOwnedKeysSQL(difference.largeValueKeys), sliceutil.Map(difference.largeColumns, func(index int) string {
		return format.getLargeValueSQL(side, format.columns[index].Column)
	})...)
}

// listChangedColumns returns the indexes of the fields that an update must assign. isUpdatable is false if a fixed column differs.
func (difference *tableDifference) listChangedColumns(stored storedRow, fields [][]byte) (changed []int, isUpdatable bool) {
	for index, column := range difference.format.columns {
		switch {
		case hashField(fields[index]) == stored.fieldHashes[index]:
		case column.isFixed:
			return nil, false
		case !column.Generated && !failpoint.IsEnabled("sabotage/omit-changed-column"):
			changed = append(changed, index)
		}
	}
	return changed, true
}

// addSourceRow receives a row of getSourceSQL or getLargeValuesSQL. It adds an update unless the row must be replaced,
// or its changed values exceed remainingBytes. It returns their size.
func (difference *tableDifference) addSourceRow(row [][]byte, remainingBytes int) (byteCount int) {
	key, fields, largeValues := difference.splitRow(row)
	stored, isStored := difference.stored[key]
	if !isStored {
		return 0
	}
	changed, isUpdatable := difference.listChangedColumns(stored, fields)
	if !isUpdatable {
		return 0
	}
	isChanged, parameters := make([]byte, len(fields)), [][]byte{stored.location, stored.xmin}
	for _, index := range changed {
		value, isSent := difference.format.columns[index].getValue(fields[index])
		if !isSent && len(largeValues) == 0 {
			difference.requestLargeValues(key, fields, changed)
			return 0
		}
		if !isSent {
			value = largeValues[slices.Index(difference.largeColumns, index)]
		}
		if byteCount += len(value); !isSent && value == nil || byteCount > remainingBytes {
			return 0
		}
		isChanged[index], parameters = 1, append(parameters, bytes.Clone(value))
	}
	group := updateGroup{relation: stored.relation, isChanged: string(isChanged)}
	difference.groups[group], difference.sourceDigests[key] = append(difference.groups[group], parameters), hashFields(fields)
	return byteCount
}

// requestLargeValues adds a row with a changed large value to largeValueKeys, if an update saves another large value or an expensive
// index entry. Otherwise the changed values are most of a replacement's cost, and COPY streams them.
func (difference *tableDifference) requestLargeValues(key changelog.Key, fields [][]byte, changed []int) {
	var changedLarge []int
	savesWork := difference.format.table.cost.hasExpensiveIndex()
	for index, column := range difference.format.columns {
		switch _, isSent := column.getValue(fields[index]); {
		case isSent:
		case slices.Contains(changed, index):
			changedLarge = append(changedLarge, index)
		default:
			savesWork = true
		}
	}
	if savesWork {
		difference.largeValueKeys, difference.largeColumns = append(difference.largeValueKeys, key), sliceutil.AppendDistinct(difference.largeColumns, changedLarge...)
	}
}

// queueUpdates adds statements that name only the changed columns. The server therefore keeps the other
// columns' TOAST values, computes no other generated column, and adds no index entry if the page has room.
func (difference *tableDifference) queueUpdates(batch *statementBatch) {
	format := difference.format
	for group, rows := range difference.groups {
		var assignments []string
		names, typeOIDs := []string{"location", "row_xmin"}, []uint32{pgtype.TIDOID, pgtype.XIDOID}
		formats := []int16{pgtype.BinaryFormatCode, pgtype.BinaryFormatCode}
		for index, column := range format.columns {
			if group.isChanged[index] == 1 {
				name := fmt.Sprintf("f%d", index)
				assignments, names = append(assignments, column.Quote()+" = s."+name), append(names, name)
				typeOIDs, formats = append(typeOIDs, column.targetTypeOID), append(formats, format.parameterFormat)
			}
		}
		if len(assignments) == 0 {
			// An equal row gets a new version too, since the xmin of an old copy's row shows that its key has been written since the flip.
			column := format.table.listUpdatedColumns()[0]
			assignments = append(assignments, column.Quote()+" = "+qualifyColumn(column))
		}
		for page := range slices.Chunk(rows, min(maxUpdatedRowCount, maxParameterCount/len(names))) {
			// The statement runs under the search_path of the table's owner.
			batch.queueParameterized(format.table, pg.FormatSQL(`UPDATE ONLY @relation@ @alias@ SET @assignments@ FROM (VALUES @rows@) s(@names@)
				WHERE @alias@.ctid OPERATOR(pg_catalog.=) s.location AND @alias@.xmin OPERATOR(pg_catalog.=) s.row_xmin`, pg.Operands{
				"relation": group.relation.quotedName, "alias": Alias, "assignments": strings.Join(assignments, ", "),
				"rows": formatPlaceholders(len(page), len(names)), "names": strings.Join(names, ", "),
			}), slices.Concat(page...), slices.Repeat(typeOIDs, len(page)), slices.Repeat(formats, len(page)))
		}
	}
}

// formatPlaceholders returns the rows of a VALUES list of parameters.
func formatPlaceholders(rowCount, columnCount int) string {
	var text []byte
	for index := range rowCount * columnCount {
		switch {
		case index == 0:
			text = append(text, "($"...)
		case index%columnCount == 0:
			text = append(text, "),($"...)
		default:
			text = append(text, ",$"...)
		}
		text = strconv.AppendInt(text, int64(index+1), 10)
	}
	return string(text) + ")"
}

// listWrittenOIDs returns the table, and the partitions that queueUpdates names.
func (difference *tableDifference) listWrittenOIDs() []uint32 {
	oids := []uint32{difference.format.table.Target.OID}
	for group := range difference.groups {
		oids = sliceutil.AppendDistinct(oids, group.relation.oid)
	}
	return oids
}

// getReadBackSQL returns a query for the whole rows that the transaction has updated.
func (difference *tableDifference) getReadBackSQL() string {
	updated := item{table: difference.format.table, keys: slices.Sorted(maps.Keys(difference.sourceDigests))}
	side := updated.table.Target
	return difference.format.getSelectSQL(side, side.getFromSQL(updated.getInsertedPredicate()))
}

// addUpdatedRow receives a row of getReadBackSQL.
func (difference *tableDifference) addUpdatedRow(row [][]byte) error {
	key, fields, _ := difference.splitRow(row)
	if expected, isUpdated := difference.sourceDigests[key]; (!isUpdated || hashFields(fields) != expected) && !failpoint.IsEnabled("sabotage/skip-update-read-back") {
		return fmt.Errorf("%w: the updated row differs from the source's", errStoredRowsDiffer)
	}
	difference.verifiedCount++
	return nil
}

// checkVerifiedCount follows the last call of addUpdatedRow.
func (difference *tableDifference) checkVerifiedCount() error {
	if difference.verifiedCount != len(difference.sourceDigests) {
		return fmt.Errorf("%w: %d of %d rows were updated", errStoredRowsDiffer, difference.verifiedCount, len(difference.sourceDigests))
	}
	return nil
}

// getRemainingItem returns what is left to a transfer after the commit of the updates.
func (difference *tableDifference) getRemainingItem() item {
	remaining := item{table: difference.format.table, keys: []changelog.Key{}}
	for _, key := range difference.keys {
		if _, isUpdated := difference.sourceDigests[key]; isUpdated {
			remaining.updatedKeys = append(remaining.updatedKeys, key)
		} else {
			remaining.keys = append(remaining.keys, key)
		}
	}
	return remaining
}
