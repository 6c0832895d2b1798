package tile

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// sampleRowCount gives each of 32 slices about 125 rows, and so an error of 9%.
	sampleRowCount = 4000
	// Two rows are far apart if more than farFraction of the sample lies between them. Of two random rows, 77% are.
	farFraction = 0.125
	// An index is random if more than minFarPairFraction of the rows that are neighbours in it are far apart in the heap.
	minFarPairFraction = 0.38
	// minDistinctFraction excludes an index with few different keys. In any order, it appends to one page for each.
	minDistinctFraction = 0.25
)

// keySample has an index's keys of the sampled rows.
type keySample [][]byte

type randomIndex struct {
	index
	// pageCount is the part of the index that the load touches.
	pageCount float64
	// sample is sorted.
	sample keySample
}

// classifyIndexes returns the random indexes, and adds the ascending ones to load.
func (request Request) classifyIndexes(ctx context.Context, indexes []index, load *load) (random []randomIndex, err error) {
	table := request.Table
	isOwnedSQL := table.Source.GetOwnerExpression(transfer.Alias) + " = " + pg.QuoteLiteral(table.Source.Tenant)
	tenantSamples, err := request.readSamples(ctx, request.Source, table.Source, indexes, isOwnedSQL, request.RowCount)
	if err != nil {
		return nil, err
	}
	residentSamples, err := request.readSamples(ctx, request.Target, table.Target, indexes, "true", table.Target.GetEstimatedRows())
	for position := 0; err == nil && position < len(indexes); position++ {
		index, sample := indexes[position], tenantSamples[position]
		sorted := keySample(slices.SortedFunc(slices.Values(sample), bytes.Compare))
		if len(sample) == 0 || float64(len(slices.CompactFunc(slices.Clone(sorted), bytes.Equal))) < minDistinctFraction*float64(len(sample)) {
			continue
		}
		// An index that starts with the tenant's key, or with IDs of the source, has the residents' entries elsewhere.
		pageCount := index.tenantPages + index.residentPages*residentSamples[position].getFractionBetween(sorted[0], sorted[len(sorted)-1])
		if sample.isRandom() {
			random = append(random, randomIndex{index: index, pageCount: pageCount, sample: sorted})
		} else {
			load.ascendingPages = append(load.ascendingPages, pageCount)
		}
	}
	return random, err
}

// readSamples returns, for each of indexes, the keys of about sampleRowCount of the rowCount rows that satisfy predicate, in physical order.
func (request Request) readSamples(ctx context.Context, pool *pg.Pool, side transfer.Side, indexes []index, predicate string, rowCount int64) ([]keySample, error) {
	columns, format := request.Table.ListCopyColumns(), int16(pgtype.TextFormatCode)
	if request.Table.IsCopiedInBinary() {
		format = pgtype.BinaryFormatCode
	}
	values := slices.Repeat([]string{"NULL::text"}, len(columns))
	for _, index := range indexes {
		for _, field := range index.key {
			values[field.position] = side.GetValueSQL(columns[field.position])
		}
	}
	// The limit bounds the scan of a table that was never analyzed.
	query := fmt.Sprintf("SELECT %s FROM %s %s TABLESAMPLE SYSTEM (%g) WHERE %s LIMIT %d", strings.Join(values, ", "), side.GetRelation(), transfer.Alias,
		100*float64(sampleRowCount)/float64(max(sampleRowCount, rowCount)), predicate, 10*sampleRowCount)
	samples := make([]keySample, len(indexes))
	return samples, pool.Use(ctx, func(conn *pgx.Conn) error {
		result := conn.PgConn().ExecParams(ctx, query, nil, nil, nil, []int16{format})
		for result.NextRow() {
			for position, index := range indexes {
				samples[position] = append(samples[position], index.key.appendKey(nil, result.Values()))
			}
		}
		_, err := result.Close()
		return err
	})
}

// isRandom requires a sample in physical order.
func (sample keySample) isRandom() bool {
	positions := make([]int, len(sample))
	for position := range positions {
		positions[position] = position
	}
	slices.SortStableFunc(positions, func(left, right int) int { return bytes.Compare(sample[left], sample[right]) })
	farPairCount := 0
	for rank := 1; rank < len(positions); rank++ {
		if distance := positions[rank] - positions[rank-1]; float64(max(distance, -distance)) > farFraction*float64(len(sample)) {
			farPairCount++
		}
	}
	return float64(farPairCount) > minFarPairFraction*float64(len(sample))
}

func (sample keySample) getFractionBetween(lowest, highest []byte) float64 {
	count := 0
	for _, key := range sample {
		if bytes.Compare(lowest, key) <= 0 && bytes.Compare(key, highest) <= 0 {
			count++
		}
	}
	return float64(count) / float64(max(1, len(sample)))
}

// getQuantiles returns the bounds between sliceCount equal parts of a sorted sample.
func (sample keySample) getQuantiles(sliceCount int) (bounds [][]byte) {
	for slice := 1; slice < sliceCount; slice++ {
		bounds = append(bounds, sample[slice*len(sample)/sliceCount])
	}
	return bounds
}
