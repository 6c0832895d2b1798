package spill

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/errgroup"
)

func createSpill(t testing.TB, capacityBytes int64) *Spill {
	t.Helper()
	spill, err := (&Store{Directory: t.TempDir(), LimitBytes: DefaultLimitBytes}).Create(capacityBytes)
	require.NoError(t, err)
	t.Cleanup(spill.Close)
	return spill
}

// writeValues uses the first 12 bytes of each value as its key.
func writeValues(spill *Spill, values ...[]byte) error {
	writer := spill.NewWriter()
	for _, value := range values {
		if err := writer.Add(value[:min(12, len(value))], value); err != nil {
			return err
		}
	}
	return writer.Commit()
}

func readValues(spill *Spill) (values [][]byte, err error) {
	reader, err := spill.NewReader()
	for err == nil {
		var value []byte
		if value, err = reader.AppendValue([]byte{}); err == nil {
			values = append(values, value)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return values, err
}

func TestReaderMergesConcurrentWriters(t *testing.T) {
	spill, random := createSpill(t, 1<<30), rand.New(rand.NewPCG(1, 2))
	var expected [][]byte
	var group errgroup.Group
	// The last writer needs two runs, and the second one ends exactly with a block.
	for _, sizes := range [][]int{nil, {blockBytes - HeaderBytes - 12}, {0, 1, 3 * blockBytes}, random.Perm(1000), slices.Repeat([]int{runBytes / 100}, 120)} {
		var values [][]byte
		for _, size := range sizes {
			// Many keys are equal in their first eight bytes.
			key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, random.Uint64N(4)), random.Uint32())
			values = append(values, bytes.Repeat(key, size/len(key)+1)[:size])
		}
		expected = append(expected, values...)
		group.Go(func() error { return writeValues(spill, values...) })
	}
	require.NoError(t, group.Wait())
	require.Len(t, spill.runs, 5)
	slices.SortFunc(expected, bytes.Compare)
	actual, err := readValues(spill)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(expected, actual, bytes.Equal))
}

func TestFileIsUnnamedAndEncrypted(t *testing.T) {
	spill, secret := createSpill(t, 1<<20), []byte("confidential")
	require.NoError(t, writeValues(spill, bytes.Repeat(secret, 10_000)))
	entries, err := os.ReadDir(spill.store.Directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	content, err := io.ReadAll(spill.file)
	require.NoError(t, err)
	require.Len(t, content, int(spill.fileBytes))
	require.False(t, bytes.Contains(content, secret))

	// A block that is valid at another offset is detected too.
	_, err = spill.file.WriteAt(content[:sealedBlockBytes], sealedBlockBytes)
	require.NoError(t, err)
	_, err = readValues(spill)
	require.ErrorContains(t, err, "message authentication failed")
}

func TestWriterThatExceedsTheCapacityAddsNothing(t *testing.T) {
	spill := createSpill(t, runBytes+1<<20)
	require.NoError(t, writeValues(spill, []byte("first")))
	require.ErrorIs(t, writeValues(spill, make([]byte, runBytes), make([]byte, 2<<20)), ErrNotStored)
	require.LessOrEqual(t, spill.fileBytes, spill.CapacityBytes)
	values, err := readValues(spill)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("first")}, values)
}

func TestSpillsShareTheLimit(t *testing.T) {
	store := &Store{Directory: t.TempDir(), LimitBytes: 1000}
	first, err := store.Create(700)
	require.NoError(t, err)
	second, err := store.Create(700)
	require.NoError(t, err)
	defer second.Close()
	require.Equal(t, []int64{700, 300}, []int64{first.CapacityBytes, second.CapacityBytes})
	first.Close()
	first.Close()
	require.EqualValues(t, 300, store.reservedBytes)
}

func TestFullDiskNamesTheDirectory(t *testing.T) {
	spill := createSpill(t, 1<<20)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip("requires /dev/full")
	}
	require.NoError(t, spill.file.Close())
	spill.file = full
	err = writeValues(spill, []byte("value"))
	require.ErrorContains(t, err, "no space left on device")
	require.ErrorContains(t, err, spill.store.Directory)
	require.Empty(t, spill.runs)
}

func BenchmarkSort(b *testing.B) {
	const recordCount, valueBytes = 1_000_000, 400
	b.SetBytes(recordCount * valueBytes)
	for b.Loop() {
		spill, value := createSpill(b, 1<<30), make([]byte, valueBytes)
		writer := spill.NewWriter()
		for range recordCount {
			binary.BigEndian.PutUint64(value, rand.Uint64())
			require.NoError(b, writer.Add(value[:16], value))
		}
		require.NoError(b, writer.Commit())
		reader, err := spill.NewReader()
		for err == nil {
			value, err = reader.AppendValue(value[:0])
		}
		require.ErrorIs(b, err, io.EOF)
		spill.Close()
	}
}
