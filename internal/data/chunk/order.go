package chunk

import (
	"context"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// maxUnindexedPartCount bounds the scans of a table that has no index for its ranges, since each range then reads all of the tenant's rows.
	maxUnindexedPartCount = 32
	// maxOrderCount bounds the samples of one table.
	maxOrderCount = 4
)

// rangeIndexColumnsSQL lists the columns of table $1 for which an index finds a range: its first one, or the one that follows column $2.
const rangeIndexColumnsSQL = `
	SELECT a.attname::text FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_am m ON m.oid = c.relam
		JOIN pg_attribute a ON a.attrelid = i.indrelid AND (a.attnum = i.indkey[0]
			OR i.indnkeyatts > 1 AND a.attnum = i.indkey[1] AND i.indkey[0] = (SELECT attnum FROM pg_attribute WHERE attrelid = i.indrelid AND attname = $2))
	WHERE i.indrelid = $1 AND i.indisvalid AND i.indpred IS NULL AND m.amname IN ('btree', 'brin')`

// rowOrder is an order by which a range can be divided.
type rowOrder struct {
	// columnName is as transfer.Range.Column.
	columnName   string
	maxPartCount int64
}

// listOrders returns the orders that can divide whole, best first. A multiset is divided by one column of its key,
// so that the rows which a round replaces together are in one chunk.
func (planner planner) listOrders(ctx context.Context, querier pg.Querier, whole transfer.Range) ([]rowOrder, error) {
	table := planner.table
	if table.KeyIsUnique {
		if slices.ContainsFunc(table.Key, planner.isUnordered) {
			return nil, nil
		}
		return []rowOrder{{maxPartCount: math.MaxInt32}}, nil
	}
	tenantColumnName := ""
	if len(table.Parents) == 0 && len(table.OwnerColumns) == 1 && !table.IsAssigned {
		tenantColumnName = table.OwnerColumns[0].Name
	}
	rows, _ := querier.Query(ctx, rangeIndexColumnsSQL, pgx.QueryExecModeExec, table.OID, tenantColumnName)
	indexedNames, err := pgx.CollectRows(rows, pgx.RowTo[string])
	var orders []rowOrder
	for _, column := range table.Key {
		switch {
		case column.Name == tenantColumnName || planner.isUnordered(column) || !isRangeType(column) || whole.Column != "" && whole.Column != column.Name:
		case slices.Contains(indexedNames, column.Name):
			orders = append(orders, rowOrder{columnName: column.Name, maxPartCount: math.MaxInt32})
		case whole.Column == "":
			orders = append(orders, rowOrder{columnName: column.Name, maxPartCount: maxUnindexedPartCount})
		}
	}
	slices.SortStableFunc(orders, func(left, right rowOrder) int {
		return sliceutil.CompareBooleans(left.maxPartCount == maxUnindexedPartCount, right.maxPartCount == maxUnindexedPartCount)
	})
	return orders[:min(len(orders), maxOrderCount)], err
}

// isOrderedByCollation is false only for the common types that are known not to be.
func isOrderedByCollation(column tenancy.Column) bool {
	return !slices.Contains([]string{"smallint", "integer", "bigint", "numeric", "uuid", "bytea", "boolean", "date",
		"timestamp with time zone", "timestamp without time zone"}, column.GetBaseType())
}

// isRangeType reports whether the column's type has an order and short values.
func isRangeType(column tenancy.Column) bool {
	return !isOrderedByCollation(column) || column.GetBaseType() == "text" || column.GetBaseType() == "character varying"
}
