package move_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// firstTransientID exceeds the IDs of addRow, and lies in the headroom of a remap.
	firstTransientID  = 1000
	maxTransientCount = 20
)

// boundaryWriter inserts, relinks, updates and deletes transient rows of one group. Their references stay inside the
// group, so no write justifies a refusal.
type boundaryWriter struct {
	run    *boundaryRun
	group  group
	random *rand.Rand
	// conns has a direct connection to each cell. The writer changes cell after a refusal, if its tenant moves.
	conns     []*pgx.Conn
	cellIndex int
	nextID    int
	// hasWrongRule permits refusals of a tenant that stays: its rows can seem to lack their parent.
	hasWrongRule bool

	// mutex is held from the choice of a write until rows has its outcome.
	mutex       sync.Mutex
	isPaused    bool
	rows        []*boundaryRow
	commitCount int
}

// startWriters starts a writer for each tenant, and returns a function that stops them.
func (run *boundaryRun) startWriters() (stop func()) {
	ctx, cancel := context.WithCancel(run.t.Context())
	var goroutines sync.WaitGroup
	for _, owner := range []group{groupMoving, groupNeighbour, groupResident} {
		writer := &boundaryWriter{run: run, group: owner, random: rand.New(rand.NewPCG(uint64(run.model.seed), 2+uint64(owner))), nextID: firstTransientID + int(owner)}
		writer.conns = []*pgx.Conn{pgtest.Connect(run.t, run.GetAppDSN(1)), pgtest.Connect(run.t, run.GetAppDSN(2))}
		writer.hasWrongRule = run.faultTime == faultInTenancyFile
		if owner == groupResident {
			writer.cellIndex = 1
		}
		// The test's own goroutine appends to the model.
		snapshot := *run.model
		snapshot.rows = slices.Clone(snapshot.rows)
		run.writers = append(run.writers, writer)
		goroutines.Go(func() {
			for pg.Sleep(ctx, time.Duration(writer.random.IntN(10))*time.Millisecond) == nil {
				if !writer.commitWrite(&snapshot) {
					return
				}
			}
		})
	}
	return func() {
		cancel()
		goroutines.Wait()
		for _, writer := range run.writers {
			run.t.Logf("group %d committed %d concurrent writes", writer.group, writer.commitCount)
			assert.Positive(run.t, writer.commitCount)
		}
	}
}

func (writer *boundaryWriter) setPaused(isPaused bool) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.isPaused = isPaused
}

// commitWrite returns false after an unexpected error.
func (writer *boundaryWriter) commitWrite(model *boundaryModel) bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isPaused {
		return true
	}
	sql, apply := writer.chooseWrite(model)
	script := fmt.Sprintf("SELECT cellshift.check_owner('%d'), set_config('cellshift.tenant', '%[1]d', true); %s", getBoundaryTenant(model.seed, writer.group), sql)
	switch err := writer.conns[writer.cellIndex].PgConn().Exec(writer.run.t.Context(), script).Close(); {
	case err == nil:
		apply()
		writer.commitCount++
	case pg.HasCode(err, pgerrcode.SerializationFailure) && writer.group == groupMoving:
		writer.cellIndex = 1 - writer.cellIndex
	case !pg.HasCode(err, pgerrcode.SerializationFailure) || !writer.hasWrongRule:
		return assert.NoError(writer.run.t, err, script)
	}
	return true
}

// getLookupSQL finds a row's current ID, which a remap changes.
func getLookupSQL(row *boundaryRow) string {
	if row == nil {
		return "NULL"
	}
	return fmt.Sprintf("(SELECT id FROM %s WHERE label = '%s')", row.table.name, row.getLabel())
}

// chooseTarget returns a row of table that the group may reference, or nil if table is.
func (writer *boundaryWriter) chooseTarget(model *boundaryModel, table *boundaryTable) *boundaryRow {
	if table == nil {
		return nil
	}
	candidates := model.listRows(table, writer.group)[1:] // See addRow.
	for _, row := range writer.rows {
		if row.table == table {
			candidates = append(candidates, row)
		}
	}
	return choose(writer.random, candidates...)
}

// chooseWrite returns statements, and the function that applies them to writer.rows.
func (writer *boundaryWriter) chooseWrite(model *boundaryModel) (sql string, apply func()) {
	if len(writer.rows) == 0 || len(writer.rows) < maxTransientCount && writer.random.IntN(2) == 0 {
		return writer.chooseInsert(model)
	}
	row := choose(writer.random, writer.rows...)
	isReferenced := slices.ContainsFunc(writer.rows, func(other *boundaryRow) bool { return other != row && (other.parent == row || other.linked == row) })
	if !isReferenced && writer.random.IntN(2) == 0 {
		if row.table.kind == kindShared {
			sql = fmt.Sprintf("DELETE FROM %s_members WHERE member = %s;", row.table.name, getLookupSQL(row))
		}
		return fmt.Sprintf("%s DELETE FROM %s WHERE label = '%s'", sql, row.table.name, row.getLabel()), func() {
			writer.rows = slices.DeleteFunc(writer.rows, func(other *boundaryRow) bool { return other == row })
		}
	}
	linked := writer.chooseTarget(model, row.table.linked)
	return fmt.Sprintf("UPDATE %s SET version = version + 1, link_id = %s WHERE label = '%s'", row.table.name, getLookupSQL(linked), row.getLabel()),
		func() { row.version, row.linked = row.version+1, linked }
}

func (writer *boundaryWriter) chooseInsert(model *boundaryModel) (sql string, apply func()) {
	table, tenantKey := choose(writer.random, model.listTables((*boundaryTable).hasTenantRows)...), getBoundaryTenant(model.seed, writer.group)
	writer.nextID += int(groupUnowned)
	row := &boundaryRow{table: table, group: writer.group, id: writer.nextID, parent: writer.chooseTarget(model, table.parent), linked: writer.chooseTarget(model, table.linked)}
	// The new ID has the offset of the group's other IDs.
	first := model.listRows(table, writer.group)[0]
	sql = fmt.Sprintf("INSERT INTO %s VALUES (%s + %d, '%s', 0, %s", table.name, getLookupSQL(first), row.id-first.id, row.getLabel(), getLookupSQL(row.linked))
	switch table.kind {
	case kindColumn:
		sql += fmt.Sprintf(", %d)", tenantKey)
	case kindChild:
		sql += ", " + getLookupSQL(row.parent) + ")"
	default:
		sql += fmt.Sprintf("); INSERT INTO %s_members VALUES (%d, %s)", table.name, tenantKey, getLookupSQL(row))
	}
	return sql, func() { writer.rows = append(writer.rows, row) }
}

// lockWriters suspends the writers, and returns a model that includes their rows.
func (run *boundaryRun) lockWriters() (model *boundaryModel, unlock func()) {
	complete := *run.model
	for _, writer := range run.writers {
		writer.mutex.Lock()
		complete.rows = slices.Concat(complete.rows, writer.rows)
	}
	return &complete, func() {
		for _, writer := range run.writers {
			writer.mutex.Unlock()
		}
	}
}
