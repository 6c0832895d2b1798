package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// queueLength decouples clients from the latency of the file system.
const queueLength = 1 << 17

// Log stores operations on disk, in one file per table, and keeps running statistics.
// Its memory use does not depend on the number of operations.
type Log struct {
	directory string
	origin    time.Time
	queue     chan Operation
	closeOnce sync.Once
	done      chan error
	closeErr  error

	mutex         sync.Mutex
	statistics    map[GroupIndex]*Statistics
	moves         map[TenantID][]move
	outages       []outage
	errorMessages map[time.Duration]string // By the start of the request.
}

// move is a change of owner that took effect no later than deadline.
type move struct {
	target   CellIndex
	deadline time.Duration
}

// NewLog creates a log in a new subdirectory of parentDirectory.
func NewLog(parentDirectory string) (*Log, error) {
	directory, err := os.MkdirTemp(parentDirectory, "history-")
	if err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	log := &Log{
		directory:     directory,
		origin:        time.Now(),
		queue:         make(chan Operation, queueLength),
		done:          make(chan error, 1),
		statistics:    map[GroupIndex]*Statistics{},
		moves:         map[TenantID][]move{},
		errorMessages: map[time.Duration]string{},
	}
	go func() { log.done <- log.writeQueue() }()
	return log, nil
}

// GetTime returns the present time on the clock of the log's operations.
func (log *Log) GetTime() time.Duration { return time.Since(log.origin) }

// Record appends an operation. It is safe for concurrent use until Close.
func (log *Log) Record(operation Operation) { log.queue <- operation }

// RecordMove notes that tenant has moved to target. Call it once for each committed
// cutover, in order, at any time after the commit. The sooner it is called, the
// stricter the check of ownership is.
func (log *Log) RecordMove(tenant TenantID, target CellIndex) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.moves[tenant] = append(log.moves[tenant], move{target: target, deadline: log.GetTime()})
}

// DiscardRollbacks deletes the 2*rollbackCount moves of tenant that precede its last one. Each pair
// is a commit that never took effect and its rollback, so the source must have served the tenant throughout.
func (log *Log) DiscardRollbacks(tenant TenantID, rollbackCount int) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	lastIndex := len(log.moves[tenant]) - 1
	log.moves[tenant] = slices.Delete(log.moves[tenant], lastIndex-2*rollbackCount, lastIndex)
}

// GetSummary returns the statistics of a group's operations so far.
func (log *Log) GetSummary(group GroupIndex) Summary {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getStatistics(group).GetSummary()
}

// Close writes the remaining operations. It is idempotent.
func (log *Log) Close() error {
	log.closeOnce.Do(func() {
		close(log.queue)
		log.closeErr = <-log.done
	})
	return log.closeErr
}

// ForEach calls visit for every operation of a closed log, in no particular order.
func (log *Log) ForEach(visit func(Operation)) error {
	entries, err := os.ReadDir(log.directory)
	if err != nil {
		return fmt.Errorf("list history files: %w", err)
	}
	for _, entry := range entries {
		if err := readOperations(filepath.Join(log.directory, entry.Name()), visit); err != nil {
			return err
		}
	}
	return nil
}

func (log *Log) getStatistics(group GroupIndex) *Statistics {
	if log.statistics[group] == nil {
		log.statistics[group] = NewStatistics()
	}
	return log.statistics[group]
}

func (log *Log) getPath(table TableIndex) string {
	return filepath.Join(log.directory, fmt.Sprintf("table-%d.v1", table))
}

// writeQueue drains the queue even after an error, so that no client blocks.
func (log *Log) writeQueue() error {
	const flushSize = 32 << 10
	buffers := map[TableIndex][]byte{}
	var err error
	for operation := range log.queue {
		log.mutex.Lock()
		log.getStatistics(operation.Group).Add(operation)
		log.mutex.Unlock()
		if err != nil {
			continue
		}
		var buffer []byte
		buffer, err = binary.Append(buffers[operation.Table], binary.LittleEndian, &operation)
		if len(buffer) >= flushSize {
			err = appendToFile(log.getPath(operation.Table), buffer)
			buffer = buffer[:0]
		}
		buffers[operation.Table] = buffer
	}
	for table, buffer := range buffers {
		err = errors.Join(err, appendToFile(log.getPath(table), buffer))
	}
	return err
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// readOperations treats a missing file as a table without operations.
func readOperations(path string, visit func(Operation)) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read history: %w", err)
	}
	defer func() { _ = file.Close() }()
	reader := bufio.NewReaderSize(file, 1<<16)
	for {
		var operation Operation
		if err := binary.Read(reader, binary.LittleEndian, &operation); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		visit(operation)
	}
}
