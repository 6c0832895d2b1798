// Package consumers finds other tools' logical replication slots. A consumer that merges several cells would apply the
// deletion of a tenant's copy to the tenant's only rows, and a slot does not show what its consumer does.
package consumers

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Remedy lifts the refusal of a Slot.
const Remedy = "make sure that the consumer keeps one copy for each cell, or skips the replication origins cellshift_*; " +
	"then add the slot to allowed_logical_slots in the tenancy file, and run `cellshift tenancy apply`"

// Slot is a logical slot of a cell's database that is not under allowed_logical_slots.
type Slot struct {
	Cell domain.CellName
	Name string
}

// Describe returns the reason for the refusal.
func (slot Slot) Describe() string {
	return fmt.Sprintf("logical replication slot %s on cell %s receives the deletion of a tenant's copy, so a consumer that merges the cells would lose the tenant's rows", slot.Name, slot.Cell)
}

// GetDeclaration returns the line that accepts the slot.
func (slot Slot) GetDeclaration() tenancy.Declaration {
	return tenancy.NewListDeclaration(tenancy.AllowedLogicalSlotsKey, slot.Name, "The consumer keeps one copy for each cell, or skips the replication origins cellshift_*.")
}

// ListUndeclaredSlots includes a slot that is still being created.
func ListUndeclaredSlots(ctx context.Context, querier pg.Querier, cell domain.CellName, schema *tenancy.Schema) (slots []Slot, err error) {
	rows, _ := querier.Query(ctx, `SELECT slot_name::text FROM pg_replication_slots
		WHERE database = current_database() AND NOT starts_with(slot_name, 'cellshift_') ORDER BY 1`) // ForEachRow reports the error.
	var name string
	if _, err := pgx.ForEachRow(rows, []any{&name}, func() error {
		if !schema.AllowedLogicalSlots.Matches(name) {
			slots = append(slots, Slot{cell, name})
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list the replication slots of cell %s: %w", cell, err)
	}
	return slots, nil
}

// CheckSlots fails if the cell has an undeclared slot. After a transaction's first write the check is exact for that
// transaction: the creation of a later slot waits for it to end, and decodes nothing of it.
func CheckSlots(ctx context.Context, querier pg.Querier, cell domain.CellName, schema *tenancy.Schema) error {
	slots, err := ListUndeclaredSlots(ctx, querier, cell, schema)
	if err != nil || len(slots) == 0 {
		return err
	}
	return fmt.Errorf("%s; remedy: %s", slots[0].Describe(), Remedy)
}
