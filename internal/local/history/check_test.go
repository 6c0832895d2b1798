package history

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// memoryDatabase has one table. Tenant 1 moves, and tenant 2 stays on cell 0. Each has
// one seeded row.
type memoryDatabase []Row

func (memoryDatabase) GetTableNames() []string { return []string{"notes"} }
func (memoryDatabase) GetInitialOwners() map[TenantID]CellIndex {
	return map[TenantID]CellIndex{1: 0, 2: 0}
}
func (memoryDatabase) IsMovingTenant(tenant TenantID) bool          { return tenant == 1 }
func (memoryDatabase) GetSeededRowCount(TableIndex, TenantID) int32 { return 1 }

func (database memoryDatabase) ScanTable(_ context.Context, _ TableIndex, visit func(Row)) error {
	for _, row := range database {
		visit(row)
	}
	return nil
}

var (
	seededKey    = RowKey{Tenant: 1, Number: 0}
	insertedKey  = RowKey{Tenant: 1, Number: 7}
	neighbourRow = Row{Key: RowKey{Tenant: 2}, IsIntact: true}
)

// newOperation returns an acknowledged operation on seededKey that lasts from start to start+1.
func newOperation(kind Kind, start time.Duration, token, version, checksum int64, changes ...func(*Operation)) Operation {
	operation := Operation{Key: seededKey, Kind: kind, Start: start, End: start + 1, Token: token, Found: true, State: RowState{version, checksum}}
	for _, change := range changes {
		change(&operation)
	}
	return operation
}

func setRefused(operation *Operation)  { operation.Outcome = OutcomeRefused }
func setUnknown(operation *Operation)  { operation.Outcome = OutcomeUnknown }
func setAbsent(operation *Operation)   { operation.Found = false }
func setInserted(operation *Operation) { operation.Key = insertedKey }
func setTarget(operation *Operation)   { operation.Cell = 1 }
func setLateEnd(operation *Operation)  { operation.End = 1000 }

func newRow(key RowKey, cell CellIndex, version, checksum int64) Row {
	return Row{Key: key, Cell: cell, State: RowState{version, checksum}, IsIntact: true}
}

func checkOperations(t *testing.T, operations []Operation, moves []move, rows []Row) *Report {
	t.Helper()
	log, err := NewLog(t.TempDir())
	require.NoError(t, err)
	for _, operation := range operations {
		log.Record(operation)
	}
	log.moves[1] = moves
	report, err := Check(t.Context(), log, memoryDatabase(rows))
	require.NoError(t, err)
	return report
}

