package verify

import (
	"context"
	"errors"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// KeyVersion identifies the content of one key's rows on both cells.
type KeyVersion struct{ source, target checksum }

// GetKeyVersions returns the version of each of keys, which lie in keyRange.
func (pair Pair) GetKeyVersions(ctx context.Context, table *transfer.Table, keyRange transfer.Range, keys []changelog.Key) (map[changelog.Key]KeyVersion, error) {
	source, sourceErr := pair.Source.getKeyChecksums(ctx, table, table.Source, table.Source.GetRangeSQL(keyRange), keys)
	target, targetErr := pair.Target.getKeyChecksums(ctx, table, table.Target, table.Target.GetRangeSQL(keyRange), keys)
	versions := make(map[changelog.Key]KeyVersion, len(keys))
	for _, key := range keys {
		versions[key] = KeyVersion{source: source[key], target: target[key]}
	}
	return versions, errors.Join(sourceErr, targetErr)
}

func (view View) getKeyChecksums(ctx context.Context, table *transfer.Table, side transfer.Side, fromSQL string, keys []changelog.Key) (checksums map[changelog.Key]checksum, err error) {
	checksums = make(map[changelog.Key]checksum, len(keys))
	for _, key := range keys {
		checksums[key] = checksum{}
	}
	for row := range view.listChecksums(ctx, table, side, fromSQL, &err) {
		key := changelog.NewKey(row.values...)
		if _, isSelected := checksums[key]; isSelected {
			checksums[key] = row.checksum
		}
	}
	return checksums, err
}
