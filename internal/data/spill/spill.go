package spill

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// blockBytes is the plaintext of one block. The last block of a run can be shorter.
	blockBytes       = 32 << 10
	tagBytes         = 16
	sealedBlockBytes = blockBytes + tagBytes
)

// ErrNotStored means that a writer's records exceed Spill.CapacityBytes, or that the disk has refused them. The records of other writers remain readable.
var ErrNotStored = errors.New("the spill cannot store more")

// Spill is a set of records in one file. It is safe for concurrent use.
type Spill struct {
	// CapacityBytes bounds the size of the file.
	CapacityBytes int64

	store *Store
	file  *os.File
	aead  cipher.AEAD

	mutex     sync.Mutex
	fileBytes int64
	runs      []run
}

// run is the part of the file that has the blocks of one sorted sequence of records.
type run struct{ start, end int64 }

// Close deletes the file.
func (spill *Spill) Close() {
	if spill.file.Close() == nil {
		spill.store.releaseBytes(spill.CapacityBytes)
	}
}

// GetSize returns the bytes of the file.
func (spill *Spill) GetSize() int64 {
	spill.mutex.Lock()
	defer spill.mutex.Unlock()
	return spill.fileBytes
}

// allocateRun returns an unused part of the file for plaintextBytes.
func (spill *Spill) allocateRun(plaintextBytes int) (run, error) {
	spill.mutex.Lock()
	defer spill.mutex.Unlock()
	blockCount := (plaintextBytes + blockBytes - 1) / blockBytes
	allocated := run{start: spill.fileBytes, end: spill.fileBytes + int64(plaintextBytes+blockCount*tagBytes)}
	if allocated.end > spill.CapacityBytes {
		return run{}, fmt.Errorf("%w than %d bytes; raise cellshift mover --spill-limit, or free space in %s", ErrNotStored, spill.CapacityBytes, spill.store.Directory)
	}
	spill.fileBytes = allocated.end
	return allocated, nil
}

// getNonce is unique under the spill's key, since no offset is written twice. It also binds a block to its offset.
func getNonce(offset int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

// writeBlock encrypts plaintext in place, so its capacity must exceed its length by tagBytes.
func (spill *Spill) writeBlock(plaintext []byte, offset int64) error {
	_, err := spill.file.WriteAt(spill.aead.Seal(plaintext[:0], getNonce(offset), plaintext, nil), offset)
	if failpoint.IsEnabled("spill/disk-full") {
		err = syscall.ENOSPC
	}
	if err != nil {
		return fmt.Errorf("%w: %w; free space in %s, or set cellshift mover --spill-directory", ErrNotStored, err, spill.store.Directory)
	}
	return nil
}

// readBlock returns the plaintext of the block at offset, which it stores in sealed.
func (spill *Spill) readBlock(sealed []byte, offset int64) ([]byte, error) {
	_, err := spill.file.ReadAt(sealed, offset)
	if err == nil {
		sealed, err = spill.aead.Open(sealed[:0], getNonce(offset), sealed, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("read the spill in %s on the mover at offset %d: %w", spill.store.Directory, offset, err)
	}
	return sealed, nil
}
