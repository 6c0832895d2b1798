package spill

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
)

// DefaultLimitBytes is the default of Store.LimitBytes. Merging that much takes about 200 MB of memory.
const DefaultLimitBytes = 64 << 30

// GetMaxLimit returns the largest Store.LimitBytes for a process with memoryBytes, or 0 if its writers' buffers alone would need too much.
func GetMaxLimit(memoryBytes int64) int64 {
	const minMemoryBytes, spillBytesPerMemoryByte = 1 << 30, 64
	if memoryBytes < minMemoryBytes {
		return 0
	}
	return memoryBytes * spillBytesPerMemoryByte
}

// GetDefaultDirectory returns $TMPDIR, or else /var/tmp, which unlike /tmp is rarely in memory.
func GetDefaultDirectory() string { return cmp.Or(os.Getenv("TMPDIR"), "/var/tmp") }

// Store divides the space of one directory among the spills of a process. It is safe for concurrent use.
type Store struct {
	Directory string
	// LimitBytes bounds the sum of the open spills' capacities.
	LimitBytes int64

	mutex         sync.Mutex
	reservedBytes int64
}

// Stores has the space of a mover, or none if it is zero. Each part has the whole limit, so that a long copy cannot
// take the space of a verification. The hashes of a spill's rows take less than the rows.
type Stores struct{ Rows, Hashes *Store }

// OpenStores fails unless a file can be created in directory.
func OpenStores(directory string, limitBytes int64) (Stores, error) {
	stores := Stores{Rows: &Store{Directory: directory, LimitBytes: limitBytes}, Hashes: &Store{Directory: directory, LimitBytes: limitBytes}}
	spill, err := stores.Rows.Create(0)
	if err != nil {
		return Stores{}, err
	}
	spill.Close()
	return stores, nil
}

// GetCapacityBytes returns the space that the spills share, which leaves half of the free space to the file system's other users. It is 0 for a nil store.
func (store *Store) GetCapacityBytes() int64 {
	var volume syscall.Statfs_t
	if store == nil || syscall.Statfs(store.Directory, &volume) != nil {
		return 0
	}
	return min(store.LimitBytes, int64(volume.Bavail)*int64(volume.Bsize)/2) //nolint:unconvert // The types depend on the platform.
}

// Create returns an empty spill with a capacity of at most maxBytes. The caller must close it.
func (store *Store) Create(maxBytes int64) (*Spill, error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	file, err := os.CreateTemp(store.Directory, "cellshift-spill-")
	if err != nil {
		return nil, fmt.Errorf("create a spill: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	spill := &Spill{CapacityBytes: min(maxBytes, max(0, store.GetCapacityBytes()-store.reservedBytes)), store: store, file: file, aead: aead}
	store.reservedBytes += spill.CapacityBytes
	return spill, nil
}

func (store *Store) releaseBytes(byteCount int64) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.reservedBytes -= byteCount
}
