package global

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// A migration runs on every cell, so the rows that it inserts on a replica usually repeat the home's, apart from their volatile columns.
// They can also derive from that cell's tenants, and then have no counterpart on the home.

// replaceMigratedRows marks keys as changed. It fails if that would make a tenant's reference name another row.
func (batch *batch) replaceMigratedRows(ctx context.Context, table *table, keys []rowKey) (err error) {
	if len(keys) == 0 {
		return nil
	}
	isNaturalKey := func(candidate column) bool {
		return candidate.IsUnique && !candidate.IsVolatile && !table.isKeyColumn(candidate)
	}
	// NULL identifies no row, so a row without another natural key must be equal in all stable columns.
	anonymous := keys
	if natural := table.withColumns(isNaturalKey); len(natural.columns) > 0 {
		anonymous, err = queryTexts(ctx, batch.replica, natural.selectByReference(table.replica, parentAlias,
			joinItems(natural.columns, " AND ", func(part column) string { return parentAlias + "." + pg.QuoteIdentifier(part.Name) + " IS NULL" })), keys)
	}
	if err != nil {
		return err
	}
	unrelated, err := batch.listReplacedKeys(ctx, table.withColumns(func(candidate column) bool { return table.isKeyColumn(candidate) || isNaturalKey(candidate) }), keys)
	if err == nil && len(anonymous) > 0 {
		var differing []rowKey
		differing, err = batch.listReplacedKeys(ctx, table.withColumns(func(candidate column) bool { return table.isKeyColumn(candidate) || !candidate.IsVolatile }), anonymous)
		unrelated = slices.Compact(slices.Sorted(slices.Values(append(unrelated, differing...))))
	}
	if err != nil {
		return err
	}
	table.markChanged(keys)
	err = batch.requireUnreferenced(ctx, table, unrelated,
		"a migration has given one key to different rows on this cell and on the home, and they are referenced through the %s; make them equal, or give one of each pair another key")
	if err == nil && len(unrelated) > 0 && (table.isReferenced() || len(table.foreignKeys) > 0) && table.replica.IsMigrationOpen {
		// A later statement of the migration can still reference those keys.
		return fmt.Errorf("the open migration and the home have given the keys %s to different rows; replication continues when the migration ends", formatSamples(unrelated))
	}
	return err
}

// discardSurplusRows marks keys, which only the replica has, as changed, unless the open migration can still need their rows.
func (batch *batch) discardSurplusRows(ctx context.Context, table *table, keys []rowKey) error {
	if len(keys) == 0 {
		return nil
	}
	// The modification remains, and starts another comparison after the migration.
	var isPostponed bool
	err := batch.replica.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.global_modification, cellshift.open_migration WHERE relation = $1::oid)`, table.replica.OID).Scan(&isPostponed)
	if !isPostponed {
		table.markChanged(keys)
		return err
	}
	for _, key := range keys {
		delete(table.changed, key)
	}
	return nil
}

// resolveCreatedRows takes the keys that only the replica has in a table that a migration has created. It marks those with a counterpart
// on the home as changed. It returns the others for the home, if a unique index shows that they are no duplicates, and otherwise fails.
func (batch *batch) resolveCreatedRows(ctx context.Context, table *table, keys []rowKey) (merged []rowKey, err error) {
	table.markChanged(keys)
	keys = slices.DeleteFunc(slices.Clone(keys), func(key rowKey) bool { return strings.Contains(table.operations[key], "D") })
	stable := table.withColumns(func(candidate column) bool { return !candidate.IsVolatile })
	if keys, err = batch.listUnmatchedKeys(ctx, stable, keys); err != nil {
		return nil, err
	}
	if merged, err = batch.listUnmatchedKeys(ctx, stable.withColumns(func(candidate column) bool { return candidate.IsUnique }), keys); err != nil {
		return nil, err
	}
	if len(merged) < len(keys) {
		return nil, newConflictError(keys, "a migration has inserted rows on cell %s that have no counterpart on the home; insert them on the home, or delete them on that cell", batch.Replica.Name)
	}
	return merged, nil
}

// listUnmatchedKeys returns, sorted, those of keys for whose row the home has no equal one in the columns of view. Each of the home's rows matches once.
func (batch *batch) listUnmatchedKeys(ctx context.Context, view *table, keys []rowKey) ([]rowKey, error) {
	if len(view.columns) == 0 || len(keys) == 0 {
		return nil, nil
	}
	keysByDigest := map[string][]rowKey{}
	var keyDigest, rowDigest string
	var key rowKey
	rows, _ := batch.replica.Query(ctx, view.formatSQL(view.replica, digestsSQL+"@input@ JOIN @relation@ cellshift_row ON @matches_key@"), pgx.QueryExecModeExec, keys) // ForEachRow reports the error.
	if _, err := pgx.ForEachRow(rows, []any{&keyDigest, &key, &rowDigest}, func() error {
		keysByDigest[rowDigest] = append(keysByDigest[rowDigest], key)
		return nil
	}); err != nil {
		return nil, err
	}
	rows, _ = batch.home.Query(ctx, view.formatSQL(view.home, digestsSQL+"@relation@ cellshift_row"), pgx.QueryExecModeExec) // ForEachRow reports the error.
	_, err := pgx.ForEachRow(rows, []any{&keyDigest, &key, &rowDigest}, func() error {
		if unmatched := keysByDigest[rowDigest]; len(unmatched) > 0 {
			keysByDigest[rowDigest] = unmatched[1:]
		}
		return nil
	})
	return slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(keysByDigest))...))), err
}

func (table *table) markChanged(keys []rowKey) {
	for _, key := range keys {
		table.changed[key] = true
	}
}
