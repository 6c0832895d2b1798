package workload

import (
	"math/rand/v2"
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
)

// The range of the time for which a long writer's transaction stays open.
const (
	minLongDuration = 500 * time.Millisecond
	maxLongDuration = 3 * time.Second
)

// getHotRow returns a row that every tenant has, and that is never deleted.
func (generator *generator) getHotRow() rowReference {
	return rowReference{generator.group.traffic.dataset.tables[largestTable], 1}
}

// generateReadThenWrite returns what an ORM sends for one web request. A quarter lock a row and store a value that they
// compute from it, half of those the hot row. The others read one row without a lock, and update another.
func (generator *generator) generateReadThenWrite(tenantIndex int) request {
	row := generator.chooseStableRow(tenantIndex)
	steps := []step{newRead(generator.chooseLastWrittenRow(tenantIndex)), newUpdate(row)}
	if rand.IntN(4) == 0 {
		if rand.IntN(2) == 0 {
			row = generator.getHotRow()
		}
		steps = []step{{row, row.table.statements.lockingRead, history.KindRead, true}, {row, row.table.statements.overwrite, history.KindUpdate, true}}
	}
	return request{tenantIndex: tenantIndex, steps: steps, class: history.ClassReadThenWrite}
}

// generateLongWrite returns a transaction that writes, stays open, and inserts a row. It locks only rows that this client has
// inserted. It uses the short writers' statements, role and application name, so only its duration distinguishes it.
func (generator *generator) generateLongWrite(tenantIndex int) request {
	steps := []step{generator.generateInsert(tenantIndex), generator.generateInsert(tenantIndex)}
	if inserted := generator.insertedRows[tenantIndex]; len(inserted) > 0 && rand.IntN(2) == 0 {
		steps[0] = newUpdate(inserted[rand.IntN(len(inserted))])
	}
	if rand.IntN(4) == 0 {
		steps = append([]step{newRead(generator.getHotRow())}, steps...)
	}
	return request{tenantIndex: tenantIndex, steps: steps, class: history.ClassLongWrite, duration: minLongDuration + rand.N(maxLongDuration-minLongDuration)}
}