func TestCheckClassifiesHistories(t *testing.T) {
	t.Parallel()
	first, second := newOperation(KindUpdate, 10, 3, 1, 3), newOperation(KindUpdate, 20, 50, 2, 53)
	unchanged := newRow(seededKey, 0, 0, 0)
	for name, test := range map[string]struct {
		operations []Operation
		moves      []move
		rows       []Row
		expected   []ViolationKind
	}{
		"updates and reads": {
			operations: []Operation{first, newOperation(KindRead, 15, 0, 1, 3), second},
			rows:       []Row{newRow(seededKey, 0, 2, 53)}},
		"read concurrent with a write sees the old version": {
			operations: []Operation{first, newOperation(KindRead, 10, 0, 0, 0, setLateEnd)},
			rows:       []Row{newRow(seededKey, 0, 1, 3)}},
		"some unknown writes committed": {
			operations: []Operation{
				newOperation(KindUpdate, 1, 100, 0, 0, setUnknown), newOperation(KindUpdate, 2, 2000, 0, 0, setUnknown),
				newOperation(KindUpdate, 3, 40000, 0, 0, setUnknown), newOperation(KindUpdate, 10, 3, 3, 40103)},
			rows: []Row{newRow(seededKey, 0, 3, 40103)}},
		"unknown insert and delete committed": {
			operations: []Operation{newOperation(KindInsert, 1, 9, 0, 0, setUnknown, setInserted), newOperation(KindDelete, 1, 5, 0, 0, setUnknown)},
			rows:       []Row{newRow(insertedKey, 0, 1, 9)}},
		"move with a late response from the source and a retained copy": {
			operations: []Operation{newOperation(KindUpdate, 10, 3, 1, 3, setLateEnd), newOperation(KindUpdate, 20, 50, 2, 53, setTarget)},
			moves:      []move{{1, 30}},
			rows:       []Row{newRow(seededKey, 0, 1, 3), newRow(seededKey, 1, 2, 53)}},
		"move and revert": {
			operations: []Operation{first, newOperation(KindUpdate, 20, 50, 2, 53, setTarget), newOperation(KindUpdate, 30, 700, 3, 753)},
			moves:      []move{{1, 100}, {0, 100}},
			rows:       []Row{newRow(seededKey, 0, 3, 753)}},

		"last update is lost": {
			operations: []Operation{first, second},
			rows:       []Row{newRow(seededKey, 0, 1, 3)}, expected: []ViolationKind{LostWrite}},
		"lost update is overwritten": {
			operations: []Operation{first, newOperation(KindUpdate, 20, 50, 1, 50)},
			rows:       []Row{newRow(seededKey, 0, 1, 50)}, expected: []ViolationKind{LostWrite}},
		"insert is lost": {
			operations: []Operation{newOperation(KindInsert, 1, 9, 1, 9, setInserted)},
			rows:       []Row{unchanged}, expected: []ViolationKind{LostWrite}},
		"delete is lost": {
			operations: []Operation{newOperation(KindDelete, 1, 9, 1, 9)},
			rows:       []Row{unchanged}, expected: []ViolationKind{LostWrite}},
		"acknowledged update is applied twice": {
			operations: []Operation{newOperation(KindUpdate, 10, 3, 2, 6)},
			rows:       []Row{newRow(seededKey, 0, 2, 6)}, expected: []ViolationKind{DuplicateWrite}},
		"unknown update is applied twice": {
			operations: []Operation{newOperation(KindUpdate, 1, 3, 0, 0, setUnknown), newOperation(KindRead, 5, 0, 1, 3)},
			rows:       []Row{newRow(seededKey, 0, 2, 6)}, expected: []ViolationKind{DuplicateWrite}},
		"refused insert exists": {
			operations: []Operation{newOperation(KindInsert, 1, 9, 0, 0, setRefused, setInserted)},
			rows:       []Row{unchanged, newRow(insertedKey, 0, 1, 9)}, expected: []ViolationKind{RefusedWrite}},
		"refused delete took effect": {
			operations: []Operation{newOperation(KindDelete, 1, 9, 0, 0, setRefused)},
			expected:   []ViolationKind{RefusedWrite}},
		"read misses an acknowledged write": {
			operations: []Operation{first, newOperation(KindRead, 15, 0, 0, 0)},
			rows:       []Row{newRow(seededKey, 0, 1, 3)}, expected: []ViolationKind{StaleRead}},
		"read is older than another client's read": {
			operations: []Operation{newOperation(KindUpdate, 1, 3, 1, 3, setLateEnd), newOperation(KindRead, 5, 0, 1, 3), newOperation(KindRead, 9, 0, 0, 0)},
			rows:       []Row{newRow(seededKey, 0, 1, 3)}, expected: []ViolationKind{StaleRead}},
		"read misses a delete": {
			operations: []Operation{newOperation(KindDelete, 1, 9, 1, 9), newOperation(KindRead, 5, 0, 0, 0)},
			expected:   []ViolationKind{StaleRead}},
		"read misses an existing row": {
			operations: []Operation{newOperation(KindRead, 5, 0, 0, 0, setAbsent)},
			rows:       []Row{unchanged}, expected: []ViolationKind{StaleRead}},
		"read returns a state that no write created": {
			operations: []Operation{newOperation(KindRead, 5, 0, 1, 77)},
			rows:       []Row{newRow(seededKey, 0, 1, 77)}, expected: []ViolationKind{UnexplainedState}},
		"source accepts a write after the target": {
			operations: []Operation{newOperation(KindUpdate, 10, 3, 1, 3, setTarget), newOperation(KindInsert, 20, 9, 1, 9, setInserted)},
			moves:      []move{{1, 100}},
			rows:       []Row{newRow(seededKey, 1, 1, 3), newRow(insertedKey, 1, 1, 9)}, expected: []ViolationKind{TwoOwners}},
		"source accepts a write after the move": {
			operations: []Operation{first},
			moves:      []move{{1, 5}},
			rows:       []Row{newRow(seededKey, 1, 1, 3)}, expected: []ViolationKind{TwoOwners}},
		"target accepts a write without a move": {
			operations: []Operation{newOperation(KindUpdate, 10, 3, 1, 3, setTarget)},
			rows:       []Row{newRow(seededKey, 0, 1, 3)}, expected: []ViolationKind{TwoOwners}},
		"seeded row is only on the source": {
			moves: []move{{1, 5}},
			rows:  []Row{unchanged}, expected: []ViolationKind{MissingRow}},
		"row has a wrong value": {
			rows: []Row{{Key: seededKey}}, expected: []ViolationKind{CorruptRow}},
		"row exists twice": {
			rows: []Row{unchanged, unchanged}, expected: []ViolationKind{CorruptRow}},
		"extra row": {
			rows: []Row{unchanged, newRow(insertedKey, 0, 0, 0)}, expected: []ViolationKind{UnexplainedState}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := checkOperations(t, test.operations, test.moves, append(test.rows, neighbourRow))
			require.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(report.ViolationCounts)), report.Examples)
			require.Equal(t, len(test.expected) > 0, report.GetError() != nil)
		})
	}
}

