package preflight

import (
	"context"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/tile"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// addTiledLoads adds to plan's tables what a mover would choose now. It decides again when it reaches each table.
func (r *run) addTiledLoads(ctx context.Context, plan *cellshiftv1.Plan) error {
	if slices.ContainsFunc(plan.GetProblems(), (*problem).GetBlocking) { // The cells' tables may not correspond.
		return nil
	}
	tables := map[string]*transfer.Table{}
	catalog := transfer.NewCatalog(r.SourceSchema, r.TargetSchema, r.Tenant)
	catalog.SetMapping(r.mapping)
	for _, table := range catalog.Owned {
		tables[table.GetName()] = table
	}
	for _, size := range plan.GetTables() {
		tiles, err := tile.PlanTable(ctx, tile.Request{Source: r.Source, Target: r.Target, Table: tables[size.GetTable()], RowCount: size.GetRows(), MaxSpillBytes: r.MaxSpillBytes})
		if err != nil {
			return err
		}
		if tiles != nil {
			size.TiledLoad = &cellshiftv1.TiledLoad{
				Segments: int32(tiles.SegmentCount), TilesPerSegment: int32(tiles.TileCount), SpillBytes: tiles.SpillBytes,
				RandomIndexes: tiles.RandomIndexes, PageAccessesPerRow: tiles.TiledCost, DirectPageAccessesPerRow: tiles.DirectCost,
			}
		}
	}
	return nil
}
