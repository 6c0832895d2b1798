package transfer

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

// textUnescaper has the sequences that COPY TO writes.
var textUnescaper = strings.NewReplacer(`\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v", `\\`, `\`)

// Row is one row of a page range, or a fragment of a large one. Data is valid only during the call that receives it.
type Row struct {
	// Key has the text that the source's types output.
	Key changelog.Key
	// Data is in the table's COPY format. It has no header or trailer, and not the fields of Key.
	Data            []byte
	IsFirst, IsLast bool
}

// rowDecoder takes the leading text fields, which are the key, off the rows of one COPY TO STDOUT.
type rowDecoder struct {
	isBinary bool
	keyCount int
	encoding *pg.Encoding
	visit    func(Row) error

	hasHeader bool
	// row is the row in progress. Its next fragment is not its first one if isContinued.
	row         Row
	isContinued bool
	// incomplete has the fragments that end within the leading fields.
	incomplete []byte
	// keyText is reused for each key.
	keyText []byte
}

// decodeMessage takes the content of one CopyData message, which it may change.
func (decoder *rowDecoder) decodeMessage(data []byte) error {
	row := &decoder.row
	row.IsFirst, row.IsLast = !decoder.isContinued, len(data) != pg.CopyFragmentBytes
	if decoder.isBinary && !decoder.hasHeader {
		data, decoder.hasHeader = data[binaryHeaderBytes:], true
	}
	if row.IsFirst {
		if len(decoder.incomplete) > 0 {
			data = append(decoder.incomplete, data...)
		} else if decoder.isBinary && bytes.Equal(data, binaryTrailer) {
			return nil
		}
		rest, isComplete := decoder.cutKey(data)
		if !isComplete {
			decoder.incomplete = bytes.Clone(data)
			return nil
		}
		row.Key, data, decoder.incomplete = changelog.Key(decoder.keyText), rest, nil
	}
	row.Data, decoder.isContinued = data, !row.IsLast
	return decoder.visit(*row)
}

// cutKey sets decoder.keyText, and returns the row that remains. No key has a NULL.
func (decoder *rowDecoder) cutKey(data []byte) (rest []byte, isComplete bool) {
	cutField, rest := cutTextField, data
	if decoder.isBinary {
		cutField, rest = cutBinaryField, data[2:]
	}
	decoder.keyText = decoder.keyText[:0]
	for range decoder.keyCount {
		var value []byte
		if value, rest, isComplete = cutField(rest); !isComplete {
			return nil, false
		}
		decoder.keyText = changelog.AppendKeyValue(decoder.keyText, decoder.encoding.Decode(value))
	}
	if decoder.isBinary { // The count of the remaining fields replaces the end of the last one that was cut.
		fieldCount := binary.BigEndian.Uint16(data) - uint16(decoder.keyCount) //nolint:gosec // A key has at most 32 columns.
		rest = data[len(data)-len(rest)-2:]
		binary.BigEndian.PutUint16(rest, fieldCount)
	}
	return rest, true
}

func cutBinaryField(data []byte) (value, rest []byte, isComplete bool) {
	if len(data) < 4 {
		return nil, nil, false
	}
	end := 4 + max(0, int(int32(binary.BigEndian.Uint32(data)))) //nolint:gosec // The protocol's length is signed.
	if len(data) < end {
		return nil, nil, false
	}
	return data[4:end], data[end:], true
}

// cutTextField relies on a tab within a value being escaped.
func cutTextField(data []byte) (value, rest []byte, isComplete bool) {
	value, rest, isComplete = bytes.Cut(data, []byte{'\t'})
	if bytes.IndexByte(value, '\\') >= 0 {
		value = []byte(textUnescaper.Replace(string(value)))
	}
	return value, rest, isComplete
}
