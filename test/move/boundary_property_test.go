package move_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

var (
	boundarySeedCount = flag.Int("boundary-seeds", 14, "number of random boundaries to move")
	firstBoundarySeed = flag.Int("first-boundary-seed", 0, "the first of these seeds")
)

// faultTime is the step of a move before which a seed breaks the tenant's boundary.
type faultTime int

const (
	faultNever faultTime = iota
	faultInTenancyFile
	faultBeforeStart
	faultBeforeCutover
	// faultDuringCutover races with the cutover, so either it or the purge can be refused.
	faultDuringCutover
	faultBeforePurge
	faultBeforeRevert
	faultTimeCount
)

// TestRandomBoundaryIsKeptOrRefused moves tenants of random schemas that have shared rows, declared and undeclared references,
// and at most one fault, while all three tenants write. Each step must end correct, or refused with nothing changed; and must succeed once the fault is undone.
func TestRandomBoundaryIsKeptOrRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells("CREATE TABLE organizations (id int PRIMARY KEY)")
	firstSeed, endSeed := *firstBoundarySeed, *firstBoundarySeed+*boundarySeedCount
	for seed := firstSeed; seed < endSeed; seed++ {
		pgtest.Exec(t, cluster.GetAppDSN(1), fmt.Sprintf("INSERT INTO organizations VALUES (%d), (%d)", getBoundaryTenant(seed, groupMoving), getBoundaryTenant(seed, groupNeighbour)))
		pgtest.Exec(t, cluster.GetAppDSN(2), fmt.Sprintf("INSERT INTO organizations VALUES (%d)", getBoundaryTenant(seed, groupResident)))
	}
	cluster.RegisterCells("root: {table: organizations, key: id}")
	for seed := firstSeed; seed < endSeed; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run := &boundaryRun{t: t, Cluster: cluster.ForTest(t), model: generateBoundaryModel(seed), faultTime: faultTime(seed) % faultTimeCount}
			run.tenant = fmt.Sprint(getBoundaryTenant(seed, groupMoving))
			t.Log(run.model.getDDL(), run.model.getTenancyFile(nil, false), "remap:", run.model.isRemapped, "fault time:", run.faultTime)
			run.ExecOnCells(run.model.getDDL())
			defer run.ExecOnCells(run.model.getDropSQL())
			pgtest.Exec(t, run.GetAppDSN(1), run.model.getSeedSQL(false))
			pgtest.Exec(t, run.GetAppDSN(2), run.model.getSeedSQL(true))
			defer run.startWriters()()
			run.moveTenant()
		})
	}
}

// boundaryRun is one seed.
type boundaryRun struct {
	*testcluster.Cluster
	t         *testing.T
	model     *boundaryModel
	tenant    string
	faultTime faultTime
	// undoFault is nil while nothing justifies a refusal.
	undoFault func()
	// writers is indexed by group.
	writers []*boundaryWriter
}

var sourceGroups = []group{groupNeighbour, groupUnowned}

func (run *boundaryRun) moveTenant() {
	model := run.model
	var wrongRules map[*boundaryTable]string
	if run.faultTime == faultInTenancyFile {
		wrongRules = model.chooseWrongRule()
	}
	applyFile := func(file string) testcluster.Result {
		return run.Run("tenancy", "apply", run.WriteTenancyFile("tenancy.yaml", file))
	}
	hasUndeclaredLink := slices.ContainsFunc(model.tables, func(table *boundaryTable) bool { return table.style == linkUndeclared })
	if wrongRules != nil || hasUndeclaredLink && model.isRemapped {
		run.faultTime = faultInTenancyFile
		run.undoFault = func() { require.Empty(run.t, applyFile(model.getTenancyFile(nil, true)).Stderr) }
	}
	if result := applyFile(model.getTenancyFile(wrongRules, false)); result.ExitCode != 0 {
		run.acceptRefusal("apply", result.Stderr)
	}

	run.injectFault(faultBeforeStart, 1)
	for refusal := run.tryMove(); refusal != ""; refusal = run.tryMove() {
		run.requireContent(append(sourceGroups, groupMoving), []group{groupResident})
		run.acceptRefusal("move", refusal)
	}
	// A refused purge ends reverse replication, after which the old copy would miss further writes.
	run.writers[groupMoving].setPaused(run.faultTime != faultBeforeRevert)
	run.waitForOldCopy()
	run.requireCellContent(2, groupResident, groupMoving)

	if run.faultTime == faultBeforeRevert {
		run.revertMove()
		return
	}
	run.injectFault(faultBeforePurge, 1)
	for result := run.Run("move", "purge", run.tenant); result.ExitCode != 0; result = run.Run("move", "purge", run.tenant) {
		run.requireContent(append(sourceGroups, groupMoving), []group{groupResident, groupMoving})
		run.acceptRefusal("purge", result.Stderr)
	}
	run.requireContent(sourceGroups, []group{groupResident, groupMoving})
}

