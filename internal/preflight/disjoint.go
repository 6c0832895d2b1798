package preflight

import (
	"context"
	"fmt"
	"math"

	"github.com/cellshift/cellshift/internal/pg"
)

// maxSeekCount allows for several alternating ranges, as sequence shares produce, before the
// keys are taken to be interleaved.
const maxSeekCount = 16

// proveDisjoint reports whether the leading integer columns of the two indexes, over all tenants,
// have no common value. Each cell in turn seeks the lowest value that is not below the other's,
// which generalises a comparison of minimum and maximum to any number of ranges.
func (c *comparison) proveDisjoint(ctx context.Context, current session) (bool, error) {
	sql := pg.FormatSQL(`SELECT min(@alias@.@column@)::int8 FROM @table@ AS @alias@ WHERE @alias@.@column@ >= $1::int8 AND @condition@`, pg.Operands{
		"alias": rowAlias, "column": c.target.expressions[0], "table": c.target.relation, "condition": joinConditions(c.target.predicate),
	})
	cursor, conn, otherConn := int64(math.MinInt64), current.target, current.source
	for range maxSeekCount {
		var next *int64
		if err := conn.QueryRow(ctx, sql, cursor).Scan(&next); err != nil {
			return false, fmt.Errorf("read the index on %s of %s: %w", c.target.expressions[0], c.target.table.Name, err)
		}
		if next == nil || *next == cursor {
			return next == nil, nil
		}
		cursor, conn, otherConn = *next, otherConn, conn
	}
	return false, nil
}
