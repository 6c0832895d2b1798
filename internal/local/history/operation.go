// Package history records what database clients sent and received, and checks that
// record and the final rows against the guarantees of a move. It imports no other
// package of this module, so a bug in the product cannot hide in the checker.
//
// Every row has a version and a checksum, both 0 initially. A write increments the
// version and adds its own random token to the checksum. The states that clients saw
// therefore order the writes of a row and identify each one.
package history

import (
	"cmp"
	"fmt"
	"strconv"
	"time"
)

// TenantID is the key of a tenant's root row.
type TenantID int32

// String returns the key in the form that the CLI accepts.
func (id TenantID) String() string { return strconv.Itoa(int(id)) }

// CellIndex numbers the cells from 0.
type CellIndex int16

// UnknownCell is the cell of a read whose response does not name one.
const UnknownCell CellIndex = -1

// TableIndex numbers the tables from 0.
type TableIndex int16

// GroupIndex numbers the groups of clients that have separate statistics.
type GroupIndex uint8

// RowKey identifies a row of a table without its surrogate ID, which a move can remap.
// A deleted key is never inserted again.
type RowKey struct {
	Tenant TenantID
	Number int32
}

func (key RowKey) compare(other RowKey) int {
	return cmp.Or(cmp.Compare(key.Tenant, other.Tenant), cmp.Compare(key.Number, other.Number))
}

// String implements fmt.Stringer.
func (key RowKey) String() string { return fmt.Sprintf("tenant %d row %d", key.Tenant, key.Number) }

// RowState is the part of a row that writes change.
type RowState struct {
	Version  int64
	Checksum int64
}

// Kind is the type of an operation's statement.
type Kind uint8

// The statement types. Updates, deletes and reads name only rows that were seeded or
// whose insert was acknowledged before they began.
const (
	KindRead Kind = iota
	KindInsert
	KindUpdate
	KindDelete
)

// RequestClass selects the statistics that an operation counts toward.
type RequestClass uint8

// The classes of requests.
const (
	ClassShort         RequestClass = iota // Only reads, or only writes.
	ClassReadThenWrite                     // Its reads share the latency of its writes.
	ClassLongWrite                         // Stays open on purpose.
)

// Outcome is what the client knows about an operation's transaction.
type Outcome uint8

// The outcomes.
const (
	OutcomeAcknowledged Outcome = iota // It committed.
	OutcomeRefused                     // It did not commit and never will.
	OutcomeUnknown                     // It may have committed, or may commit later.
)

// ErrorCode is an SQLSTATE, or zero for an error that no server sent.
type ErrorCode [5]byte

// String implements fmt.Stringer.
func (code ErrorCode) String() string {
	if code == (ErrorCode{}) {
		return "connection"
	}
	return string(code[:])
}

// Operation is one statement on one row. Its times are offsets from the creation of
// the Log, and they span the statement's whole transaction.
type Operation struct {
	Intended time.Duration // When the schedule called for the request; a retry keeps it.
	Start    time.Duration
	End      time.Duration
	Token    int64 // What a write adds to the checksum; positive.
	Key      RowKey
	Table    TableIndex
	Group    GroupIndex
	Router   uint16 // The index of the client's router or proxy.
	Kind     Kind
	Class    RequestClass
	Outcome  Outcome
	Error    ErrorCode

	// The response, valid only if the outcome is OutcomeAcknowledged.
	Found bool      // The statement matched a row.
	Cell  CellIndex // The cell that returned the row.
	State RowState  // The row after the statement. A delete counts as one more write.
}

// GetLatency returns the time from the intended start to the response.
func (operation *Operation) GetLatency() time.Duration { return operation.End - operation.Intended }

// IsPlainRead reports whether the operation is a read in a transaction without writes.
func (operation *Operation) IsPlainRead() bool {
	return operation.Kind == KindRead && operation.Class == ClassShort
}

// IsShortWrite reports whether the operation is a write whose latency only the system under test can raise.
func (operation *Operation) IsShortWrite() bool {
	return operation.Kind != KindRead && operation.Class != ClassLongWrite
}

func (operation *Operation) isAcknowledgedWrite() bool {
	return operation.Outcome == OutcomeAcknowledged && operation.Found && operation.Kind != KindRead
}
