// Package changelog reads the keys that the fence logs on a source cell, through one
// replication slot per cell, and hands them to moves in snapshot-aligned batches.
//
// A change leaves the log only when it is durably applied or durably spooled on the
// source, so the slot keeps advancing while a move is paused or its target is down.
package changelog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const separator = "\x00"

// Kind tells what a Change asks the mover to synchronize.
type Kind byte

const (
	// KindRow names one row by its key.
	KindRow Kind = 'r'
	// KindLooseChildren names the children that no foreign key ties to a parent.
	// Its key is the parent's column name and value.
	KindLooseChildren Kind = 'c'
	// KindArrival names all descendants of a parent that the tenant got from another. Format version 2 also logs departures so.
	KindArrival Kind = 't'
	// KindDeparture names all descendants of a parent that changed tenant otherwise.
	KindDeparture Kind = 'o'
	// KindReparenting names all descendants of a parent that got another parent, both of which its writer saw as the tenant's.
	KindReparenting Kind = 'p'
	// KindDescendants names all descendants of a parent.
	KindDescendants Kind = 'd'

	kindMarker Kind = 'm'
)

func (kind Kind) isKnown() bool {
	return slices.Contains([]Kind{KindRow, KindLooseChildren, KindArrival, KindDeparture, KindReparenting, KindDescendants, kindMarker}, kind)
}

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
	// TransactionID distinguishes repeated logged changes of one subtree. Otherwise it is zero.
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

// changeOverheadBytes is the memory of one buffered change without its key.
const changeOverheadBytes = 64

func (change Change) getSize() int { return changeOverheadBytes + len(change.Key) }

// encode returns the form of a change in the spool.
func (change Change) encode() []byte {
	return fmt.Appendf(nil, "%c%s%d%s%d%s", change.Kind, separator, change.TransactionID, separator, change.TableOID, string(change.Key))
}

// parseChange splits "kind, qualifier, table OID, values". The qualifier is the tenant
// in a logged message and the transaction ID in the spool.
func parseChange(encoded string) (change Change, qualifier string, ok bool) {
	fields := strings.SplitN(encoded, separator, 3)
	if len(fields) < 3 || len(fields[0]) != 1 || !Kind(fields[0][0]).isKnown() {
		return Change{}, "", false
	}
	oidText, _, _ := strings.Cut(fields[2], separator)
	tableOID, err := strconv.ParseUint(oidText, 10, 32)
	if err != nil {
		return Change{}, "", false
	}
	return Change{Kind: Kind(fields[0][0]), TableOID: uint32(tableOID), Key: Key(fields[2][len(oidText):])}, fields[1], true
}
