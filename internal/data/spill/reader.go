package spill

import (
	"bytes"
	"cmp"
	"container/heap"
	"io"
)

// Reader returns a spill's records in the bytewise order of their keys. It is not safe for concurrent use.
type Reader struct{ cursors cursorHeap }

// cursor is a position in one run, after the key of its next record.
type cursor struct {
	spill *Spill
	// unread is the part of the run that follows plaintext.
	unread           run
	block, plaintext []byte
	key              []byte
	valueBytes       int
}

// NewReader returns a reader of the records that are committed now.
func (spill *Spill) NewReader() (*Reader, error) {
	spill.mutex.Lock()
	defer spill.mutex.Unlock()
	reader := &Reader{}
	for _, run := range spill.runs {
		cursor := &cursor{spill: spill, unread: run, block: make([]byte, min(sealedBlockBytes, run.end-run.start))}
		if err := cursor.readKey(); err != nil {
			return nil, err
		}
		reader.cursors = append(reader.cursors, cursor)
	}
	heap.Init(&reader.cursors)
	return reader, nil
}

// AppendValue appends the next record's value to destination. After the last record it returns destination and io.EOF.
func (reader *Reader) AppendValue(destination []byte) ([]byte, error) {
	if len(reader.cursors) == 0 {
		return destination, io.EOF
	}
	cursor := reader.cursors[0]
	destination, err := cursor.appendBytes(destination, cursor.valueBytes)
	switch {
	case err != nil:
	case len(cursor.plaintext) == 0 && cursor.unread.start == cursor.unread.end:
		heap.Pop(&reader.cursors)
	default:
		err = cursor.readKey()
		heap.Fix(&reader.cursors, 0)
	}
	return destination, err
}

func (cursor *cursor) readKey() error {
	header, err := cursor.appendBytes(cursor.key[:0], HeaderBytes)
	if err != nil {
		return err
	}
	var keyBytes int
	keyBytes, cursor.valueBytes = decodeHeader(header)
	cursor.key, err = cursor.appendBytes(header[:0], keyBytes)
	return err
}

func (cursor *cursor) appendBytes(destination []byte, byteCount int) (_ []byte, err error) {
	for byteCount > 0 {
		if len(cursor.plaintext) == 0 {
			sealed := cursor.block[:min(sealedBlockBytes, cursor.unread.end-cursor.unread.start)]
			if cursor.plaintext, err = cursor.spill.readBlock(sealed, cursor.unread.start); err != nil {
				return nil, err
			}
			cursor.unread.start += int64(len(sealed))
		}
		length := min(byteCount, len(cursor.plaintext))
		destination, cursor.plaintext, byteCount = append(destination, cursor.plaintext[:length]...), cursor.plaintext[length:], byteCount-length
	}
	return destination, nil
}

// cursorHeap implements heap.Interface.
type cursorHeap []*cursor

func (cursors cursorHeap) Len() int { return len(cursors) }

func (cursors cursorHeap) Less(left, right int) bool {
	return cmp.Or(bytes.Compare(cursors[left].key, cursors[right].key), cmp.Compare(cursors[left].unread.end, cursors[right].unread.end)) < 0
}

func (cursors cursorHeap) Swap(left, right int) {
	cursors[left], cursors[right] = cursors[right], cursors[left]
}

func (cursors *cursorHeap) Push(added any) { *cursors = append(*cursors, added.(*cursor)) }

func (cursors *cursorHeap) Pop() any {
	last := (*cursors)[len(*cursors)-1]
	*cursors = (*cursors)[:len(*cursors)-1]
	return last
}
