package pg

import (
	"bufio"
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func TestLargeCopyDataArrivesInFragments(t *testing.T) {
	t.Parallel()
	random := rand.NewChaCha8([32]byte{1})
	var rows [][]byte
	var stream []byte
	for _, size := range []int{3, 0, CopyFragmentBytes - 1, CopyFragmentBytes, 7, 2 * CopyFragmentBytes, 3*CopyFragmentBytes + 2, 1} {
		row := make([]byte, size)
		_, _ = random.Read(row)
		rows = append(rows, row)
		stream, _ = (&pgproto3.CopyData{Data: row}).Encode(stream)
	}
	stream, _ = (&pgproto3.DataRow{Values: [][]byte{rows[6]}}).Encode(stream)
	for _, source := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
		frontend := pgproto3.NewFrontend(&fragmentingReader{source: bufio.NewReaderSize(source, readBufferBytes)}, io.Discard)
		for _, expected := range rows {
			var row []byte
			for isContinued := true; isContinued; {
				message, err := frontend.Receive()
				require.NoError(t, err)
				fragment := message.(*pgproto3.CopyData).Data
				require.LessOrEqual(t, len(fragment), CopyFragmentBytes)
				row, isContinued = append(row, fragment...), len(fragment) == CopyFragmentBytes
			}
			require.True(t, bytes.Equal(expected, row), "row of %d bytes", len(expected))
		}
		message, err := frontend.Receive()
		require.NoError(t, err)
		require.True(t, bytes.Equal(rows[6], message.(*pgproto3.DataRow).Values[0]))
	}
}
