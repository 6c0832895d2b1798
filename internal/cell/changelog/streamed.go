package changelog

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/cellshift/cellshift/internal/domain"
)

// The server sends the changes of a large transaction before its commit. Otherwise it would send them all at the commit,
// and the markers of every move of the cell would wait behind them.

// maxStreamedBytes bounds the memory for the changes of the open transactions. Above it, the largest entry moves to a file.
const maxStreamedBytes = 16 << 20

// streamedTransactions holds what the server has sent of open transactions. Only the goroutine that receives the log uses it.
// It keeps the changes of a subtransaction that has rolled back, since a needless change only copies a row again.
type streamedTransactions struct {
	entries map[streamKey]*entry
	// markers has the reader's own markers by their transaction, since the server can stream one of any size.
	markers       map[uint32]markerMessage
	bufferedBytes int
}

type streamKey struct {
	transactionID uint32
	tenant        domain.TenantKey
}

type markerMessage struct {
	nonce string
	key   Key
}

func newStreamedTransactions() *streamedTransactions {
	return &streamedTransactions{entries: map[streamKey]*entry{}, markers: map[uint32]markerMessage{}}
}

func (streamed *streamedTransactions) addChange(key streamKey, change Change) error {
	current := streamed.entries[key]
	if current == nil {
		current = &entry{transactionID: key.transactionID}
		streamed.entries[key] = current
	}
	current.addChange(change)
	streamed.bufferedBytes += change.getSize()
	if streamed.bufferedBytes > maxStreamedBytes {
		for _, other := range streamed.entries {
			if other.size > current.size {
				current = other
			}
		}
	} else if current.file == nil || current.size < maxEntryBytes {
		return nil
	}
	streamed.bufferedBytes -= current.size
	return current.moveChangesToFile()
}

// takeTransaction removes what it holds of a transaction, and returns that. commitLSN is zero after a rollback.
func (streamed *streamedTransactions) takeTransaction(transactionID uint32, commitLSN pglogrepl.LSN) (map[domain.TenantKey]*entry, markerMessage) {
	entries, marker := map[domain.TenantKey]*entry{}, streamed.markers[transactionID]
	delete(streamed.markers, transactionID)
	for key, current := range streamed.entries {
		if key.transactionID == transactionID {
			delete(streamed.entries, key)
			streamed.bufferedBytes -= current.size
			current.commitLSN, current.receivedAt = commitLSN, time.Now()
			entries[key.tenant] = current
		}
	}
	return entries, marker
}

// moveChangesToFile appends the entry's changes to its file.
func (current *entry) moveChangesToFile() (err error) {
	if current.file == nil {
		current.file, err = createChangeFile()
	}
	if err == nil {
		err = current.file.appendChanges(current.changes)
	}
	if err != nil {
		return fmt.Errorf("write the keys of a bulk write to a temporary file: %w", err)
	}
	current.changes, current.size = nil, 0
	return nil
}

// changeFile holds rows for the spool. It has no name, so the end of the process deletes it.
type changeFile struct {
	file    *os.File
	encoder *gob.Encoder
	// changeCounts has the number of changes of each table.
	changeCounts map[uint32]int
}

func createChangeFile() (*changeFile, error) {
	file, err := os.CreateTemp("", "cellshift-changes-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &changeFile{file: file, encoder: gob.NewEncoder(file), changeCounts: map[uint32]int{}}, nil
}

func (changes *changeFile) appendChanges(added []Change) error {
	for _, change := range added {
		changes.changeCounts[change.TableOID]++
	}
	for _, page := range divideByWeight(added, spoolPageSize) {
		rows, err := encodeSpoolRows(page, true)
		if err == nil {
			err = changes.encoder.Encode(rows)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forEachPage calls visit with all rows, as many at a time as one statement may spool.
func (changes *changeFile) forEachPage(visit func(rows [][]byte) error) error {
	decoder := gob.NewDecoder(io.NewSectionReader(changes.file, 0, math.MaxInt64))
	for {
		var rows [][]byte
		if err := decoder.Decode(&rows); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the keys of a bulk write from a temporary file: %w", err)
		}
		if err := visit(rows); err != nil {
			return err
		}
	}
}

// close accepts nil.
func (changes *changeFile) close() {
	if changes != nil {
		_ = changes.file.Close() // Nothing reads the file again.
	}
}
