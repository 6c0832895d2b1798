package wire

import (
	"encoding/binary"
	"math"
)

// Formats is a counted list of format codes, as in Bind. No code means text, and a single one applies to all values.
type Formats []byte

// IsBinary reports whether the value at index has the binary format.
func (f Formats) IsBinary(index int) bool { return len(f) >= 4 && f[min(3+2*index, len(f)-1)] == 1 }

// cutFormats splits data after a counted list of format codes, which a count of values must follow.
func cutFormats(data []byte) (formats Formats, rest []byte, ok bool) {
	if len(data) < 2 {
		return nil, nil, false
	}
	size := 2 + 2*int(binary.BigEndian.Uint16(data))
	if len(data) < size+2 {
		return nil, nil, false
	}
	return data[:size], data[size:], true
}

// SplitArguments returns the parts of a Bind message that follow its names. NULL is nil.
func SplitArguments(arguments []byte) (formats Formats, values [][]byte, resultFormats Formats, ok bool) {
	formats, rest, ok := cutFormats(arguments)
	for value := range IterateValues(rest) {
		values = append(values, value)
	}
	resultFormats = FindResultFormats(arguments)
	return formats, values, resultFormats, ok && resultFormats != nil
}

// FindResultFormats returns the last part of SplitArguments without an allocation, or nil if arguments is malformed.
func FindResultFormats(arguments []byte) Formats {
	_, rest, ok := cutFormats(arguments)
	if !ok {
		return nil
	}
	count, rest := binary.BigEndian.Uint16(rest), rest[2:]
	for range count {
		_, rest, _ = CutValue(rest)
	}
	return rest
}

// AppendValues appends the list that IterateValues reads.
func AppendValues(output []byte, values [][]byte) []byte {
	output = binary.BigEndian.AppendUint16(output, uint16(len(values)))
	for _, value := range values {
		length := uint32(len(value))
		if value == nil {
			length = math.MaxUint32
		}
		output = append(binary.BigEndian.AppendUint32(output, length), value...)
	}
	return output
}
