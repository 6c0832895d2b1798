package history

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Row is a row as it is stored after all clients have stopped.
type Row struct {
	Key      RowKey // The tenant is 0 if the row's parent is absent.
	Cell     CellIndex
	State    RowState
	IsIntact bool // Every other column has the value that Key and State determine.
}

// Database gives the checker the initial and the final rows.
type Database interface {
	// GetTableNames returns the names in the order of TableIndex.
	GetTableNames() []string
	// GetInitialOwners returns every tenant with the cell on which it was seeded.
	GetInitialOwners() map[TenantID]CellIndex
	// IsMovingTenant is false for a neighbour. A tenant with a recorded move is none in any case.
	IsMovingTenant(TenantID) bool
	// GetSeededRowCount returns n if the rows numbered 0 to n-1 were seeded.
	GetSeededRowCount(TableIndex, TenantID) int32
	// ScanTable calls visit sequentially for each row of a table on every cell.
	ScanTable(ctx context.Context, table TableIndex, visit func(Row)) error
}

type checker struct {
	log           *Log
	database      Database
	report        *Report
	initialOwners map[TenantID]CellIndex
	finalOwners   map[TenantID]CellIndex

	mutex  sync.Mutex
	writes map[TenantID][]acceptedWrite // Only of tenants that moved.
}

// Check closes log and compares it with the rows of every tenant on its last owner.
// It returns an error only if it could not run; violations are in the report. It holds
// the operations of a few tables in memory at a time, and one bit per seeded row.
func Check(ctx context.Context, log *Log, database Database) (*Report, error) {
	if err := log.Close(); err != nil {
		return nil, err
	}
	checker := &checker{
		log: log, database: database,
		report:        &Report{ViolationCounts: map[ViolationKind]int64{}},
		initialOwners: database.GetInitialOwners(),
		finalOwners:   map[TenantID]CellIndex{},
		writes:        map[TenantID][]acceptedWrite{},
	}
	for tenant, owner := range checker.initialOwners {
		if moves := log.moves[tenant]; len(moves) > 0 {
			owner = moves[len(moves)-1].target
		}
		checker.finalOwners[tenant] = owner
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 12))
	for index, name := range database.GetTableNames() {
		group.Go(func() error { return checker.checkTable(ctx, TableIndex(index), name) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for tenant, writes := range checker.writes {
		checkOwnership(checker.report, tenant, checker.initialOwners[tenant], log.moves[tenant], writes)
	}
	return checker.report, nil
}

func (checker *checker) checkTable(ctx context.Context, table TableIndex, name string) error {
	rows, err := checker.loadRowHistories(table, name)
	if err != nil {
		return err
	}
	seeded := map[TenantID]*seededRows{}
	for tenant := range checker.finalOwners {
		seeded[tenant] = newSeededRows(checker.database.GetSeededRowCount(table, tenant))
	}
	if err := checker.scanFinalRows(ctx, table, name, rows, seeded); err != nil {
		return fmt.Errorf("scan table %s: %w", name, err)
	}
	for key, row := range rows {
		row.isSeeded = seeded[key.Tenant].contains(key.Number)
		row.checkHistory()
	}
	for tenant, numbers := range seeded {
		for number := range numbers.count {
			if key := (RowKey{Tenant: tenant, Number: number}); !numbers.isPresent(number) && rows[key] == nil {
				checker.report.addViolation(MissingRow, fmt.Sprintf("table %s %v was seeded, and no client named it", name, key))
			}
		}
	}
	return nil
}

func (checker *checker) loadRowHistories(table TableIndex, name string) (map[RowKey]*rowHistory, error) {
	var operations []Operation
	err := readOperations(checker.log.getPath(table), func(operation Operation) { operations = append(operations, operation) })
	if err != nil {
		return nil, err
	}
	checker.report.addCount(&checker.report.OperationCount, int64(len(operations)))
	checker.collectWrites(operations)
	checker.checkNeighbourErrors(name, operations)
	slices.SortFunc(operations, func(a, b Operation) int { return a.Key.compare(b.Key) })
	rows := map[RowKey]*rowHistory{}
	for len(operations) > 0 {
		key, count := operations[0].Key, 1
		for count < len(operations) && operations[count].Key == key {
			count++
		}
		if _, isKnown := checker.finalOwners[key.Tenant]; !isKnown {
			return nil, fmt.Errorf("history names tenant %d, which the database does not list", key.Tenant)
		}
		rows[key] = &rowHistory{report: checker.report, tableName: name, key: key, operations: operations[:count]}
		operations = operations[count:]
	}
	return rows, nil
}

// collectWrites keeps the writes that checkOwnership has to see.
func (checker *checker) collectWrites(operations []Operation) {
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	for _, operation := range operations {
		tenant := operation.Key.Tenant
		if operation.isAcknowledgedWrite() && (len(checker.log.moves[tenant]) > 0 || operation.Cell != checker.initialOwners[tenant]) {
			checker.writes[tenant] = append(checker.writes[tenant], acceptedWrite{operation.Start, operation.End, operation.Cell})
		}
	}
}

// scanFinalRows stores the final state of the rows that clients named, and checks the others.
func (checker *checker) scanFinalRows(ctx context.Context, table TableIndex, name string, rows map[RowKey]*rowHistory, seeded map[TenantID]*seededRows) error {
	var rowCount, foreignRowCount int64
	err := checker.database.ScanTable(ctx, table, func(row Row) {
		if owner, isKnown := checker.finalOwners[row.Key.Tenant]; !isKnown || owner != row.Cell {
			foreignRowCount++
			return
		}
		rowCount++
		addViolation := func(kind ViolationKind, description string) {
			checker.report.addViolation(kind, fmt.Sprintf("table %s %v on cell %d %s", name, row.Key, row.Cell, description))
		}
		numbers, named := seeded[row.Key.Tenant], rows[row.Key]
		isSeeded := numbers.contains(row.Key.Number)
		switch {
		case named != nil && named.final != nil, isSeeded && numbers.isPresent(row.Key.Number):
			addViolation(CorruptRow, "exists twice")
		case !row.IsIntact:
			addViolation(CorruptRow, "has a wrong column value")
		case named == nil && (!isSeeded || row.State != RowState{}):
			addViolation(UnexplainedState, fmt.Sprintf("has state %+v, but no client wrote it", row.State))
		}
		if isSeeded {
			numbers.markPresent(row.Key.Number)
		}
		if named != nil {
			named.final = new(row.State)
		}
	})
	checker.report.addCount(&checker.report.RowCount, rowCount)
	checker.report.addCount(&checker.report.ForeignRowCount, foreignRowCount)
	return err
}

// seededRows is a bitmap of the seeded rows of one tenant and table that the scan found.
type seededRows struct {
	count int32
	bits  []byte
}

func newSeededRows(count int32) *seededRows {
	return &seededRows{count: count, bits: make([]byte, (count+7)/8)}
}

func (rows *seededRows) contains(number int32) bool  { return number >= 0 && number < rows.count }
func (rows *seededRows) isPresent(number int32) bool { return rows.bits[number/8]&(1<<(number%8)) != 0 }
func (rows *seededRows) markPresent(number int32)    { rows.bits[number/8] |= 1 << (number % 8) }
