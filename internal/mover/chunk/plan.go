// Package chunk divides a tenant's tables into key ranges, called chunks, and tracks
// each chunk from its copy to its verification. The record of a chunk lives on the target
// and commits with its rows, so a crash loses only the chunks in flight.
package chunk

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// DefaultChunkBytes keeps a chunk's snapshot, and the changes that wait for it, below a second.
	DefaultChunkBytes = 16 << 20
	// samplesPerChunk is the number of sampled rows between two chunk boundaries.
	samplesPerChunk = 200
	defaultRowBytes = 512
)

// PlanRanges returns ranges that cover the whole key space of a table, each holding about
// chunkBytes of the tenant's rows, and the estimated number of those rows if there are several.
func PlanRanges(ctx context.Context, pool *pg.Pool, table transfer.Side, chunkBytes int64) (ranges []transfer.Range, rowCount int64, err error) {
	ranges = []transfer.Range{{}}
	// Without a unique index, each range would scan the table.
	if !table.KeyIsUnique || table.GetEstimatedBytes() <= chunkBytes {
		return ranges, 0, nil
	}
	chunkRows := getChunkRowCount(table, chunkBytes)
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		// A sample reads a share of the whole table, which a small tenant does not justify.
		var isLarge bool
		err := conn.QueryRow(ctx, fmt.Sprintf("SELECT EXISTS (SELECT %s OFFSET %d)", table.GetRangeSQL(transfer.Range{}), chunkRows), pgx.QueryExecModeExec).Scan(&isLarge)
		if err != nil || !isLarge {
			return err
		}
		key := transfer.JoinColumns(table.Key, func(column tenancy.Column) string { return transfer.Alias + "." + column.Quote() })
		return transfer.ForEachKey(ctx, conn, fmt.Sprintf(`SELECT bound FROM (
				SELECT %s AS bound, row_number() OVER (ORDER BY %s) AS position FROM %s %s TABLESAMPLE SYSTEM (%g) WHERE %s = %s
			) sample WHERE position %% %d = 0 ORDER BY position`,
			table.GetKeySQL(table.Key), key, table.GetRelation(), transfer.Alias, 100*float64(samplesPerChunk)/float64(chunkRows),
			table.GetOwnerExpression(transfer.Alias), pg.QuoteLiteral(table.Tenant), samplesPerChunk),
			func(bound changelog.Key) error {
				ranges[len(ranges)-1].Upper = bound.GetValues()
				ranges = append(ranges, transfer.Range{Lower: bound.GetValues()})
				return nil
			})
	})
	if err != nil {
		return nil, 0, fmt.Errorf("plan chunks of %s: %w", table.Name, err)
	}
	return ranges, estimateRowCount(table, chunkBytes, len(ranges)), nil
}

func getRowBytes(table transfer.Side) int64 {
	if table.GetEstimatedRows() <= 0 {
		return defaultRowBytes
	}
	return max(1, table.GetEstimatedBytes()/table.GetEstimatedRows())
}

func getChunkRowCount(table transfer.Side, chunkBytes int64) int64 {
	return max(samplesPerChunk, chunkBytes/getRowBytes(table))
}

// estimateRowCount returns the tenant's rows in a table of chunkCount chunks, or 0 for a single chunk.
func estimateRowCount(table transfer.Side, chunkBytes int64, chunkCount int) int64 {
	if chunkCount <= 1 {
		return 0
	}
	chunkRows := getChunkRowCount(table, chunkBytes)
	return int64(chunkCount)*chunkRows - chunkRows/2
}
