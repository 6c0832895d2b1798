package tile

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// maxKeyBytes bounds the part of an index key that is compared.
const maxKeyBytes = 64

// keyField is a column of an index.
type keyField struct {
	// position is that of the column in a COPY row.
	position int
	// isText selects a comparison without case, which keeps neighbours together under any collation and for an index of lower().
	isText bool
}

// indexKey has the leading columns of an index that a COPY row contains.
type indexKey []keyField

// appendKey appends the row's key. Negative numbers follow the positive ones, which keeps neighbours together too.
func (key indexKey) appendKey(destination []byte, fields [][]byte) []byte {
	limit := len(destination) + maxKeyBytes
	for _, field := range key {
		start, value := len(destination), fields[field.position]
		destination = append(destination, value[:min(len(value), limit-start)]...)
		if !field.isText {
			continue
		}
		for index, character := range destination[start:] {
			if 'A' <= character && character <= 'Z' {
				destination[start+index] += 'a' - 'A'
			}
		}
		if len(destination) < limit {
			destination = append(destination, 0)
		}
	}
	return destination
}

// slicedIndex is divided at bounds, of which there are fewer than 256.
type slicedIndex struct {
	key    indexKey
	bounds [][]byte
}

// locator finds the tiles of rows. It is not safe for concurrent use.
type locator struct {
	plan *Plan
	// fields and key are buffers.
	fields [][]byte
	key    []byte
}

// appendTile appends one byte for each sliced index, which is the slice of a complete COPY row.
func (locator *locator) appendTile(destination, row []byte) []byte {
	locator.fields = splitRow(locator.fields[:0], row, locator.plan.isBinary)
	for _, index := range locator.plan.sliced {
		locator.key = index.key.appendKey(locator.key[:0], locator.fields)
		slice, _ := slices.BinarySearchFunc(index.bounds, locator.key, bytes.Compare)
		destination = append(destination, byte(slice))
	}
	return destination
}

// splitRow appends the fields of a complete COPY row to fields. A NULL in the binary format is empty.
func splitRow(fields [][]byte, row []byte, isBinary bool) [][]byte {
	if !isBinary {
		return slices.AppendSeq(fields, bytes.SplitSeq(bytes.TrimSuffix(row, []byte("\n")), []byte("\t")))
	}
	for row = row[2:]; len(row) > 0; {
		end := 4 + max(0, int(int32(binary.BigEndian.Uint32(row))))
		fields, row = append(fields, row[4:end]), row[end:]
	}
	return fields
}
