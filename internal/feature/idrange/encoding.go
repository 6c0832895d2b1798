package idrange

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
)

// maxPlainAllocationsBytes is the size above which the ledger's JSON is compressed. etcd refuses a request above 1.5 MiB.
const maxPlainAllocationsBytes = 256 << 10

func encodeAllocations(current *allocationTable) ([]byte, error) {
	plain, err := json.Marshal(current)
	if err != nil || len(plain) <= maxPlainAllocationsBytes {
		return plain, err
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(plain)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

// decodeAllocations leaves current unchanged if stored is empty.
func decodeAllocations(stored []byte, current *allocationTable) error {
	switch {
	case len(stored) == 0:
		return nil
	case stored[0] == '{':
		return json.Unmarshal(stored, current)
	}
	reader, err := gzip.NewReader(bytes.NewReader(stored))
	if err != nil {
		return err
	}
	var plain bytes.Buffer
	// Reading to the end verifies the checksum.
	if _, err := plain.ReadFrom(reader); err != nil {
		return err
	}
	return json.Unmarshal(plain.Bytes(), current)
}
