package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// ListCreatedKeys returns those of keys whose immutable rows the tenant has created. It may reference them only after the move.
func (applier *Applier) ListCreatedKeys(ctx context.Context, table *Table, keys []changelog.Key) ([]changelog.Key, error) {
	source := table.Source
	if source.Sharing != tenancy.SharingImmutable {
		return nil, nil
	}
	return queryKeys(ctx, applier.Source, fmt.Sprintf("SELECT DISTINCT %s %s AND %s = %s", source.GetKeySQL(source.Key), source.getOwnedKeysSQL(keys),
		source.GetCreatorExpression(source.GetAssignmentKey(Alias), source.Tenant), pg.QuoteLiteral(source.Tenant)))
}

// CopyCreatedRows gives the target the rows of a result of ListCreatedKeys, and their creator.
func (applier *Applier) CopyCreatedRows(ctx context.Context, table *Table, created []changelog.Key) error {
	target := table.Target
	for page := range slices.Chunk(created, sharedPageSize) {
		rowsSQL := target.getFromSQL(target.getKeyPredicate(target.Key, page))
		present, err := queryKeys(ctx, applier.Target, "SELECT "+target.GetKeySQL(target.Key)+" "+rowsSQL)
		slices.Sort(present)
		missing := slices.DeleteFunc(slices.Clone(page), func(key changelog.Key) bool {
			_, isPresent := slices.BinarySearch(present, key)
			return isPresent
		})
		if err == nil && len(present) > 0 {
			if err = applier.acceptPresentRows(ctx, table, target.Key, present); IsCollision(err) && applier.createdRowCollisions.tryDefer() {
				err = nil
			}
		}
		if err == nil && len(missing) > 0 {
			err = applier.insertCreatedRows(ctx, table, missing)
		}
		if err == nil {
			err = applier.UseTarget(ctx, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, target.GetRecordCreatorSQL(target.Tenant, Alias, rowsSQL))
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("copy the rows of %s that the tenant has created: %w", table.GetName(), err)
		}
	}
	return nil
}

// insertCreatedRows fails if the target has a row's unique value under another key, since neither row can be changed.
func (applier *Applier) insertCreatedRows(ctx context.Context, table *Table, keys []changelog.Key) error {
	const maxListedKeys = 100
	colliding, err := applier.insertRowsWithoutCollision(ctx, table, keys)
	if err != nil || len(colliding) == 0 || applier.createdRowCollisions.tryDefer() {
		return err
	}
	listed := sliceutil.Map(colliding[:min(len(colliding), maxListedKeys)], changelog.Key.GetValues)
	return fmt.Errorf("%w: collision: the target has the unique values of %d rows under other keys, such as %v; choose another target, or, if the tenant does not need those rows, delete their keys from cellshift.row_creator on the source",
		ErrUnmovable, len(colliding), listed)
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
			return &collisionError{tableName: table.GetName(), ownerSQL: "NULL", error: fmt.Errorf("%w: collision: the target has another row with the key %v; start again with --on-collision isolate, or, if the tenant does not need its row, delete that key from cellshift.row_creator on the source",
				ErrUnmovable, row.GetValues()[1:])}
		}
	}
	return err
}

// copyAllCreatedRows is CopyCreatedRows for every immutable row of table that the tenant has created.
func (applier *Applier) copyAllCreatedRows(ctx context.Context, table *Table) error {
	return applier.VisitCreatedKeys(ctx, table, func(created []changelog.Key) error { return applier.CopyCreatedRows(ctx, table, created) })
}

// VisitCreatedKeys visits, in pages, the keys of all immutable rows of table that the tenant has created.
func (applier *Applier) VisitCreatedKeys(ctx context.Context, table *Table, visit func([]changelog.Key) error) error {
	recorded := changelog.Set{}
	err := applier.Source.Use(ctx, func(conn *pgx.Conn) error {
		return ForEachKey(ctx, conn, "SELECT array_replace(key, NULL, '') "+table.Source.GetCreatorRecordsSQL(table.Source.Tenant), func(key changelog.Key) error {
			recorded.Add(changelog.Change{Kind: changelog.KindRow, TableOID: table.Source.OID, Key: key})
			return nil
		})
	})
	if err == nil { // A migration can have changed the key since.
		err = applier.RemoveInvalidChanges(ctx, recorded)
	}
	if err != nil {
		return fmt.Errorf("list the rows of %s that the tenant has created: %w", table.GetName(), err)
	}
	_, keys := applier.Catalog.GroupKeys(recorded)
	for page := range slices.Chunk(keys[table], sharedPageSize) {
		created, err := applier.ListCreatedKeys(ctx, table, page)
		if err == nil && len(created) > 0 {
			err = visit(created)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
