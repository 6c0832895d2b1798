package pg

import (
	"bufio"
	"encoding/binary"
)

// CopyFragmentBytes is the largest CopyData message that a connection of a Pool receives, so that a row of any size needs no
// more memory. A message of exactly this size is continued by the next one, which can be empty.
const CopyFragmentBytes = 256 << 10

// fragmentingReader passes a server's messages through, and divides those of type CopyData as CopyFragmentBytes describes.
type fragmentingReader struct {
	source *bufio.Reader
	// header is the unread part of a fragment's header, and passBytes the number of source bytes that follow it unchanged.
	header    []byte
	passBytes int
	// If isContinued, another fragment follows, and remainingBytes of the message's body are in no fragment yet.
	isContinued    bool
	remainingBytes int
}

func (reader *fragmentingReader) Read(buffer []byte) (int, error) {
	if len(reader.header) == 0 && reader.passBytes == 0 {
		if err := reader.startMessages(); err != nil {
			return 0, err
		}
	}
	if len(reader.header) > 0 {
		byteCount := copy(buffer, reader.header)
		reader.header = reader.header[byteCount:]
		return byteCount, nil
	}
	byteCount, err := reader.source.Read(buffer[:min(len(buffer), reader.passBytes)])
	reader.passBytes -= byteCount
	return byteCount, err
}

// startMessages selects the next fragment, or else all messages that need no division and whose headers are buffered.
func (reader *fragmentingReader) startMessages() error {
	if !reader.isContinued {
		if _, err := reader.source.Peek(messageHeaderBytes); err != nil {
			return err
		}
		buffered, _ := reader.source.Peek(reader.source.Buffered()) // These bytes need no read.
		for reader.passBytes+messageHeaderBytes <= len(buffered) {
			header := buffered[reader.passBytes:]
			reader.remainingBytes = max(0, int(binary.BigEndian.Uint32(header[1:]))-4)
			if header[0] == 'd' && reader.remainingBytes >= CopyFragmentBytes {
				break
			}
			reader.passBytes += messageHeaderBytes + reader.remainingBytes
		}
		if reader.passBytes > 0 {
			return nil
		}
		_, _ = reader.source.Discard(messageHeaderBytes)
	}
	reader.passBytes = min(reader.remainingBytes, CopyFragmentBytes)
	reader.remainingBytes, reader.isContinued = reader.remainingBytes-reader.passBytes, reader.passBytes == CopyFragmentBytes
	reader.header = binary.BigEndian.AppendUint32([]byte{'d'}, uint32(4+reader.passBytes)) //nolint:gosec // It is at most CopyFragmentBytes.
	return nil
}
