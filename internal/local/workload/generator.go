package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
)

const (
	firstInsertedNumber = 1 << 30 // Above the number of every seeded row.
	tokenLimit          = 1 << 40 // A checksum holds the sum of 2^23 tokens.
	maxRememberedRows   = 256

	// Of each block of seeded rows, the first stableRowsPerBlock are updated and never
	// deleted, so that hot rows stay hot.
	rowsPerBlock       = 8
	stableRowsPerBlock = 6
)

type rowReference struct {
	table  *table
	number int32
}

// step is one statement of a request.
type step struct {
	row        rowReference
	sql        string
	kind       history.Kind
	isRecorded bool // False for the last step of a swap, which changes no version.
}

// request is an autocommit statement, or an explicit transaction if it has several steps.
type request struct {
	tenantIndex int // In Clients.Tenants.
	steps       []step
	class       history.RequestClass
	// duration is how long a request of ClassLongWrite stays open before its last step.
	duration time.Duration
}

// countScheduledRows returns how many rows the request adds to its schedule's rate.
func (request request) countScheduledRows() int {
	if request.class == history.ClassReadThenWrite {
		return len(request.steps) - 1
	}
	return len(request.steps)
}

// generator chooses one client's requests.
type generator struct {
	group           *Group
	insertedRows    map[int][]rowReference // By tenant index: candidates for deletion.
	insertedParents map[int][]rowReference // The same for the parent tables.
}

// generateWrite returns 37% updates, 8% transactions that read and then write, 25% inserts, 15% deletes,
// 12% transactions of an update and an insert, 2% swaps of unique values and 1% updates of parent rows.
// 3% of the requests write the tenant's hot row. No two requests lock rows in opposite orders.
func (generator *generator) generateWrite(tenantIndex int) request {
	var steps []step
	switch percentile := rand.IntN(100); {
	case generator.group.traffic.dataset.options.ParentChurn && rand.IntN(5) == 0:
		steps = []step{generator.generateParentWrite(tenantIndex)}
	case percentile < 8:
		return generator.generateReadThenWrite(tenantIndex)
	case percentile < 10:
		steps = []step{newUpdate(generator.getHotRow())}
	case percentile < 42:
		steps = []step{newUpdate(generator.chooseStableRow(tenantIndex))}
	case percentile < 45:
		steps = []step{newUpdate(generator.chooseLastWrittenRow(tenantIndex))}
	case percentile < 70:
		steps = []step{generator.generateInsert(tenantIndex)}
	case percentile < 85:
		steps = []step{generator.generateDelete(tenantIndex)}
	case percentile < 97:
		steps = []step{generator.generateInsert(tenantIndex), newUpdate(generator.chooseStableRow(tenantIndex))}
	case percentile < 99:
		steps = generator.generateSwap(tenantIndex)
	default:
		table := generator.group.traffic.dataset.tables[rand.N(largestTable)]
		steps = []step{newUpdate(rowReference{table, rand.N(table.fixedRowCount)})}
	}
	return request{tenantIndex: tenantIndex, steps: steps}
}

// generateRead reads the tenant's most recently written row in a quarter of all cases.
func (generator *generator) generateRead(tenantIndex int) request {
	row := generator.chooseStableRow(tenantIndex)
	if rand.IntN(4) == 0 {
		row = generator.chooseLastWrittenRow(tenantIndex)
	}
	return request{tenantIndex: tenantIndex, steps: []step{newRead(row)}}
}

func newRead(row rowReference) step {
	return step{row, row.table.statements.read, history.KindRead, true}
}

func newUpdate(row rowReference) step {
	return step{row, row.table.statements.update, history.KindUpdate, true}
}

func (generator *generator) generateInsert(tenantIndex int) step {
	table, _ := generator.chooseTable(tenantIndex)
	return generator.newInsert(table)
}

// generateParentWrite inserts a parent row without children, deletes one that this client inserted, or updates a shared one.
func (generator *generator) generateParentWrite(tenantIndex int) step {
	parents := generator.group.traffic.dataset.parents
	table := parents[rand.IntN(len(parents))]
	if table.isShared && rand.IntN(2) == 0 {
		return newUpdate(rowReference{table, rand.N(table.fixedRowCount)})
	}
	if inserted := generator.insertedParents[tenantIndex]; len(inserted) > 0 && rand.IntN(2) == 0 {
		generator.insertedParents[tenantIndex] = inserted[1:]
		return step{inserted[0], inserted[0].table.statements.delete, history.KindDelete, true}
	}
	return generator.newInsert(table)
}

