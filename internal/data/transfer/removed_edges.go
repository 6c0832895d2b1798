package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// A stale row on the target is found through its ancestors there. So a transfer that leaves rows below a parent
// which is absent, or has another edge, adds that parent's key to cellshift.removed_edge in its own transaction.

const insertEdgeSQL = "INSERT INTO cellshift.removed_edge (tenant, relation, parent_column, key, is_tentative) "

// getEdgeRecordSQL returns a statement that records the column key of fromSQL, whose rows are called d.
func (side Side) getEdgeRecordSQL(columnName, fromSQL string, isTentative bool) string {
	return fmt.Sprintf("%sSELECT DISTINCT %s, %s, %s, d.key, %t FROM %s", insertEdgeSQL, pg.QuoteLiteral(side.Tenant), pg.QuoteLiteral(side.Name.String()), pg.QuoteLiteral(columnName), isTentative, fromSQL)
}

// getRemovedEdgesSQL returns the statements that record the edges which the transaction's GetDeleteSQL statements have removed, and which it has not inserted again.
func (side Side) getRemovedEdgesSQL() (script string) {
	for _, column := range side.getParentColumns() {
		arrays, names, isSameEdge := side.getDeletedValuesSQL(column)+"::text[]", "key", "true"
		for index, owner := range side.OwnerColumns {
			arrays, names = arrays+", "+side.getDeletedValuesSQL(owner)+"::text[]", fmt.Sprintf("%s, owner_%d", names, index)
			isSameEdge += fmt.Sprintf(` AND p.%s::text COLLATE "C" IS NOT DISTINCT FROM d.owner_%d`, owner.Quote(), index)
		}
		script += side.getEdgeRecordSQL(column.Name, fmt.Sprintf("unnest(%s) d(%s) WHERE d.key IS NOT NULL AND NOT %s;", arrays, names, side.getPresenceSQL(column, isSameEdge)), false)
	}
	return script
}

// getPresenceSQL returns the condition that the table has the row p which the recorded key d names, and that it satisfies predicate.
func (side Side) getPresenceSQL(column tenancy.Column, predicate string) string {
	return fmt.Sprintf("EXISTS (SELECT FROM %s p WHERE %s AND %s OFFSET 0)", side.GetRelation(), column.GetComparison("p", "=", "d.key::"+column.GetBaseType()), predicate)
}

// parentKeysSQL selects the recorded keys of tenant $1 in the tables $2.
const parentKeysSQL = "FROM cellshift.detached_parent WHERE tenant = $1 AND relation = ANY ($2)"

// RecordDetachedParents replaces the tentative records by one for each key in cellshift.detached_parent, to which a purge and an earlier release add too.
func (applier *Applier) RecordDetachedParents(ctx context.Context) error {
	applier.mayHaveRemovedEdges.Store(true)
	return applier.executeOnParentKeys(ctx, "WITH replaced AS (DELETE FROM cellshift.removed_edge WHERE tenant = $1 AND is_tentative) "+
		insertEdgeSQL+"SELECT tenant, relation, parent_column, key, true "+parentKeysSQL)
}

// DeleteParentKeys ends the claims on absent parents. The target must have no row below one, and no transfer may be in progress.
// It does nothing after a cascade, whose keys only the next run lists.
func (applier *Applier) DeleteParentKeys(ctx context.Context) error {
	return applier.executeOnParentKeys(ctx, "DELETE "+parentKeysSQL+" AND NOT EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = $1)")
}

func (applier *Applier) executeOnParentKeys(ctx context.Context, statement string) error {
	return applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, statement, applier.Lease.Tenant, sliceutil.Map(applier.Catalog.Owned, (*Table).GetName))
		return err
	})
}

// ReadRemovedEdges deletes the records with appliedIDs, and confirms or deletes the tentative records of copiedTables.
// It returns up to limit of the others, as changes of KindDescendants. It takes no round trip if no transfer can have added a record.
func (applier *Applier) ReadRemovedEdges(ctx context.Context, appliedIDs []int64, copiedTables []*Table, limit int) (ids []int64, edges changelog.Set, err error) {
	if !applier.mayHaveRemovedEdges.Swap(false) {
		return nil, nil, nil
	}
	tenant, edges := applier.Lease.Tenant, changelog.Set{}
	err = applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, `SELECT name FROM unnest($2::text[]) name WHERE EXISTS (
			SELECT FROM cellshift.removed_edge WHERE tenant = $1 AND is_tentative AND relation = name OFFSET 0)`, tenant, sliceutil.Map(copiedTables, (*Table).GetName))
		tentativeNames, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return err
		}
		var queries pgx.Batch
		queries.Queue(fence.GetLeaseCheckSQL(applier.Lease))
		// Only a custom plan hashes appliedIDs.
		queries.Queue("SELECT set_config('synchronous_commit', 'off', true), set_config('plan_cache_mode', 'force_custom_plan', true)")
		queries.Queue("DELETE FROM cellshift.removed_edge WHERE id = ANY ($1)", appliedIDs)
		for _, table := range copiedTables {
			if slices.Contains(tentativeNames, table.GetName()) {
				table.Target.queueConfirmations(&queries)
			}
		}
		queries.Queue("SELECT id, relation, parent_column, key FROM cellshift.removed_edge WHERE tenant = $1 AND NOT is_tentative LIMIT $2", tenant, limit).Query(func(rows pgx.Rows) error {
			var id int64
			var relation, columnName, key string
			_, err := pgx.ForEachRow(rows, []any{&id, &relation, &columnName, &key}, func() error {
				ids = append(ids, id)
				if table := applier.Catalog.ownedByName[relation]; table != nil {
					column, _ := table.Target.GetColumn(columnName)
					sourceKey := table.Target.keyMapping.MapValue(table.Target.Name, column, key) // A mapping is its own inverse.
					edges.Add(changelog.Change{Kind: changelog.KindDescendants, TableOID: table.Source.OID, Key: changelog.NewKey(columnName, sourceKey)})
				}
				return nil
			})
			return err
		})
		return conn.SendBatch(ctx, &queries).Close()
	})
	if err != nil {
		return nil, nil, fmt.Errorf("read cellshift.removed_edge: %w", err)
	}
	if len(ids) > 0 || len(copiedTables) < len(applier.Catalog.Owned) {
		applier.mayHaveRemovedEdges.Store(true)
	}
	return ids, edges, applier.RemoveInvalidChanges(ctx, edges)
}

// queueConfirmations replaces the table's tentative records by confirmed ones for the keys that are absent.
func (side Side) queueConfirmations(queries *pgx.Batch) {
	for _, column := range side.getParentColumns() {
		queries.Queue(fmt.Sprintf("WITH tentative AS (DELETE FROM cellshift.removed_edge d WHERE %s AND parent_column = %s AND is_tentative RETURNING key) %s",
			side.getCheckpointPredicate("d"), pg.QuoteLiteral(column.Name), side.getEdgeRecordSQL(column.Name, "tentative d WHERE NOT "+side.getPresenceSQL(column, "true"), false)))
	}
}
