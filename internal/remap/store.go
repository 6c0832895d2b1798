package remap

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// reservation is a range of the target that a move has shifted IDs into.
type reservation struct {
	shift
	sourceName domain.CellName
}

// Reserve returns the mapping of the import that lease names. The first call chooses it and stores
// it in the target's cellshift.key_mapping; later calls, also of other movers, read it from there.
func Reserve(ctx context.Context, move Move, lease fence.Lease) (*Mapping, error) {
	graph := newColumnGraph(move.SourceSchema)
	return storeMapping(ctx, move, lease, graph, func() (map[columnID]shift, error) { return chooseShifts(ctx, move, graph) })
}

// ReserveInverse is Reserve for a reverse job or a revert. It undoes the mapping, if any, of the move that
// brought the tenant to the source, because the target's retained copy has the original keys.
func ReserveInverse(ctx context.Context, move Move, lease fence.Lease) (*Mapping, error) {
	return storeMapping(ctx, move, lease, newColumnGraph(move.SourceSchema), func() (map[columnID]shift, error) {
		return readInverseShifts(ctx, move, lease.Epoch)
	})
}

// PlanInverse returns the mapping that ReserveInverse would choose at the route's epoch, and changes nothing.
func PlanInverse(ctx context.Context, move Move, epoch domain.Epoch) (*Mapping, error) {
	shifts, err := readInverseShifts(ctx, move, epoch)
	if err != nil || len(shifts) == 0 {
		return nil, err
	}
	return newColumnGraph(move.SourceSchema).buildMapping(shifts)
}

func readInverseShifts(ctx context.Context, move Move, epoch domain.Epoch) (map[columnID]shift, error) {
	shifts, err := readShifts(ctx, move.Source, move.Tenant, epoch)
	for id, forward := range shifts {
		shifts[id] = forward.invert()
	}
	return shifts, err
}

// Load returns the stored mapping of the import, if an earlier job left one, and chooses none.
func Load(ctx context.Context, move Move, lease fence.Lease) (*Mapping, error) {
	shifts, err := readShifts(ctx, move.Target, move.Tenant, lease.Epoch+1)
	if err != nil || len(shifts) == 0 {
		return nil, err
	}
	return newColumnGraph(move.SourceSchema).buildMapping(shifts)
}

// Discard deletes the mapping of an import that has ended without a cutover.
func Discard(ctx context.Context, target pg.Querier, lease fence.Lease) error {
	_, err := target.Exec(ctx, `DELETE FROM cellshift.key_mapping WHERE tenant = $1 AND epoch = $2`, lease.Tenant, lease.Epoch+1)
	if err != nil {
		return fmt.Errorf("delete key mapping: %w", err)
	}
	return nil
}

func storeMapping(ctx context.Context, move Move, lease fence.Lease, graph columnGraph, choose func() (map[columnID]shift, error)) (mapping *Mapping, err error) {
	// The table lock serialises the reservations of concurrent moves; the timeout frees it if this process is paused.
	begin := "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '30s';" + fence.GetLeaseCheckSQL(lease) + "; LOCK cellshift.key_mapping IN EXCLUSIVE MODE"
	err = pgx.BeginTxFunc(ctx, move.Target, pgx.TxOptions{BeginQuery: begin}, func(tx pgx.Tx) error {
		shifts, err := readShifts(ctx, tx, move.Tenant, lease.Epoch+1)
		if err != nil {
			return err
		}
		batch := &pgx.Batch{}
		if len(shifts) == 0 {
			if shifts, err = choose(); err != nil {
				return err
			}
			for id, chosen := range shifts {
				batch.Queue(`INSERT INTO cellshift.key_mapping (tenant, epoch, source_cell, table_schema, table_name, column_name, first_id, last_id, id_offset)
					VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)`,
					move.Tenant, lease.Epoch+1, move.SourceName, id.table.Schema, id.table.Name, id.name, chosen.first, chosen.last, chosen.offset)
			}
		}
		if mapping, err = graph.buildMapping(shifts); err != nil {
			return err
		}
		return tx.SendBatch(ctx, batch).Close()
	})
	if err != nil {
		return nil, fmt.Errorf("reserve key mapping: %w", err)
	}
	return mapping, nil
}

// readShifts returns the mapping of the move that gives, or gave, the tenant's route the epoch.
func readShifts(ctx context.Context, q pg.Querier, tenant domain.TenantKey, epoch domain.Epoch) (map[columnID]shift, error) {
	shifts := map[columnID]shift{}
	return shifts, visitMappingRows(ctx, q, `tenant = $1 AND epoch = $2`, []any{tenant, epoch}, func(id columnID, row reservation) { shifts[id] = row.shift })
}

func listReservations(ctx context.Context, q pg.Querier) (map[columnID][]reservation, error) {
	reservations := map[columnID][]reservation{}
	return reservations, visitMappingRows(ctx, q, `id_offset > 0`, nil, func(id columnID, row reservation) { reservations[id] = append(reservations[id], row) })
}

func visitMappingRows(ctx context.Context, q pg.Querier, condition string, arguments []any, visit func(columnID, reservation)) error {
	rows, _ := q.Query(ctx, `SELECT DISTINCT table_schema, table_name, column_name, first_id, last_id, id_offset, source_cell
		FROM cellshift.key_mapping WHERE `+condition+` ORDER BY id_offset DESC`, arguments...)
	var table tenancy.TableName
	var columnName string
	var row reservation
	if _, err := pgx.ForEachRow(rows, []any{&table.Schema, &table.Name, &columnName, &row.first, &row.last, &row.offset, &row.sourceName}, func() error {
		visit(columnID{table, columnName}, row)
		return nil
	}); err != nil {
		return fmt.Errorf("read cellshift.key_mapping: %w", err)
	}
	return nil
}

func sortColumnIDs(shifts map[columnID]shift) []columnID {
	return slices.SortedFunc(maps.Keys(shifts), func(left, right columnID) int { return cmp.Compare(left.String(), right.String()) })
}