// revertMove changes every row on the target, and requires the changes back on the source.
func (run *boundaryRun) revertMove() {
	run.updateMovingRows(2)
	run.injectFault(faultBeforeRevert, 2)
	tryRevert := func() (refusal string) {
		run.Run("move", "revert", run.tenant, "--timeout", "1ms")
		return run.waitForFlip()
	}
	for refusal := tryRevert(); refusal != ""; refusal = tryRevert() {
		run.requireCellContent(2, groupResident, groupMoving)
		run.acceptRefusal("revert", refusal)
	}
	run.MustRun("move", "purge", run.tenant)
	run.requireContent(append(sourceGroups, groupMoving), []group{groupResident})
}

func (run *boundaryRun) acceptRefusal(step, refusal string) {
	run.t.Logf("refused %s: %s", step, refusal)
	require.NotNil(run.t, run.undoFault, "%s was refused without a fault: %s", step, refusal)
	run.undoFault()
	run.undoFault = nil
}

// tryMove returns "" if the tenant has moved. Otherwise the move has ended.
func (run *boundaryRun) tryMove() (refusal string) {
	policy := map[bool]string{false: "refuse", true: "remap"}[run.model.isRemapped]
	run.MustRun("move", "start", run.tenant, "--to", "cell-2", "--cutover", "manual", "--on-collision", policy)
	move := run.WaitForMove(domain.TenantKey(run.tenant), func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_READY || move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED
	})
	if move.GetError() != "" {
		return move.GetError()
	}
	for _, table := range run.model.listTables((*boundaryTable).hasTenantRows) {
		pgtest.Exec(run.t, run.GetAppDSN(1), run.model.getInsertSQL(run.model.addRow(table, groupMoving)))
	}
	run.updateMovingRows(1)
	run.injectFault(faultBeforeCutover, 1)
	run.Run("move", "cutover", run.tenant, "--no-wait") // The move's state shows the outcome.
	if run.faultTime == faultDuringCutover {
		time.Sleep(time.Duration(run.model.random.IntN(150)) * time.Millisecond)
		run.injectFault(faultDuringCutover, 1)
	}
	return run.waitForFlip()
}

// waitForFlip aborts a move that waits for the operator.
func (run *boundaryRun) waitForFlip() (refusal string) {
	move := run.WaitForMove(domain.TenantKey(run.tenant), func(move *cellshiftv1.Move) bool {
		refusal = move.GetProgress().GetWaitingFor()
		return move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED || move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED || strings.HasPrefix(refusal, "the operator to")
	})
	if move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED || move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED {
		return move.GetError()
	}
	run.MustRun("move", "abort", run.tenant)
	return refusal
}

func (run *boundaryRun) updateMovingRows(cellNumber int) {
	script := ""
	for _, row := range run.model.rows {
		if row.group == groupMoving {
			row.version++
			script += fmt.Sprintf("UPDATE %s SET version = %d WHERE label = '%s';", row.table.name, row.version, row.getLabel())
		}
	}
	pgtest.Exec(run.t, run.GetAppDSN(cellNumber), script)
}

