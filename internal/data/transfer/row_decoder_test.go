package transfer

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

func encodeBinaryRow(fields ...[]byte) []byte {
	row := binary.BigEndian.AppendUint16(nil, uint16(len(fields)))
	for _, field := range fields {
		size := int32(len(field))
		if field == nil {
			size = -1
		}
		row = append(binary.BigEndian.AppendUint32(row, uint32(size)), field...)
	}
	return row
}

// decodeRows divides messages as a pool's connection does, and joins the fragments of each row.
func decodeRows(t *testing.T, isBinary bool, messages ...[]byte) (rows []Row) {
	t.Helper()
	decoder := &rowDecoder{isBinary: isBinary, keyCount: 2, visit: func(row Row) error {
		if row.IsFirst {
			rows = append(rows, Row{Key: row.Key})
		}
		last := &rows[len(rows)-1]
		require.False(t, last.IsLast)
		last.Data, last.IsLast = append(last.Data, row.Data...), row.IsLast
		return nil
	}}
	for _, message := range messages {
		for fragment := range slices.Chunk(message, pg.CopyFragmentBytes) {
			require.NoError(t, decoder.decodeMessage(slices.Clone(fragment)))
		}
	}
	return rows
}

func TestRowDecoderRemovesLeadingFields(t *testing.T) {
	large := strings.Repeat("x", 2*pg.CopyFragmentBytes+5)
	header := append(slices.Clone(binarySignature), make([]byte, 8)...)
	t.Run("binary", func(t *testing.T) {
		require.Empty(t, decodeRows(t, true, slices.Concat(header, binaryTrailer)))
		require.Equal(t, []Row{
			{Key: changelog.NewKey("1", "a\tb"), Data: encodeBinaryRow([]byte("v"), nil), IsLast: true},
			{Key: changelog.NewKey("2", large), Data: encodeBinaryRow([]byte(large)), IsLast: true},
		}, decodeRows(t, true,
			slices.Concat(header, encodeBinaryRow([]byte("1"), []byte("a\tb"), []byte("v"), nil)),
			encodeBinaryRow([]byte("2"), []byte(large), []byte(large)), binaryTrailer))
	})
	t.Run("text", func(t *testing.T) {
		require.Equal(t, []Row{
			{Key: changelog.NewKey(`\N`, "a\t\n\\b"), Data: []byte("v\\t\t\\N\n"), IsLast: true},
			{Key: changelog.NewKey("2", large), Data: []byte(large + "\n"), IsLast: true},
		}, decodeRows(t, false, []byte("\\\\N\ta\\t\\n\\\\b\tv\\t\t\\N\n"), []byte("2\t"+large+"\t"+large+"\n")))
	})
}
