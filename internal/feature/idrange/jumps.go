package idrange

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Jump is the advance of one cell's sequence to a new share.
type Jump struct {
	Cell     domain.CellName
	Sequence string
	From, To int64
}

func (jump Jump) String() string { return fmt.Sprintf("%s:%d->%d", jump.Sequence, jump.From, jump.To) }

func (decided allocation) listJumps(cellName domain.CellName) (jumps []Jump) {
	for _, granted := range decided.grants {
		if state := granted.sequence; granted.getJump() > 0 {
			jumps = append(jumps, Jump{cellName, state.name, state.toValue(state.position), state.toValue(state.position + granted.getJump())})
		}
	}
	return jumps
}

// PlanJumps returns the jumps of AssignIDRanges for each of names in turn. It changes neither a cell nor the ledger, and a cell needs no fence.
// As in AssignIDRanges, a cell that is not named is skipped if it cannot be read.
func PlanJumps(ctx context.Context, store Store, names []domain.CellName, cells map[domain.CellName]domain.DSN, schema *tenancy.Schema) ([]Jump, error) {
	plan := &jumpPlan{cells: cells, schema: schema, surveys: map[domain.CellName]*survey{}}
	var err error
	if plan.allocationTable, err = readAllocations(ctx, store); err != nil {
		return nil, err
	}
	for _, name := range names {
		invalidatedIDRanges, err := plan.reconcileCell(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("read sequences on cell %s: %w", name, err)
		}
		if invalidatedIDRanges {
			for _, other := range slices.Sorted(maps.Keys(cells)) {
				_, _ = plan.reconcileCell(ctx, other)
			}
		}
	}
	return plan.jumps, nil
}

// ListOverflowingSequences returns the sequences whose IDs all fit the columns of ListUnnamedReferences now, and
// whose share for the new cell name would not. Like PlanJumps, it changes nothing.
func ListOverflowingSequences(ctx context.Context, store Store, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) (names []string, err error) {
	current, err := readAllocations(ctx, store)
	if err != nil {
		return nil, err
	}
	surveyed, err := readSurvey(ctx, name, dsn, schema)
	if err != nil {
		return nil, fmt.Errorf("read sequences on cell %s: %w", name, err)
	}
	isWithinLimit := map[*sequence]bool{}
	for _, state := range surveyed.sequences {
		isWithinLimit[state] = max(current.getEntry(state).High, state.position, state.highestID) <= state.guessedLimit
	}
	allocations, _ := current.allocateIDRanges([]*survey{surveyed})
	for _, granted := range allocations[0].grants {
		if state := granted.sequence; isWithinLimit[state] && granted.cellRange.last > state.guessedLimit {
			names = append(names, state.name)
		}
	}
	return names, nil
}

// ListExhaustedSequences returns the sequences of which the new cell name would get no share, if there are other cells. Like PlanJumps, it changes nothing.
func ListExhaustedSequences(ctx context.Context, store Store, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) ([]string, error) {
	current, err := readAllocations(ctx, store)
	if err != nil || !current.hasOtherCells(name) {
		return nil, err
	}
	surveyed, err := readSurvey(ctx, name, dsn, schema)
	if err != nil {
		return nil, fmt.Errorf("read sequences on cell %s: %w", name, err)
	}
	allocations, _ := current.allocateIDRanges([]*survey{surveyed})
	return allocations[0].exhaustedNames, nil
}

func readAllocations(ctx context.Context, store Store) (current *allocationTable, err error) {
	if err := store.Update(ctx, func(stored []byte) (_ []byte, err error) {
		current, err = parseAllocations(stored)
		return stored, err
	}); err != nil {
		return nil, fmt.Errorf("read sequence ledger: %w", err)
	}
	return current, nil
}

// jumpPlan applies allocations to its copies of the ledger and of the cells' sequences.
type jumpPlan struct {
	cells           map[domain.CellName]domain.DSN
	schema          *tenancy.Schema
	allocationTable *allocationTable
	surveys         map[domain.CellName]*survey
	jumps           []Jump
}

func (plan *jumpPlan) reconcileCell(ctx context.Context, name domain.CellName) (invalidatedIDRanges bool, err error) {
	if plan.surveys[name] == nil {
		plan.surveys[name], err = readSurvey(ctx, name, plan.cells[name], plan.schema)
		if err != nil {
			return false, err
		}
	}
	allocations, invalidatedIDRanges := plan.allocationTable.allocateIDRanges([]*survey{plan.surveys[name]})
	plan.jumps = append(plan.jumps, allocations[0].listJumps(name)...)
	for _, granted := range allocations[0].grants {
		state := granted.sequence
		state.position, state.cellRange, state.rangeOwner, state.isIDRangeOccupied = state.position+granted.getJump(), granted.cellRange, plan.surveys[name].holder, false
	}
	return invalidatedIDRanges, nil
}

// readSurvey is openSurvey without the installation. The survey's conn is closed.
func readSurvey(ctx context.Context, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) (*survey, error) {
	if dsn == "" {
		return nil, errUnknownCell
	}
	current, err := connectSurvey(ctx, name, dsn)
	if err != nil {
		return nil, err
	}
	defer pg.Close(current.conn)
	current.databaseID = string(name)
	var hasIDRangeTable, hasLimitTable bool
	if err = current.conn.QueryRow(ctx, `SELECT to_regclass('cellshift.sequence_share') IS NOT NULL, to_regclass('cellshift.sequence_limit') IS NOT NULL`).
		Scan(&hasIDRangeTable, &hasLimitTable); err == nil {
		err = current.readCell(ctx, schema, hasIDRangeTable, hasLimitTable)
	}
	if err != nil {
		return nil, err
	}
	return current, nil
}
