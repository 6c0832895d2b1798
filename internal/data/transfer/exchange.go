package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// If two moving tenants have exchanged unique values or parent rows, the round of each collides
// with the other's copy. So a round that fails in this way first releases what its own tenant has given up.

// maxBisectionCount bounds the colliding transfers of one releaseOutdatedValues that are divided.
const maxBisectionCount = 64

// releaseOutdatedValues applies as many as possible of the transfers' keys that the target has, and evicts the rows of the others.
func (applier *Applier) releaseOutdatedValues(ctx context.Context, snapshot pg.SnapshotID, markerSQL string, transfers [][]item) error {
	var pending []item
	for _, whole := range slices.Concat(transfers...) {
		for _, part := range whole.divideNullableKeys() {
			side := part.table.Target
			present, err := queryKeys(ctx, applier.Target, "SELECT DISTINCT "+side.GetKeySQL(side.Key)+" "+side.getImportedKeysSQL(part.keys))
			if err != nil {
				return fmt.Errorf("list the outdated rows of %s: %w", part.table.GetName(), err)
			}
			if len(present) > 0 {
				pending = append(pending, item{table: part.table, keys: present})
			}
		}
	}
	for bisectionCount := 0; len(pending) > 0; pending = pending[1:] {
		table, keys := pending[0].table, pending[0].keys
		err := applier.runResolvingConflicts(ctx, transfer{snapshot: snapshot, items: pending[:1], markerSQL: markerSQL})
		switch {
		case !IsBlockedByOtherMove(err):
		case len(keys) > 1 && bisectionCount < maxBisectionCount:
			bisectionCount++
			pending, err = append(pending, item{table: table, keys: keys[:len(keys)/2]}, item{table: table, keys: keys[len(keys)/2:]}), nil
		default:
			err = applier.evictRows(ctx, table, keys, markerSQL)
		}
		if err != nil {
			return fmt.Errorf("release the outdated values of %s: %w", table.GetName(), err)
		}
	}
	return nil
}

// EvictRows is evictRows outside a round. The keys' chunks must be unverified, since no marker is recorded.
func (applier *Applier) EvictRows(ctx context.Context, table *Table, keys []changelog.Key) error {
	defer applier.mayHaveRemovedEdges.Store(true)
	return applier.evictRows(ctx, table, keys, "")
}

// evictRows deletes the target's rows with keys. It spools the keys first, because a key from a listing is not in the log.
func (applier *Applier) evictRows(ctx context.Context, table *Table, keys []changelog.Key, markerSQL string) error {
	if err := applier.spoolEvictedKeys(ctx, nil, table, "", keys); err != nil {
		return err
	}
	side := table.Target
	return applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		if err := conn.PgConn().Exec(ctx, side.GetDeleteSQL(side.getImportedKeysSQL(keys), "")+";"+side.getRemovedEdgesSQL()+side.GetReferrerCheckSQL()+markerSQL).Close(); err != nil {
			return err
		}
		return side.CheckDeletionTriggers(ctx, conn)
	})
}

// IsBlockedByOtherMove reports whether err is a collision with the outdated copy of another tenant of the source.
func IsBlockedByOtherMove(err error) bool {
	return errors.Is(err, errOutdatedCopy) || errors.Is(err, ErrClaimedKey)
}

// DeleteChildlessParentKeys is DeleteParentKeys for the keys that no row of the target has or names. No transfer may be in progress.
func (applier *Applier) DeleteChildlessParentKeys(ctx context.Context) error {
	for _, table := range applier.Catalog.Owned {
		for _, column := range table.Target.getParentColumns() {
			if err := applier.UseTarget(ctx, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, table.Target.getDeleteChildlessKeysSQL(column))
				return err
			}); err != nil {
				return fmt.Errorf("release the unused parent keys of %s: %w", table.GetName(), err)
			}
		}
	}
	return nil
}

func (side Side) getDeleteChildlessKeysSQL(column tenancy.Column) string {
	isChildless := "NOT EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = " + pg.QuoteLiteral(side.Tenant) + ")"
	for _, link := range side.Children {
		if link.ParentColumn.Name == column.Name {
			isChildless += fmt.Sprintf(" AND NOT EXISTS (SELECT FROM %s c WHERE %s)", link.Child.GetRelation(), link.GetJoinCondition("c", "absent"))
		}
	}
	return pg.FormatSQL(`DELETE FROM cellshift.detached_parent WHERE ctid = ANY (ARRAY(SELECT cellshift_location FROM (
		SELECT d.ctid AS cellshift_location, @value@ AS @column@ FROM cellshift.detached_parent d
		WHERE @is_recorded@ AND d.parent_column = @column_name@ AND NOT @is_present@ OFFSET 0) absent WHERE @is_childless@))`, pg.Operands{
		"value": castText("d.key", column), "column": column.Quote(), "column_name": pg.QuoteLiteral(column.Name),
		"is_recorded": side.getCheckpointPredicate("d"), "is_present": side.getPresenceSQL(column, "true"), "is_childless": isChildless,
	})
}
