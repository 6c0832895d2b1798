package refcheck

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// sampledRowCount bounds the rows of one table, and the referrers of one reference, that a sample reads.
const sampledRowCount = 1000

// cellScan checks ranges of the tenant's tables on one cell.
type cellScan struct {
	Referrers
	// outgoing is nil if the scan only searches for referrers.
	outgoing   *Checker
	limiter    Limiter
	isSampled  bool
	chunkBytes int64
	sizes      map[tenancy.TableName]chunk.TableSize
	searches   map[*tenancy.Reference]searchPlan
}

// part is one range of a table on the scan's cell.
type part struct {
	side     transfer.Side
	keyRange transfer.Range
}

func (scan *cellScan) getChunkBytes() int64 { return cmp.Or(scan.chunkBytes, chunk.DefaultChunkBytes) }

func (scan *cellScan) listOutgoingReferences(table *tenancy.Table) []*tenancy.Reference {
	if scan.outgoing == nil {
		return nil
	}
	return scan.outgoing.listOutgoingReferences(table)
}

// selectRows returns the FROM and WHERE clauses of the tenant's rows in a part, or of their sample.
func (scan *cellScan) selectRows(current part) string {
	fromSQL := current.side.GetRangeSQL(current.keyRange)
	if scan.isSampled {
		return limitRows(current.side.GetStoredColumnsSQL(alias), fromSQL, sampledRowCount)
	}
	return fromSQL
}

// limitRows returns the FROM and WHERE clauses of the first rows of fromSQL. With a plain LIMIT, the planner would scan a large table in the hope of early matches.
func limitRows(columnsSQL, fromSQL string, rowCount int64) string {
	return fmt.Sprintf("FROM (WITH selected AS MATERIALIZED (SELECT %s %s) TABLE selected LIMIT %d) %s WHERE true", columnsSQL, fromSQL, rowCount, alias)
}

// checkTenant divides the tables into ranges of its own, and checks those.
func (scan *cellScan) checkTenant(ctx context.Context, findings *Findings) error {
	tables := slices.DeleteFunc(slices.Clone(scan.Cell.Schema.Tables), func(table *tenancy.Table) bool {
		return table.Kind != tenancy.KindOwned || len(scan.listOutgoingReferences(table))+len(scan.ListReferences(table))+len(scan.listSearchedReferences(table)) == 0
	})
	parts, tableSizes := make([][]part, len(tables)), make([]chunk.TableSize, len(tables))
	var tasks []task
	for index, table := range tables {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			parts[index], tableSizes[index], err = scan.planParts(ctx, transfer.Side{Table: table, Tenant: scan.Tenant})
			return err
		})
	}
	if err := runTasks(ctx, transfer.PriorityNormal, tasks); err != nil {
		return err
	}
	sizes := map[tenancy.TableName]chunk.TableSize{}
	var groups [][]part
	var small []part
	for index, table := range tables {
		sizes[table.Name] = tableSizes[index]
		if len(parts[index]) == 1 {
			small = append(small, parts[index]...)
		} else {
			groups = slices.AppendSeq(groups, slices.Chunk(parts[index], 1))
		}
	}
	if err := scan.planSearches(ctx, sizes); err != nil {
		return err
	}
	return runTasks(ctx, transfer.PriorityNormal, sliceutil.Map(slices.AppendSeq(groups, slices.Chunk(small, statementsPerScript)), func(group []part) task {
		return func(ctx context.Context) error { return scan.checkParts(ctx, group, findings) }
	}))
}

// planParts divides a sampled table only by its partitions, and returns the first and the last group of those.
func (scan *cellScan) planParts(ctx context.Context, side transfer.Side) (parts []part, size chunk.TableSize, err error) {
	ranges, chunkBytes := []transfer.Range{{}}, scan.getChunkBytes()
	if scan.isSampled {
		chunkBytes = math.MaxInt64
	}
	if side.GetEstimatedBytes() > chunkBytes || side.HasManyPartitions() {
		err = scan.limiter(ctx, func() (err error) {
			ranges, size.RowCount, err = chunk.PlanRanges(ctx, scan.Cell.Pool, side, chunkBytes)
			return err
		})
	}
	if scan.isSampled && len(ranges) > 2 {
		ranges = slices.Delete(ranges, 1, len(ranges)-1)
	}
	size.ChunkCount = chunk.CountSizedRanges(ranges)
	return sliceutil.Map(ranges, func(keyRange transfer.Range) part { return part{side, keyRange} }), size, err
}

// dividePart divides the rows of all tenants in whole.
func (scan *cellScan) dividePart(ctx context.Context, whole part) (parts []part, err error) {
	err = scan.limiter(ctx, func() error {
		ranges, err := chunk.DivideTableRange(ctx, scan.Cell.Pool, whole.side, whole.keyRange, scan.getChunkBytes())
		parts = sliceutil.Map(ranges, func(keyRange transfer.Range) part { return part{whole.side, keyRange} })
		return err
	})
	return parts, err
}

// checkParts reads each part once, in one round trip. Only a reference that this cannot clear takes a statement of its own.
func (scan *cellScan) checkParts(ctx context.Context, parts []part, findings *Findings) error {
	filters := slices.DeleteFunc(sliceutil.Map(parts, scan.newFilter), (*filter).isEmpty)
	var selections []selection
	var queries []referrerQuery
	for pending := [][]*filter{filters}; len(filters) > 0 && len(pending) > 0; pending = pending[1:] {
		var results [][]resultRow
		if err := scan.limiter(ctx, func() (err error) {
			results, err = scan.Cell.runScript(ctx, "", sliceutil.Map(pending[0], scan.getFilterSQL))
			return err
		}); err != nil {
			return err
		}
		for index, current := range pending[0] {
			result := current.parseResult(results[index][0])
			if result.isTruncated {
				divided, err := scan.divideFilter(ctx, current)
				if err != nil {
					return err
				}
				pending = slices.AppendSeq(pending, slices.Chunk(divided, 1))
				continue
			}
			for _, reference := range result.outgoing {
				selections = append(selections, selection{reference: reference, fromSQL: scan.selectRows(current.part)})
			}
			for _, reference := range result.childSearches {
				queries = append(queries, scan.newChildQuery(reference, current.part))
			}
			for _, reference := range current.parentSearches {
				if result.hasOwnedRows || scan.searches[reference].partCount == 0 {
					added, err := scan.listParentQueries(ctx, reference, current.part)
					if err != nil {
						return err
					}
					queries = append(queries, added...)
				}
			}
		}
	}
	for group := range slices.Chunk(selections, statementsPerScript) {
		if err := scan.limiter(ctx, func() error { return scan.outgoing.checkSelections(ctx, "", group, findings) }); err != nil {
			return err
		}
	}
	for group := range slices.Chunk(queries, statementsPerScript) {
		if err := scan.limiter(ctx, func() error { return scan.runQueries(ctx, "", group, findings) }); err != nil {
			return err
		}
	}
	return nil
}

// divideFilter replaces a filter whose range has too many rows of other tenants.
func (scan *cellScan) divideFilter(ctx context.Context, whole *filter) ([]*filter, error) {
	parts, err := scan.dividePart(ctx, whole.part)
	filters := []*filter{{part: whole.part, outgoing: whole.outgoing, parentSearches: whole.parentSearches}}
	for _, current := range parts {
		filters = append(filters, &filter{part: current, childSearches: whole.childSearches})
	}
	return slices.DeleteFunc(filters, (*filter).isEmpty), err
}
