// Package consumers finds other tools' logical replication slots. A consumer that merges several cells would apply the
// deletion of a tenant's copy to the tenant's only rows, and a slot does not show what its consumer does.
package consumers

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/replorigin"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// perCellSuffix ends an entry of allowed_logical_slots whose consumers keep one copy for each cell, and so need no replication origins.
const perCellSuffix = ": per cell"

// Slot is a logical slot of a cell's database that allowed_logical_slots does not accept.
type Slot struct {
	Cell domain.CellName
	Name string
	// LacksOrigins is true if Cellshift's role cannot mark its writes on the cell.
	LacksOrigins bool
}

// Describe returns the reason for the refusal.
func (slot Slot) Describe() string {
	deletion := "the deletion of a tenant's copy"
	if slot.LacksOrigins {
		deletion += " without a replication origin"
	}
	return fmt.Sprintf("logical replication slot %s on cell %s receives %s, so a consumer that merges the cells would lose the tenant's rows", slot.Name, slot.Cell, deletion)
}

// DescribeRemedy returns what lifts the refusal.
func (slot Slot) DescribeRemedy() string {
	if slot.LacksOrigins {
		return fmt.Sprintf("grant Cellshift's role EXECUTE on %s, and restart the movers; or if the consumer keeps one copy for each cell, "+
			"add %q to allowed_logical_slots in the tenancy file, and run `cellshift tenancy apply`", replorigin.OriginFunctions, slot.Name+perCellSuffix)
	}
	return "make sure that the consumer keeps one copy for each cell, or skips the replication origins cellshift_*; " +
		"then add the slot to allowed_logical_slots in the tenancy file, and run `cellshift tenancy apply`"
}

// GetDeclaration returns the line that accepts the slot.
func (slot Slot) GetDeclaration() tenancy.Declaration {
	if slot.LacksOrigins {
		return tenancy.NewListDeclaration(tenancy.AllowedLogicalSlotsKey, slot.Name+perCellSuffix, "The consumer keeps one copy for each cell.")
	}
	return tenancy.NewListDeclaration(tenancy.AllowedLogicalSlotsKey, slot.Name, "The consumer keeps one copy for each cell, or skips the replication origins cellshift_*.")
}

// ListUndeclaredSlots includes a slot that is still being created.
func ListUndeclaredSlots(ctx context.Context, querier pg.Querier, cell domain.CellName, schema *tenancy.Schema) (slots []Slot, err error) {
	rows, _ := querier.Query(ctx, `SELECT slot_name::text FROM pg_replication_slots
		WHERE database = current_database() AND NOT starts_with(slot_name, 'cellshift_') ORDER BY 1`) // CollectRows reports the error.
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("list the replication slots of cell %s: %w", cell, err)
	}
	names = slices.DeleteFunc(names, selectPerCellPatterns(schema.AllowedLogicalSlots).Matches)
	if len(names) == 0 {
		return nil, nil
	}
	canUseOrigins, err := replorigin.CanUseOrigins(ctx, querier)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !canUseOrigins || !schema.AllowedLogicalSlots.Matches(name) {
			slots = append(slots, Slot{Cell: cell, Name: name, LacksOrigins: !canUseOrigins})
		}
	}
	return slots, nil
}

// selectPerCellPatterns returns those of patterns that end with perCellSuffix, without it.
func selectPerCellPatterns(patterns tenancy.Patterns) (selected tenancy.Patterns) {
	for _, pattern := range patterns {
		if slotPattern, isPerCell := strings.CutSuffix(pattern, perCellSuffix); isPerCell {
			selected = append(selected, slotPattern)
		}
	}
	return selected
}

// CheckSlots fails if the cell has an undeclared slot. After a transaction's first write the check is exact for that
// transaction: the creation of a later slot waits for it to end, and decodes nothing of it.
func CheckSlots(ctx context.Context, querier pg.Querier, cell domain.CellName, schema *tenancy.Schema) error {
	slots, err := ListUndeclaredSlots(ctx, querier, cell, schema)
	if err != nil || len(slots) == 0 {
		return err
	}
	return fmt.Errorf("%s; remedy: %s", slots[0].Describe(), slots[0].DescribeRemedy())
}
