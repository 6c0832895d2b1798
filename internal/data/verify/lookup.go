package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// lookupPageSize is the number of keys in one query on the source.
const lookupPageSize = 2000

// LookUpTargetRows visits each key of the target's rows in fromSQL whose rows differ on the source.
// Unlike ListDifferences, it reads no other row of the source, and so suits a target that is incomplete.
func (pair Pair) LookUpTargetRows(ctx context.Context, table *transfer.Table, fromSQL string, visit func(changelog.Key, DifferenceKind) error) error {
	var targetErr, err error
	page := map[changelog.Key]checksum{}
	for row := range pair.Target.listChecksums(ctx, table, table.Target, fromSQL, &targetErr) {
		page[changelog.NewKey(row.values...)] = row.checksum
		if len(page) < lookupPageSize {
			continue
		}
		if err = pair.lookUpPage(ctx, table, page, visit); err != nil {
			break
		}
		clear(page)
	}
	if err = errors.Join(err, targetErr); err == nil && len(page) > 0 {
		err = pair.lookUpPage(ctx, table, page, visit)
	}
	if err != nil {
		return fmt.Errorf("look up the target's rows of %s: %w", table.GetName(), err)
	}
	return nil
}

func (pair Pair) lookUpPage(ctx context.Context, table *transfer.Table, page map[changelog.Key]checksum, visit func(changelog.Key, DifferenceKind) error) error {
	keys := slices.Sorted(maps.Keys(page))
	fromSQL := table.Source.GetOwnedKeysSQL(keys)
	if table.Source.IsAssigned { // A source that does not export the tenant has released its shared rows.
		fromSQL = table.Source.GetKeysSQL(keys)
	}
	found, err := pair.Source.getKeyChecksums(ctx, table, table.Source, fromSQL, keys)
	// After a migration of only one cell, the source's type can lack one of the keys.
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && pgerrcode.IsDataException(serverError.Code) {
		found, err = nil, nil
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		switch key := keys[index]; {
		case found[key].rowCount == 0:
			err = visit(key, DifferenceExtra)
		case found[key].rowCount < page[key].rowCount:
			err = visit(key, DifferenceSurplus)
		case found[key] != page[key]:
			err = visit(key, DifferenceChanged)
		}
	}
	return err
}
