package wire

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
)

// Types of the messages that a client sends.
const (
	Bind         = 'B'
	Close        = 'C'
	CopyData     = 'd'
	CopyDone     = 'c'
	CopyFail     = 'f'
	Describe     = 'D'
	Execute      = 'E'
	Flush        = 'H'
	FunctionCall = 'F'
	Parse        = 'P'
	Password     = 'p'
	Query        = 'Q'
	Sync         = 'S'
	Terminate    = 'X'
)

// Types of the messages that a server sends.
const (
	BindComplete         = '2'
	CloseComplete        = '3'
	CommandComplete      = 'C'
	CopyInResponse       = 'G'
	DataRow              = 'D'
	EmptyQueryResponse   = 'I'
	ErrorResponse        = 'E'
	NoData               = 'n'
	NoticeResponse       = 'N'
	NotificationResponse = 'A'
	ParameterDescription = 't'
	ParameterStatus      = 'S'
	ParseComplete        = '1'
	PortalSuspended      = 's'
	ReadyForQuery        = 'Z'
	RowDescription       = 'T'
)

// Targets of Close and Describe.
const (
	TargetPortal    = 'P'
	TargetStatement = 'S'
)

// Transaction statuses of ReadyForQuery.
const (
	StatusIdle   = 'I'
	StatusOpen   = 'T'
	StatusFailed = 'E'
)

// FirstUserOID is the lowest OID that can differ between two servers with the same schema.
const FirstUserOID = 16384

// attributeSize is the size of a RowDescription's entry after its name, and typeOffset the position of the type in that part.
const typeOffset, attributeSize = 6, 18

// Message is one complete frame: type, length and body.
type Message []byte

// GetType returns the type byte.
func (m Message) GetType() byte { return m[0] }

// GetBody returns the bytes after the length field.
func (m Message) GetBody() []byte { return m[headerSize:] }

// UpdateLength sets the length field after the body has been appended.
func (m Message) UpdateLength() { binary.BigEndian.PutUint32(m[1:], uint32(len(m)-1)) }

// DecodeRow returns the values of a DataRow. NULL becomes the empty string.
func (m Message) DecodeRow() (row []string) {
	for value := range IterateValues(m.GetBody()) {
		row = append(row, string(value))
	}
	return row
}

// CutMessage splits a sequence of complete frames after the first.
func CutMessage(frames []byte) (first Message, rest []byte) {
	size := 1 + binary.BigEndian.Uint32(frames[1:])
	return frames[:size], frames[size:]
}

// CutString splits data after its first NUL-terminated string.
func CutString(data []byte) (text, rest []byte, ok bool) {
	index := bytes.IndexByte(data, 0)
	if index < 0 {
		return nil, nil, false
	}
	return data[:index], data[index+1:], true
}

// IterateValues yields a counted list of length-prefixed values, as in DataRow and Bind. NULL is nil.
func IterateValues(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(data) < 2 {
			return
		}
		count, rest := binary.BigEndian.Uint16(data), data[2:]
		for range count {
			value, remainder, ok := CutValue(rest)
			if !ok || !yield(value) {
				return
			}
			rest = remainder
		}
	}
}

// CutValue splits data after its first length-prefixed value. NULL is nil.
func CutValue(data []byte) (value, rest []byte, ok bool) {
	if len(data) < 4 {
		return nil, nil, false
	}
	length, rest := int(int32(binary.BigEndian.Uint32(data))), data[4:]
	switch {
	case length < 0:
		return nil, rest, true
	case length > len(rest):
		return nil, nil, false
	default:
		return rest[:length], rest[length:], true
	}
}

// IterateTypes yields the column name, and the four bytes of the type OID, of each
// entry of a RowDescription or ParameterDescription. The OID can be changed in the message.
func (m Message) IterateTypes() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, typeOID []byte) bool) {
		rest := m[min(len(m), headerSize+2):]
		for m.GetType() == ParameterDescription && len(rest) >= 4 {
			if !yield(nil, rest[:4]) {
				return
			}
			rest = rest[4:]
		}
		for name, attributes := range m.iterateAttributes() {
			if !yield(name, attributes[typeOffset:typeOffset+4]) {
				return
			}
		}
	}
}

// IterateTables yields the four bytes of the table OID of each entry of a RowDescription. The OID can be changed in the message.
func (m Message) IterateTables() iter.Seq[[]byte] {
	return func(yield func(tableOID []byte) bool) {
		for _, attributes := range m.iterateAttributes() {
			if !yield(attributes[:4]) {
				return
			}
		}
	}
}

// Field is an entry of a RowDescription. TableOID is 0 for a computed column.
type Field struct {
	Name              []byte
	TableOID, TypeOID uint32
	IsBinary          bool
}

// IterateFields yields the entries of a RowDescription.
func (m Message) IterateFields() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for name, attributes := range m.iterateAttributes() {
			if !yield(Field{name, binary.BigEndian.Uint32(attributes), binary.BigEndian.Uint32(attributes[typeOffset:]), attributes[attributeSize-1] == 1}) {
				return
			}
		}
	}
}

// iterateAttributes yields the name and the remaining bytes of each entry of a RowDescription, and nothing for another message.
func (m Message) iterateAttributes() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, attributes []byte) bool) {
		for rest := m[min(len(m), headerSize+2):]; m.GetType() == RowDescription; {
			name, attributes, ok := CutString(rest)
			if !ok || len(attributes) < attributeSize || !yield(name, attributes[:attributeSize]) {
				return
			}
			rest = attributes[attributeSize:]
		}
	}
}

// Signature is a hash of a prepared statement's parameter types, and of its result
// columns' names and types. It is equal on cells with equal schemas, and zero if unknown.
type Signature uint64

var signatureSeed = maphash.MakeSeed()

// Extend returns the signature after one more response to Describe. getTypeNumber returns the value of an OID that is equal on all cells.
func (s Signature) Extend(description Message, getTypeNumber func(oid uint32) uint32) Signature {
	var hash maphash.Hash
	hash.SetSeed(signatureSeed)
	maphash.WriteComparable(&hash, s)
	for name, typeOID := range description.IterateTypes() {
		_, _ = hash.Write(name) // Never fails.
		maphash.WriteComparable(&hash, getTypeNumber(binary.BigEndian.Uint32(typeOID)))
	}
	return Signature(hash.Sum64() | 1)
}