// injectFault, if this is its time, makes a link on a cell cross the tenant's boundary, or changes a reference row on the other cell.
// A link to a shared row makes that row contended, and undoing the fault makes it private again.
func (run *boundaryRun) injectFault(current faultTime, cellNumber int) {
	model := run.model
	tables := model.listTables(func(table *boundaryTable) bool {
		return table.hasTenantRows() && table.style != linkUndeclared && (table.linked.hasTenantRows() || table.linked.kind == kindReference && current != faultBeforePurge && current != faultDuringCutover)
	})
	if run.faultTime != current || len(tables) == 0 {
		return
	}
	run.faultTime = faultNever
	table, other := choose(model.random, tables...), []group{1: groupNeighbour, 2: groupResident}[cellNumber]
	if table.linked.kind == kindReference {
		setLabel := func(label string) {
			pgtest.Exec(run.t, run.GetAppDSN(3-cellNumber), fmt.Sprintf("UPDATE %s SET label = %s WHERE id = %d", table.linked.name, label, model.listRows(table.linked, groupGlobal)[0].id))
		}
		if current != faultBeforeRevert { // The source's neighbour references the row too.
			setLabel("'stranger ' || label")
			run.undoFault = func() { setLabel("replace(label, 'stranger ', '')") }
		}
		return
	}
	from, to := other, groupMoving
	switch direction := model.random.IntN(3); {
	case direction == 0 && current != faultBeforePurge:
		from, to = groupMoving, other
	case direction == 1 && table.kind == kindColumn && cellNumber == 1:
		from = groupUnowned
		pgtest.Exec(run.t, run.GetAppDSN(1), model.getInsertSQL(model.addRow(table, groupUnowned)))
	}
	row := choose(model.random, model.listRows(table, from)...)
	setLink := func(linked *boundaryRow) error {
		run.t.Logf("link from %s to %s", row.getLabel(), linked.getLabel())
		_, err := pgtest.Connect(run.t, run.GetAppDSN(cellNumber)).Exec(run.t.Context(),
			fmt.Sprintf("UPDATE %s SET link_id = (SELECT id FROM %s WHERE label = '%s') WHERE label = '%s'", table.name, table.linked.name, linked.getLabel(), row.getLabel()))
		if err == nil {
			row.linked = linked
		}
		return err
	}
	previous := row.linked
	if err := setLink(choose(model.random, model.listRows(table.linked, to)...)); err != nil {
		run.t.Log("refused write:", err)
		require.Contains(run.t, []faultTime{faultDuringCutover, faultBeforePurge}, current, "only a reference to a row that has left may be refused: %v", err)
		return
	}
	run.undoFault = func() { require.NoError(run.t, setLink(previous)) }
}

// waitForOldCopy waits until reverse replication has applied the writers' last changes.
func (run *boundaryRun) waitForOldCopy() {
	model, unlock := run.lockWriters()
	defer unlock()
	conn := pgtest.Connect(run.t, run.GetAdminDSN(1))
	require.EventuallyWithT(run.t, func(collect *assert.CollectT) {
		var actual []string
		require.NoError(collect, conn.QueryRow(run.t.Context(), model.getContentSQL()).Scan(&actual))
		require.ElementsMatch(collect, model.listContent(append(sourceGroups, groupMoving)...), actual)
	}, time.Minute, 20*time.Millisecond, "content of the old copy")
}

func (run *boundaryRun) requireContent(onSource, onTarget []group) {
	run.t.Helper()
	run.requireCellContent(1, onSource...)
	run.requireCellContent(2, onTarget...)
}

func (run *boundaryRun) requireCellContent(cellNumber int, groups ...group) {
	run.t.Helper()
	model, unlock := run.lockWriters()
	defer unlock()
	actual := pgtest.QueryValue[[]string](run.t, run.GetAdminDSN(cellNumber), run.model.getContentSQL())
	require.ElementsMatch(run.t, model.listContent(groups...), actual, "content of cell %d", cellNumber)
	// The content shows every foreign key except that of org.
	for _, table := range run.model.listTables(func(table *boundaryTable) bool { return table.kind == kindColumn }) {
		require.Zero(run.t, pgtest.QueryValue[int](run.t, run.GetAdminDSN(cellNumber), "SELECT count(*) FROM "+table.name+" WHERE org NOT IN (SELECT id FROM organizations)"))
	}
}
