package changelog

import (
	"bytes"
	"cmp"
	"compress/flate"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// A row of the spool holds one change, so that the repeated changes of a hot key coalesce. That costs about 500 bytes of WAL, which
// the slot retains until the whole transaction is read. So the changes of a bulk write are stored in bundles, at a few bytes each.
const (
	// minBundledCount changes are a bulk write, however they were logged. It exceeds the changes that a busy tenant's ordinary traffic logs within maxEntryAge.
	minBundledCount = 50_000
	bundleSize      = 10_000
	// bundlePrefix starts a bundle, and is no Kind.
	bundlePrefix = '*'
)

// encodeSpoolRows returns the values of the spool's rows for changes, with bundles if isBulk. A bundle stays in the spool while one
// of its changes is deferred, so it has only changes of KindRow, which are deferred only for a chunk's copy.
func encodeSpoolRows(changes []Change, isBulk bool) (rows [][]byte, err error) {
	var bundled []Change
	for _, change := range changes {
		if change.Kind == KindRow && isBulk {
			bundled = append(bundled, change)
		} else {
			rows = append(rows, change.encode())
		}
	}
	slices.SortFunc(bundled, func(left, right Change) int {
		return cmp.Or(cmp.Compare(left.TableOID, right.TableOID), cmp.Compare(left.Key, right.Key))
	})
	for _, bundle := range divideByWeight(bundled, bundleSize) {
		row := bytes.NewBuffer([]byte{bundlePrefix})
		compressor, err := flate.NewWriter(row, flate.BestSpeed)
		if err == nil {
			err = errors.Join(gob.NewEncoder(compressor).Encode(sliceutil.Map(bundle, Change.encode)), compressor.Close())
		}
		if err != nil {
			return nil, fmt.Errorf("encode a bundle of %d changes: %w", len(bundle), err)
		}
		// The spool merges equal rows. The suffix, which the decoder does not read, keeps a bundle from standing for other writes of its keys.
		rows = append(rows, append(row.Bytes(), rand.Text()...))
	}
	return rows, nil
}

// divideByWeight returns consecutive parts of changes whose weights reach maxWeight only with their last change.
func divideByWeight(changes []Change, maxWeight int) (parts [][]Change) {
	first, weight := 0, 0
	for index, change := range changes {
		if weight += change.getWeight(); weight >= maxWeight || index == len(changes)-1 {
			parts, first, weight = append(parts, changes[first:index+1]), index+1, 0
		}
	}
	return parts
}

// The key of a table without a unique one can have a whole text. Beyond maxPlainKeyBytes, each weightBytes of it count as a change.
const (
	maxPlainKeyBytes = 256
	weightBytes      = 16
)

func (change Change) getWeight() int { return max(1, (len(change.Key)-maxPlainKeyBytes)/weightBytes) }

func isBundle(row []byte) bool { return len(row) > 0 && row[0] == bundlePrefix }

// decodeSpoolRow returns the changes of a result of encodeSpoolRows.
func decodeSpoolRow(row []byte) ([]Change, error) {
	encodedChanges := [][]byte{row}
	if isBundle(row) {
		encodedChanges = nil
		if err := gob.NewDecoder(flate.NewReader(bytes.NewReader(row[1:]))).Decode(&encodedChanges); err != nil {
			return nil, fmt.Errorf("decode a bundle of changes: %w", err)
		}
	}
	changes := make([]Change, len(encodedChanges))
	for index, encoded := range encodedChanges {
		change, transactionID, ok := parseChange(string(encoded))
		parsedID, err := strconv.ParseUint(transactionID, 10, 32)
		if err != nil || !ok {
			return nil, fmt.Errorf("change %q is malformed", encoded)
		}
		change.TransactionID = uint32(parsedID)
		changes[index] = change
	}
	return changes, nil
}
