package changelog

import (
	"bytes"

	"github.com/cellshift/cellshift/internal/pg"
)

// encodedFieldPrefix starts a logged field that is in the database's encoding instead of UTF-8.
var encodedFieldPrefix = []byte{0xff}

// decodeMessage returns the content of a logged message with every field in the form that sessions use.
func decodeMessage(content []byte, encoding *pg.Encoding) string {
	if encoding == nil {
		return string(content)
	}
	fields := bytes.Split(content, []byte(separator))
	for index, field := range fields {
		if text, isEncoded := bytes.CutPrefix(field, encodedFieldPrefix); isEncoded {
			fields[index] = encoding.Decode(text)
		}
	}
	return string(bytes.Join(fields, []byte(separator)))
}
