package spill

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// runBytes is the amount that a writer sorts in memory.
	runBytes = 24 << 20
	// HeaderBytes is the space that a record needs besides its key and its value: their two lengths.
	HeaderBytes = 6
)

// Writer adds records that become part of the spill together, or not at all. It is not safe for concurrent use.
type Writer struct {
	spill  *Spill
	buffer *runBuffer
	runs   []run
}

// runBuffer has encoded records in the order of their addition.
type runBuffer struct {
	content []byte
	entries []entry
}

// entry locates a record in runBuffer.content. keyPrefix decides most comparisons without a cache miss.
type entry struct {
	keyPrefix        uint64
	offset, keyBytes int
}

var runBuffers = sync.Pool{New: func() any { return &runBuffer{} }}

// NewWriter returns a writer. Its records are discarded unless Commit succeeds.
func (spill *Spill) NewWriter() *Writer {
	return &Writer{spill: spill, buffer: runBuffers.Get().(*runBuffer)}
}

// Add copies a record. Records with equal keys keep the order in which one writer has added them.
// key must be shorter than 64 KiB, and value shorter than 4 GiB.
func (writer *Writer) Add(key, value []byte) error {
	buffer := writer.buffer
	var prefix [8]byte
	copy(prefix[:], key)
	buffer.entries = append(buffer.entries, entry{keyPrefix: binary.BigEndian.Uint64(prefix[:]), offset: len(buffer.content), keyBytes: len(key)})
	buffer.content = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer.content, uint16(len(key))), uint32(len(value)))
	buffer.content = append(append(buffer.content, key...), value...)
	if len(buffer.content) < runBytes {
		return nil
	}
	return writer.writeRun()
}

// Commit makes the records visible to the spill's later readers. The writer must not be used again.
func (writer *Writer) Commit() error {
	if err := writer.writeRun(); err != nil {
		return err
	}
	runBuffers.Put(writer.buffer)
	writer.buffer = nil
	writer.spill.mutex.Lock()
	defer writer.spill.mutex.Unlock()
	writer.spill.runs = append(writer.spill.runs, writer.runs...)
	return nil
}

func decodeHeader(header []byte) (keyBytes, valueBytes int) {
	return int(binary.BigEndian.Uint16(header)), int(binary.BigEndian.Uint32(header[2:]))
}

func (buffer *runBuffer) getRecord(entry entry) (key, encoded []byte) {
	encoded = buffer.content[entry.offset:]
	keyBytes, valueBytes := decodeHeader(encoded)
	return encoded[HeaderBytes : HeaderBytes+keyBytes], encoded[:HeaderBytes+keyBytes+valueBytes]
}

func (buffer *runBuffer) sortEntries() {
	slices.SortFunc(buffer.entries, func(left, right entry) int {
		if left.keyPrefix != right.keyPrefix || max(left.keyBytes, right.keyBytes) <= 8 {
			return cmp.Or(cmp.Compare(left.keyPrefix, right.keyPrefix), left.keyBytes-right.keyBytes, left.offset-right.offset)
		}
		leftKey, _ := buffer.getRecord(left)
		rightKey, _ := buffer.getRecord(right)
		return cmp.Or(bytes.Compare(leftKey, rightKey), cmp.Compare(left.offset, right.offset))
	})
}

func (writer *Writer) writeRun() error {
	buffer := writer.buffer
	if len(buffer.entries) == 0 {
		return nil
	}
	allocated, err := writer.spill.allocateRun(len(buffer.content))
	if err != nil {
		return err
	}
	buffer.sortEntries()
	block, offset := make([]byte, 0, sealedBlockBytes), allocated.start
	for index, entry := range buffer.entries {
		for _, rest := buffer.getRecord(entry); len(rest) > 0; {
			length := min(len(rest), blockBytes-len(block))
			block, rest = append(block, rest[:length]...), rest[length:]
			if len(block) == blockBytes || len(rest) == 0 && index == len(buffer.entries)-1 {
				if err := writer.spill.writeBlock(block, offset); err != nil {
					return err
				}
				block, offset = block[:0], offset+sealedBlockBytes
			}
		}
	}
	buffer.content, buffer.entries, writer.runs = buffer.content[:0], buffer.entries[:0], append(writer.runs, allocated)
	return nil
}
