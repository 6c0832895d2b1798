package remap

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// reservation is a range of the target that a move has shifted IDs into.
type reservation struct {
	shift
	sourceName domain.CellName
}

// Policy says how a job without a stored mapping chooses one.
type Policy int

const (
	// PolicyKeep changes no key.
	PolicyKeep Policy = iota
	// PolicyShift moves the keys that can collide into an unused range.
	PolicyShift
	// PolicyInvert undoes the mapping, if any, of the move that brought the tenant to the source,
	// because the target's retained copy has the original keys.
	PolicyInvert
)

// Job identifies the one mapping of a replication job. The ID stays when a move takes the job over and when
// a rollback advances its epoch. The zero ID is that of a plan, which has no stored mapping.
type Job struct {
	ID     string
	Epoch  domain.Epoch
	Policy Policy
}

// These conditions take the result of listArguments.
const (
	// jobCondition selects the job's rows. Those of format version 2 have no job_id.
	jobCondition = `tenant = $1 AND (job_id = $2 OR job_id IS NULL AND epoch = $3)`
	// uncommittedCondition also selects the rows that an abandoned job has left under the same epoch.
	uncommittedCondition = `tenant = $1 AND (job_id = $2 OR epoch = $3)`
)

func (job Job) listArguments(tenant domain.TenantKey) []any {
	return []any{tenant, job.ID, job.Epoch + 1}
}

// Plan returns the mapping that Reserve would return now, and changes nothing. It is nil if no key is shifted.
func Plan(ctx context.Context, move Move, job Job) (*Mapping, error) {
	shifts, err := resolveShifts(ctx, move, job)
	if err != nil || len(shifts) == 0 {
		return nil, err
	}
	return buildCurrentMapping(ctx, move, shifts)
}

// buildCurrentMapping omits the tables that a migration has dropped. Any other missing table may have been renamed, and is an error.
func buildCurrentMapping(ctx context.Context, move Move, shifts map[columnID]shift) (*Mapping, error) {
	current := maps.Clone(shifts)
	for id := range shifts {
		if move.SourceSchema.GetTable(id.table) != nil {
			continue
		}
		for _, conn := range []*pgx.Conn{move.Source, move.Target} {
			var isDropped bool
			if err := conn.QueryRow(ctx, `SELECT $1 = ANY (cellshift.list_dropped_remapped_tables())`, id.table.Quote()).Scan(&isDropped); err != nil {
				return nil, fmt.Errorf("check whether table %s was dropped: %w", id.table, err)
			}
			if isDropped {
				delete(current, id)
			}
		}
	}
	return newColumnGraph(move.SourceSchema).buildMapping(current)
}

func resolveShifts(ctx context.Context, move Move, job Job) (map[columnID]shift, error) {
	if job.ID != "" {
		stored, err := readShifts(ctx, move.Target, jobCondition, job.listArguments(move.Tenant)...)
		if err != nil || len(stored) > 0 {
			return stored, err
		}
	}
	switch job.Policy {
	case PolicyShift:
		return chooseShifts(ctx, move, newColumnGraph(move.SourceSchema))
	case PolicyInvert:
		shifts, err := readShifts(ctx, move.Source, `tenant = $1 AND epoch = $2`, move.Tenant, job.Epoch)
		for id, forward := range shifts {
			shifts[id] = forward.invert()
		}
		return shifts, err
	default:
		return nil, nil
	}
}

// Reserve returns the job's mapping, and stores it in the target's cellshift.key_mapping under the epoch that the job's
// cutover would establish. The first call chooses it; later calls, also of other movers, read it from there.
func Reserve(ctx context.Context, move Move, job Job, lease fence.Lease) (mapping *Mapping, err error) {
	if job.Policy == PolicyKeep {
		stored, err := readShifts(ctx, move.Target, uncommittedCondition, job.listArguments(move.Tenant)...)
		if err != nil || len(stored) == 0 {
			return nil, err
		}
	}
	// The table lock serialises the reservations of concurrent moves; the timeout frees it if this process is paused.
	begin := "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '30s';" + fence.GetLeaseCheckSQL(lease) + "; LOCK cellshift.key_mapping IN EXCLUSIVE MODE"
	err = pgx.BeginTxFunc(ctx, move.Target, pgx.TxOptions{BeginQuery: begin}, func(tx pgx.Tx) error {
		shifts, err := resolveShifts(ctx, move, job)
		if err != nil {
			return err
		}
		mapping, err = buildCurrentMapping(ctx, move, shifts)
		if err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue(`DELETE FROM cellshift.key_mapping WHERE `+uncommittedCondition, job.listArguments(move.Tenant)...)
		for id, chosen := range shifts {
			batch.Queue(`INSERT INTO cellshift.key_mapping (tenant, job_id, epoch, source_cell, table_schema, table_name, column_name, first_id, last_id, id_offset)
				VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)`,
				append(job.listArguments(move.Tenant), move.SourceName, id.table.Schema, id.table.Name, id.name, chosen.first, chosen.last, chosen.offset)...)
		}
		return tx.SendBatch(ctx, batch).Close()
	})
	if err != nil {
		return nil, fmt.Errorf("reserve key mapping: %w", err)
	}
	return mapping, nil
}

// Discard deletes the mapping of an import that has ended without a cutover.
func Discard(ctx context.Context, target pg.Querier, tenant domain.TenantKey, job Job) error {
	_, err := target.Exec(ctx, `DELETE FROM cellshift.key_mapping WHERE `+uncommittedCondition, job.listArguments(tenant)...)
	if err != nil {
		return fmt.Errorf("delete key mapping: %w", err)
	}
	return nil
}

func readShifts(ctx context.Context, q pg.Querier, condition string, arguments ...any) (map[columnID]shift, error) {
	shifts := map[columnID]shift{}
	return shifts, visitMappingRows(ctx, q, condition, arguments, func(id columnID, row reservation) { shifts[id] = row.shift })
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
