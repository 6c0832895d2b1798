package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ListImmutableKeys returns those of keys whose rows the source has, if the move copies all rows of table.
func (applier *Applier) ListImmutableKeys(ctx context.Context, table *Table, keys []changelog.Key) ([]changelog.Key, error) {
	source := table.Source
	if !source.CopiesAllRows() {
		return nil, nil
	}
	return queryKeys(ctx, applier.Source, "SELECT DISTINCT "+source.GetKeySQL(source.Key)+" "+source.getOwnedKeysSQL(keys))
}

// ListRangeKeys returns the keys of all source rows of table in keyRange.
func (applier *Applier) ListRangeKeys(ctx context.Context, table *Table, keyRange Range) ([]changelog.Key, error) {
	return queryKeys(ctx, applier.Source, "SELECT DISTINCT "+table.Source.GetKeySQL(table.Source.Key)+" "+table.Source.GetTableRangeSQL(keyRange))
}

// CopyImmutableRows gives the target the source's rows with keys, and returns the number of those that it lacked.
func (applier *Applier) CopyImmutableRows(ctx context.Context, table *Table, keys []changelog.Key) (missingCount int, err error) {
	target := table.Target
	for page := range slices.Chunk(keys, sharedPageSize) {
		present, err := queryKeys(ctx, applier.Target, "SELECT "+target.GetKeySQL(target.Key)+" "+target.getFromSQL(target.getKeyPredicate(target.Key, page)))
		slices.Sort(present)
		missing := slices.DeleteFunc(slices.Clone(page), func(key changelog.Key) bool {
			_, isPresent := slices.BinarySearch(present, key)
			return isPresent
		})
		if err == nil && len(present) > 0 {
			err = applier.acceptPresentRows(ctx, table, target.Key, present)
			if IsCollision(err) && applier.immutableCollisions.tryDefer() {
				err = nil
			}
		}
		if err == nil && len(missing) > 0 {
			err = applier.insertImmutableRows(ctx, table, missing)
		}
		if err != nil {
			return 0, fmt.Errorf("copy the rows of %s: %w", table.GetName(), err)
		}
		missingCount += len(missing)
	}
	return missingCount, nil
}

// describeImmutableRemedy completes the message of a collision in a shared table.
func describeImmutableRemedy(table *Table) string {
	const remedy = "choose another target, or start again with --on-collision isolate"
	if !table.Source.CopiesAllRows() {
		return remedy
	}
	return remedy + "; or if the tenant needs only the rows that it references, write under tables: `" + table.Source.FormatReferencedCopyRule() + "`"
}

// insertImmutableRows fails if the target has a row's unique value under another key, since neither row can be changed.
func (applier *Applier) insertImmutableRows(ctx context.Context, table *Table, keys []changelog.Key) error {
	const maxListedKeys = 100
	colliding, err := applier.insertRowsWithoutCollision(ctx, table, keys)
	if err != nil || len(colliding) == 0 || applier.immutableCollisions.tryDefer() {
		return err
	}
	listed := sliceutil.Map(colliding[:min(len(colliding), maxListedKeys)], changelog.Key.GetValues)
	return fmt.Errorf("%w: collision: the target has the unique values of %d rows under other keys, such as %v; %s", ErrUnmovable, len(colliding), listed, describeImmutableRemedy(table))
}

func (applier *Applier) insertRowsWithoutCollision(ctx context.Context, table *Table, keys []changelog.Key) (colliding []changelog.Key, err error) {
	err = applier.insertSharedRows(ctx, table, table.Source.Key, keys)
	if _, isCollision := errors.AsType[*collisionError](err); !isCollision {
		return nil, err
	}
	if len(keys) == 1 {
		return keys, nil
	}
	if colliding, err = applier.insertRowsWithoutCollision(ctx, table, keys[:len(keys)/2]); err != nil {
		return nil, err
	}
	others, err := applier.insertRowsWithoutCollision(ctx, table, keys[len(keys)/2:])
	return slices.Concat(colliding, others), err
}

// requireEqualRows fails if the target has a row of its own, with other values, whose keyColumns have one of keys.
// It ignores the columns that a reference's `compare` omits.
func (applier *Applier) requireEqualRows(ctx context.Context, table *Table, keyColumns []tenancy.Column, keys []changelog.Key) error {
	if !table.Source.KeyIsUnique {
		return nil
	}
	columns := slices.DeleteFunc(slices.Clone(table.copyColumns), func(column tenancy.Column) bool {
		return slices.ContainsFunc(table.Source.ReferencedBy, func(reference *tenancy.Reference) bool { return !slices.Contains(reference.ComparedColumns, column) })
	})
	getDigestsSQL := func(side Side, predicate string) string {
		return fmt.Sprintf("SELECT encode(sha256(convert_to(ROW(%s)::text, 'SQL_ASCII')), 'hex') || %s %s",
			JoinColumns(columns, side.GetValueSQL), side.GetKeySQL(keyColumns), side.getFromSQL(side.getKeyPredicate(keyColumns, keys)+" AND "+predicate))
	}
	stored, err := queryKeys(ctx, applier.Target, getDigestsSQL(table.Target, "NOT "+table.Target.getCopiedPredicate(Alias)))
	if err != nil || len(stored) == 0 {
		return err
	}
	expected, err := queryKeys(ctx, applier.Source, getDigestsSQL(table.Source, "true"))
	slices.Sort(expected)
	for _, row := range stored {
		if _, isEqual := slices.BinarySearch(expected, row); !isEqual && err == nil {
			return &collisionError{tableName: table.GetName(), ownerSQL: "NULL", error: fmt.Errorf("%w: collision: the target has another row with the key %v; if the differing columns do not matter, omit them with `compare` under references; or %s",
				ErrUnmovable, row.GetValues()[1:], describeImmutableRemedy(table))}
		}
	}
	return err
}