func TestCheckDetectsDeletedNeighbourRow(t *testing.T) {
	t.Parallel()
	report := checkOperations(t, nil, nil, []Row{newRow(seededKey, 0, 0, 0)})
	require.ErrorContains(t, report.GetError(), "missing row: table notes tenant 2 row 0")
}

func TestCheckCountsGapsThatItCannotResolve(t *testing.T) {
	t.Parallel()
	var operations []Operation
	for index := range int64(80) {
		operations = append(operations, newOperation(KindUpdate, 1, 2+2*index, 0, 0, setUnknown))
	}
	report := checkOperations(t, operations, nil, []Row{newRow(seededKey, 0, 40, 3241), neighbourRow})
	require.EqualValues(t, 1, report.UnresolvedGapCount)

	report = checkOperations(t, operations, nil, []Row{newRow(seededKey, 0, 81, 3241), neighbourRow})
	require.Error(t, report.GetError(), "81 versions need more than 80 writes")
}

func TestLogReturnsEveryOperationAndItsStatistics(t *testing.T) {
	t.Parallel()
	log, err := NewLog(t.TempDir())
	require.NoError(t, err)
	var expected, actual []Operation
	for index := range 2000 {
		expected = append(expected, Operation{Kind: KindUpdate, Table: TableIndex(index / 1500), End: time.Duration(index+1) * time.Microsecond})
	}
	expected = append(expected, Operation{Table: 1, End: time.Second, Outcome: OutcomeRefused, Error: ErrorCode([]byte("40001"))})
	for _, operation := range expected {
		log.Record(operation)
	}
	require.NoError(t, log.Close())

	require.NoError(t, log.ForEach(func(operation Operation) { actual = append(actual, operation) }))
	require.Equal(t, expected, actual)
	require.Equal(t, Summary{
		Writes:       Latency{Count: 2000, P50: 1000 * time.Microsecond, P99: 1980 * time.Microsecond, P999: 1998 * time.Microsecond, Max: 2 * time.Millisecond},
		Reads:        Latency{Max: time.Second},
		RefusedCount: 1,
		ErrorCounts:  map[string]int64{"40001": 1},
	}, log.GetSummary(0))
}