func (generator *generator) newInsert(table *table) step {
	number := firstInsertedNumber + generator.group.traffic.insertedCount.Add(1)
	return step{rowReference{table, number}, table.statements.insert, history.KindInsert, true}
}

// generateDelete prefers a row that this client inserted. If the chosen seeded row is
// not deletable, it returns an insert.
func (generator *generator) generateDelete(tenantIndex int) step {
	table, rowCount := generator.chooseTable(tenantIndex)
	row := rowReference{table, rand.N(rowCount)}
	if inserted := generator.insertedRows[tenantIndex]; len(inserted) > 0 && rand.IntN(4) > 0 {
		row, generator.insertedRows[tenantIndex] = inserted[0], inserted[1:]
	} else if !row.isDeletable() {
		return generator.generateInsert(tenantIndex)
	}
	return step{row, row.table.statements.delete, history.KindDelete, true}
}

func (generator *generator) generateSwap(tenantIndex int) []step {
	first := generator.chooseStableRow(tenantIndex)
	first.number &^= 1
	second := rowReference{first.table, first.number + 1}
	if second.number >= generator.getSeededRowCount(first.table, tenantIndex) {
		return []step{newUpdate(first)}
	}
	return []step{
		{first, first.table.statements.beginSwap, history.KindUpdate, true},
		{second, first.table.statements.swap, history.KindUpdate, true},
		{first, first.table.statements.endSwap, history.KindRead, false},
	}
}

// rememberWrites makes the rows of an acknowledged request available to later requests.
func (generator *generator) rememberWrites(request request) {
	for _, step := range request.steps {
		// A short write of a long writer's row would wait for its lock.
		if step.kind != history.KindRead && request.class != history.ClassLongWrite {
			generator.group.lastWritten[request.tenantIndex].Store(new(step.row))
		}
		candidates := generator.insertedRows
		if step.row.table.isParent() {
			candidates = generator.insertedParents
		}
		if inserted := candidates[request.tenantIndex]; step.kind == history.KindInsert && !step.row.table.isPermanent && len(inserted) < maxRememberedRows {
			candidates[request.tenantIndex] = append(inserted, step.row)
		}
	}
}

func (generator *generator) getSeededRowCount(table *table, tenantIndex int) int32 {
	return generator.group.traffic.dataset.GetSeededRowCount(table.index, generator.group.clients.Tenants[tenantIndex])
}

// chooseTable returns a table in proportion to its size, and the tenant's positive
// number of seeded rows in it.
func (generator *generator) chooseTable(tenantIndex int) (*table, int32) {
	dataset := generator.group.traffic.dataset
	tables, remainder := dataset.tables, rand.Float64()
	if dataset.options.HotTable && dataset.IsMovingTenant(generator.group.clients.Tenants[tenantIndex]) {
		return tables[largestTable], generator.getSeededRowCount(tables[largestTable], tenantIndex)
	}
	for _, table := range tables {
		remainder -= table.fraction
		if remainder < 0 {
			if rowCount := generator.getSeededRowCount(table, tenantIndex); rowCount > 0 {
				return table, rowCount
			}
			break
		}
	}
	return tables[largestTable], generator.getSeededRowCount(tables[largestTable], tenantIndex)
}

func (generator *generator) chooseStableRow(tenantIndex int) rowReference {
	const scatterPrime = 2_654_435_761 // Spreads the hot rows over the whole table.
	table, rowCount := generator.chooseTable(tenantIndex)
	stableCount := int(rowCount/rowsPerBlock*stableRowsPerBlock + min(rowCount%rowsPerBlock, stableRowsPerBlock))
	index := int32(int64(chooseZipfRank(stableCount)) * scatterPrime % int64(stableCount))
	return rowReference{table, index/stableRowsPerBlock*rowsPerBlock + index%stableRowsPerBlock}
}

func (generator *generator) chooseLastWrittenRow(tenantIndex int) rowReference {
	if row := generator.group.lastWritten[tenantIndex].Load(); row != nil {
		return *row
	}
	return generator.chooseStableRow(tenantIndex)
}

// chooseZipfRank returns a rank below count, with a probability proportional to
// log((rank+2)/(rank+1)), which is the continuous form of Zipf's law with exponent 1.
func chooseZipfRank(count int) int {
	return min(int(math.Pow(float64(count+1), rand.Float64())), count) - 1
}
