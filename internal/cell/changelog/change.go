// Package changelog reads the keys that the fence logs on a source cell, through one
// replication slot per cell, and hands them to moves in snapshot-aligned batches.
//
// A change leaves the log only when it is durably applied or durably spooled on the
// source, so the slot keeps advancing while a move is paused or its target is down.
package changelog

import (
	"fmt"
	"strconv"
	"strings"
)

const separator = "\x00"

// Kind tells what a Change asks the mover to synchronize.
type Kind byte

const (
	// KindRow names one row by its key.
	KindRow Kind = 'r'
	// KindEndedEdge names a parent key whose row has got another parent or tenant, or has given the key up. Its key, and
	// those of the next two kinds, are the parent's column name and value.
	KindEndedEdge Kind = 't'
	// KindNewKey names the children of an inserted parent that no foreign key ties to it.
	KindNewKey Kind = 'c'
	// KindDescendants names all descendants of a parent.
	KindDescendants Kind = 'd'

	kindMarker Kind = 'm'
)

// kinds has the meaning of each letter. Format version 3 of the fence had three letters for an ended edge.
var kinds = map[string]Kind{"r": KindRow, "t": KindEndedEdge, "o": KindEndedEdge, "p": KindEndedEdge, "c": KindNewKey, "d": KindDescendants, "m": kindMarker}

// Key is a comparable tuple of column values in text form.
type Key string

// NewKey returns the tuple of values.
func NewKey(values ...string) Key {
	var key strings.Builder
	for _, value := range values {
		key.WriteString(separator)
		key.WriteString(value)
	}
	return Key(key.String())
}

// AppendKeyValue adds a value to the text of a Key.
func AppendKeyValue(key, value []byte) []byte { return append(append(key, separator...), value...) }

// GetValues returns the column values of the tuple.
func (key Key) GetValues() []string {
	return strings.Split(string(key), separator)[1:]
}

// GetLength returns the number of values.
func (key Key) GetLength() int { return strings.Count(string(key), separator) }

// String formats the tuple for messages.
func (key Key) String() string {
	return "(" + strings.Join(key.GetValues(), ", ") + ")"
}

// Change names source rows that may differ from their copy. It carries no row data.
type Change struct {
	Kind     Kind
	TableOID uint32
	// TransactionID distinguishes the ends of one key's edges. Otherwise it is zero.
	TransactionID uint32
	Key           Key
}

// Set is a set of changes. Adding a change twice coalesces it.
type Set map[Change]struct{}

// Add inserts change and reports whether it was absent.
func (set Set) Add(change Change) bool {
	size := len(set)
	set[change] = struct{}{}
	return len(set) > size
}

// Contains reports whether the set has change.
func (set Set) Contains(change Change) bool {
	_, isPresent := set[change]
	return isPresent
}

// changeOverheadBytes is the memory of one buffered change without its key.
const changeOverheadBytes = 64

// getSize counts a long key several times, since a round repeats it in each of its statements.
func (change Change) getSize() int { return changeOverheadBytes*change.getWeight() + len(change.Key) }

// encode returns the form of a change in the spool.
func (change Change) encode() []byte {
	return fmt.Appendf(nil, "%c%s%d%s%d%s", change.Kind, separator, change.TransactionID, separator, change.TableOID, string(change.Key))
}

// parseChange splits "kind, qualifier, table OID, values". The qualifier is the tenant
// in a logged message and the transaction ID in the spool.
func parseChange(encoded string) (change Change, qualifier string, ok bool) {
	fields := strings.SplitN(encoded, separator, 3)
	if len(fields) < 3 || kinds[fields[0]] == 0 {
		return Change{}, "", false
	}
	oidText, _, _ := strings.Cut(fields[2], separator)
	tableOID, err := strconv.ParseUint(oidText, 10, 32)
	if err != nil {
		return Change{}, "", false
	}
	return Change{Kind: kinds[fields[0]], TableOID: uint32(tableOID), Key: Key(fields[2][len(oidText):])}, fields[1], true
}
