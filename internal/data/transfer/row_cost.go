package transfer

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// An update in place takes more statements than a replacement, and four more round trips. So a table's keys are updated only if their
// replacement would write about this many bytes. The figures are in journal/update-in-place.md.
const (
	minUpdatedBytes       = 8 << 10
	minUrgentUpdatedBytes = 64 << 10
)

// indexCostsSQL yields the bytes of one entry in each index of a table, or of its most expensive partition. An entry of a plain B-tree
// or hash index is one WAL record. Any other can take milliseconds, as in HNSW, and counts as $1 bytes.
const indexCostsSQL = `SELECT coalesce(pg_partition_root(indrelid)::oid, indrelid), max(byte_count) FROM (
		SELECT indrelid, sum(CASE WHEN amname IN ('btree', 'hash') AND indexprs IS NULL THEN 80 ELSE $1::int END) AS byte_count
		FROM pg_index JOIN pg_class index_class ON index_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam WHERE indrelid >= 16384 GROUP BY indrelid
	) leaves GROUP BY 1`

// indexCostsMaxAge bounds the time for which a new index is ignored. Only a unique one restarts the job.
const indexCostsMaxAge = time.Minute

// rowCost estimates what the replacement of one row of a table writes. It is made of counts, so that a cell's load does not change the choice.
type rowCost struct {
	// rowBytes is the largest mean size of the rows of a transfer. An update in place yields no sample, so it never falls.
	rowBytes   atomic.Int64
	indexBytes atomic.Int64
}

func (cost *rowCost) recordRows(sent digest) {
	if mean := sent.byteCount / max(1, sent.rowCount); mean > cost.rowBytes.Load() {
		cost.rowBytes.Store(mean)
	}
}

func (cost *rowCost) hasExpensiveIndex() bool { return cost.indexBytes.Load() >= minUrgentUpdatedBytes }

func (cost *rowCost) favoursUpdate(keyCount int, priority Priority) bool {
	byteCount := int64(keyCount) * (cost.rowBytes.Load() + cost.indexBytes.Load())
	return byteCount >= minUrgentUpdatedBytes || byteCount >= minUpdatedBytes && priority != PriorityUrgent
}

// refreshIndexCosts reads the indexes of target, unless it has within indexCostsMaxAge.
func (catalog *Catalog) refreshIndexCosts(ctx context.Context, target *pg.Pool) error {
	if readAt := catalog.indexCostsReadAt.Load(); readAt != nil && time.Since(*readAt) < indexCostsMaxAge {
		return nil
	}
	costs := map[uint32]int64{}
	if err := target.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, indexCostsSQL, minUrgentUpdatedBytes)
		var tableOID uint32
		var byteCount int64
		_, err := pgx.ForEachRow(rows, []any{&tableOID, &byteCount}, func() error {
			costs[tableOID] = byteCount
			return nil
		})
		return err
	}); err != nil {
		return fmt.Errorf("read the indexes of the target: %w", err)
	}
	for _, table := range catalog.Owned {
		table.cost.indexBytes.Store(costs[table.Target.OID])
	}
	catalog.indexCostsReadAt.Store(new(time.Now()))
	return nil
}
