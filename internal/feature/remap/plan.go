package remap

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	maxSafeInteger = 1<<53 - 1
	// The headroom is for IDs above the highest visible one: those of open transactions, and those
	// that the application assigns during the move, which is the rule in a table with no sequence share.
	minSharedHeadroom   = 10_000
	minUnsharedHeadroom = 100_000_000
	headroomDivisor     = 16
)

// Move names the two cells of a move, with a session and the schema of each.
type Move struct {
	Tenant                     domain.TenantKey
	SourceName                 domain.CellName
	Source, Target             *pgx.Conn
	SourceSchema, TargetSchema *tenancy.Schema
}

// keyRange describes the IDs of one key column that are not from a share.
type keyRange struct {
	id columnID
	// ceiling is the highest value below all shares that every referencing column can hold.
	ceiling               int64
	hasIDRange            bool
	sourceLow, sourceHigh *int64
	targetLow, targetHigh *int64
}

func chooseShifts(ctx context.Context, move Move, graph columnGraph) (map[columnID]shift, error) {
	ranges, err := readKeyRanges(ctx, move, graph)
	if err != nil {
		return nil, fmt.Errorf("read key ranges: %w", err)
	}
	reservations, err := listReservations(ctx, move.Target)
	if err != nil {
		return nil, err
	}
	shifts := map[columnID]shift{}
	for _, current := range ranges {
		shifts[current.id], err = current.chooseShift(move.SourceName, reservations[current.id])
		if err != nil {
			return nil, err
		}
		// A restored source learns from the owner, by key, which of its shared rows have left.
		if shifts[current.id].offset != 0 && move.SourceSchema.GetTable(current.id.table).IsAssigned {
			return nil, fmt.Errorf("%w: table %s is shared, so its keys must be equal on all cells; if they do not collide, remove its `remap: true`", ErrImpossible, current.id.table)
		}
	}
	return shifts, nil
}

func readKeyRanges(ctx context.Context, move Move, graph columnGraph) ([]*keyRange, error) {
	sourceBases, err := idrange.ListIDRangeBases(ctx, move.Source)
	if err != nil {
		return nil, err
	}
	targetBases, err := idrange.ListIDRangeBases(ctx, move.Target)
	if err != nil {
		return nil, err
	}
	var ranges []*keyRange
	sourceBatch, targetBatch := &pgx.Batch{}, &pgx.Batch{}
	for _, table := range move.SourceSchema.Tables {
		candidates := table.ListRemappableColumns()
		if len(candidates) == 0 || move.TargetSchema.GetTable(table.Name) == nil {
			continue
		}
		// The other integer columns of a composite key are, for example, partition keys.
		column := candidates[max(0, slices.IndexFunc(candidates, func(column tenancy.Column) bool { return column.Name == "id" }))]
		for _, candidate := range candidates {
			if _, hasIDRange := sourceBases[idrange.Column{Table: table.Name, Name: candidate.Name}]; hasIDRange {
				column = candidate
			}
		}
		current := &keyRange{id: columnID{table.Name, column.Name}}
		current.ceiling = min(graph.getValueLimit(current.id), maxSafeInteger)
		shared := idrange.Column{Table: table.Name, Name: column.Name}
		if base := max(sourceBases[shared], targetBases[shared]); base > 0 {
			current.ceiling, current.hasIDRange = min(current.ceiling, base), true
		}
		sql := pg.FormatSQL("SELECT min(@column@)::int8, max(@column@)::int8 FROM @table@ WHERE @column@ BETWEEN @low@ AND @high@", pg.Operands{
			"column": column.Quote(), "table": table.GetRelation(), "low": fmt.Sprint(-maxSafeInteger), "high": fmt.Sprint(current.ceiling),
		})
		sourceBatch.Queue(sql).QueryRow(func(row pgx.Row) error { return row.Scan(&current.sourceLow, &current.sourceHigh) })
		targetBatch.Queue(sql).QueryRow(func(row pgx.Row) error { return row.Scan(&current.targetLow, &current.targetHigh) })
		ranges = append(ranges, current)
	}
	if err := move.Source.SendBatch(ctx, sourceBatch).Close(); err != nil {
		return nil, err
	}
	return ranges, move.Target.SendBatch(ctx, targetBatch).Close()
}

// chooseShift covers the IDs of all of the source's tenants. They differ from each other, so later
// moves from the same cell use the same shift, and need no further room on the target.
func (r *keyRange) chooseShift(sourceName domain.CellName, reservations []reservation) (shift, error) {
	if r.sourceLow == nil || r.targetLow == nil {
		return shift{}, nil
	}
	low, high := *r.sourceLow, *r.sourceHigh
	isOverlapping := low <= *r.targetHigh && *r.targetLow <= high
	used, minHeadroom := max(high, *r.targetHigh), int64(minUnsharedHeadroom)
	if r.hasIDRange {
		minHeadroom = minSharedHeadroom
	}
	headroom := min(max(minHeadroom, (high-low)/headroomDivisor), (r.ceiling-used)/headroomDivisor)
	used += headroom
	for _, reserved := range reservations {
		end := reserved.last + reserved.offset
		if reserved.sourceName == sourceName && reserved.first <= low && high <= reserved.last && end <= r.ceiling {
			return reserved.shift, nil
		}
		used = max(used, end)
		isOverlapping = isOverlapping || low <= end && reserved.first+reserved.offset <= high
	}
	if !isOverlapping && r.hasIDRange {
		return shift{}, nil
	}

	// A round offset leaves the old ID readable in the new one.
	minOffset := used + 1 - low
	for unit := int64(math.Pow10(int(math.Log10(float64(high + headroom - low + 1))))); unit >= 1; unit /= 10 {
		if chosen := (shift{low, high + headroom, (minOffset + unit - 1) / unit * unit}); chosen.last+chosen.offset <= r.ceiling {
			return chosen, nil
		}
	}
	if !isOverlapping {
		return shift{}, nil
	}
	return shift{}, fmt.Errorf("%w: the %d IDs from %d to %d of %s do not fit between %d, the highest one in use, and %d",
		ErrImpossible, high-low+1, low, high, r.id, used, r.ceiling)
}
