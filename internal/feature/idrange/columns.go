package idrange

import (
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
)

// columnKey identifies a column across cells, whose sequences can have different names, as after ALTER TABLE RENAME.
// It includes the type, so that the shares of a new bigint table do not exhaust the integer table whose name it has taken.
type columnKey string

// columnKeySQL is the columnKey of the sequence_use u with the pg_sequence s. It is NULL for a partition, whose own sequence is independent of its siblings'.
const columnKeySQL = `(
    SELECT format('%s.%I.%I %s%s', relnamespace::regnamespace, relname, attname, typname, CASE WHEN s.seqincrement < 0 THEN ' (descending)' END)
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid JOIN pg_type ON pg_type.oid = atttypid
    WHERE pg_class.oid = u.table_oid AND attnum = u.column_number AND NOT relispartition)`

// recordColumns links the entries of sequences that supply the same column. It returns true if it
// has invalidated the shares of entries that have granted ranges independently, and so possibly twice.
func (l *allocationTable) recordColumns(current *survey) (invalidatedIDRanges bool) {
	hasNewColumn := map[*sequence]bool{}
	for _, state := range current.sequences {
		entry := l.getEntry(state)
		maps.DeleteFunc(entry.Columns, func(column columnKey, cellName domain.CellName) bool {
			_, isKnownCell := l.CellIndexes[cellName]
			return (cellName == current.cellName || !isKnownCell) && !slices.Contains(state.columns, column)
		})
		for _, column := range state.columns {
			if entry.Columns == nil {
				entry.Columns = map[columnKey]domain.CellName{}
			}
			if entry.Columns[column] == "" {
				entry.Columns[column], hasNewColumn[state] = current.cellName, true
			}
		}
	}
	l.entriesByColumn = map[columnKey][]*allocationEntry{}
	for _, entry := range l.Sequences {
		for column := range entry.Columns {
			l.entriesByColumn[column] = append(l.entriesByColumn[column], entry)
		}
	}
	for _, state := range current.sequences {
		entry, linked := l.getEntry(state), l.listLinkedEntries(state)
		if hasNewColumn[state] && entry.hasGrants() && slices.ContainsFunc(linked, (*allocationEntry).hasGrants) {
			for _, overlapping := range append(linked, entry) {
				overlapping.raiseBase(overlapping.High, overlapping.High)
			}
			invalidatedIDRanges = true
		}
		l.synchronizeEntries(state)
	}
	return invalidatedIDRanges
}

// listLinkedEntries returns the entries of the other sequences that supply a column of state.
func (l *allocationTable) listLinkedEntries(state *sequence) (linked []*allocationEntry) {
	for _, column := range state.columns {
		linked = append(linked, l.entriesByColumn[column]...)
	}
	return slices.DeleteFunc(linked, func(entry *allocationEntry) bool { return entry == l.getEntry(state) })
}

// synchronizeEntries raises the entry of state and its linked entries to their highest Base and High. It must follow each change of an entry.
func (l *allocationTable) synchronizeEntries(state *sequence) {
	entries := append(l.listLinkedEntries(state), l.getEntry(state))
	if former := l.findFormerEntry(state); former != nil {
		entries = append(entries, former)
	}
	var base, remapBase, high ordinal
	for _, entry := range entries {
		base, remapBase, high = max(base, entry.Base), max(remapBase, entry.getRemapBase()), max(high, entry.High)
	}
	for _, entry := range entries {
		entry.raiseBase(base, remapBase)
		entry.raiseHigh(high)
	}
}
