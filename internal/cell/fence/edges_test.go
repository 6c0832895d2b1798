package fence_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	secondNeighbourProject = "INSERT INTO project VALUES (21, 2);"
	fallbackTable          = "CREATE TABLE label (id int PRIMARY KEY, project_id bigint, org_id int);"
	fallbackRule           = "  public.label: {any_of: [{parent: {column: project_id, table: public.project}}, {column: org_id}]}"
	tenantReparenting      = "UPDATE note SET project_id = 11 WHERE id = 100"
	isTenantUnlockedSQL    = "cellshift.is_lock_free(cellshift.get_write_lock('1'))"
)

func TestLogHasEveryEndedEdgeOfANeighbour(t *testing.T) {
	t.Parallel()
	// Without the event triggers, a renamed column sends every write down the unbound path.
	for name, migration := range map[string]string{"bound": "SELECT", "unbound": "ALTER TABLE project RENAME org_id TO owner_id; ALTER TABLE note RENAME project_id TO venture_id"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureIn(t, newUnprivilegedDatabase(t), secondNeighbourProject+
				"INSERT INTO org VALUES (3); ALTER TABLE note DROP CONSTRAINT note_project_id_fkey, ADD FOREIGN KEY (project_id) REFERENCES project", "")
			f.startLog()
			f.beginExport()
			f.execute(f.app, migration)
			owner, parent := "org_id", "project_id"
			if name == "unbound" {
				owner, parent = "owner_id", "venture_id"
			}
			f.requireLogged("UPDATE project SET "+owner+" = 3 WHERE id = 21", "t 1 project id 21")
			f.requireLogged("UPDATE note SET "+parent+" = 21 WHERE id = 200", "t 1 note id 200")
			f.requireLogged("UPDATE note SET id = 201 WHERE id = 200", "t 1 note id 200", "t 1 note id 201")
			f.requireLogged("WITH deleted AS (DELETE FROM project WHERE id = 21 RETURNING id) INSERT INTO project SELECT id, 2 FROM deleted", "t 1 project id 21")
			f.requireLogged("UPDATE note SET n = 1 WHERE id = 201; DELETE FROM project WHERE id = 20")
			f.execute(f.app, "BEGIN; DELETE FROM note WHERE id = 201")
			require.Equal(t, "true", f.queryText(f.admin, isTenantUnlockedSQL))
			f.requireLogged("COMMIT", "t 1 note id 201")
			f.execute(f.connectAdmin(), "SET session_replication_role = replica; DELETE FROM project WHERE id = 21")
			require.Equal(t, []string{"t 1 project id 21"}, f.readLog(), "replica role skips the foreign key")
		})
	}
}

// An aborted attempt or an activation can make the tenant exporting before the writer commits.
func TestEndedEdgeIsLoggedForATenantThatCanBeginToExport(t *testing.T) {
	t.Parallel()
	f := newFixture(t, secondNeighbourProject, "")
	f.startLog()
	f.moveAway()
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
	require.NoError(t, err)
	f.execute(f.app, "BEGIN; UPDATE note SET project_id = 21 WHERE id = 200")
	require.Equal(t, "0", f.queryText(f.admin, "SELECT count(*) FROM pg_locks WHERE relation = 'cellshift.pending_orphan'::regclass AND mode = 'RowExclusiveLock'"+
		" AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"), "a present parent needs no check at commit")
	f.requireLogged("COMMIT", "t 1 note id 200", "t 3 note id 200")
}

func (f *fixture) beginEdgeWait(tableName, keyValue string) *fence.Wait {
	f.t.Helper()
	table := f.getFirstLink(tableName).Parent
	waits, err := fence.BeginEdgeWaits(f.ctx, f.admin, "1", f.schema, map[uint32][]string{table.OID: {keyValue}})
	require.NoError(f.t, err)
	return waits[table.OID]
}

func TestEdgeWaitHasOnlyTheWritersOfDescendants(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, "", "")
	f.openSnapshot("REPEATABLE READ")
	f.connectApp("BEGIN; " + neighbourWrite + "; UPDATE note SET n = 1 WHERE id = 200")
	writer := f.connectApp("BEGIN; UPDATE attachment SET n = 1 WHERE id = 2000")
	wait := f.beginEdgeWait("note", "200")
	f.connectApp("BEGIN; INSERT INTO attachment VALUES (2001, 200)")
	for _, step := range []struct{ description, sql string }{
		{fmt.Sprintf("pid %d ", writer.PgConn().PID()), "PREPARE TRANSACTION 'edge wait'"},
		{"prepared transaction 'edge wait'", "COMMIT PREPARED 'edge wait'"},
	} {
		require.Len(t, wait.Remaining, 1)
		require.Contains(t, wait.Remaining[0].Description, step.description)
		f.execute(writer, step.sql)
		require.NoError(t, fence.PollWaits(f.ctx, f.admin, "1", wait))
	}
	require.Empty(t, wait.Remaining)
}

// Each snapshot follows the start of the export, and has no lock that a wait could see.
func TestEdgeWaitOutdatesOnlyTheWritesBelowItsKey(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, secondNeighbourProject+"INSERT INTO note VALUES (210, 21)", "")
	early, late, unrelated := f.openSnapshot("REPEATABLE READ"), f.openSnapshot("SERIALIZABLE"), f.openSnapshot("REPEATABLE READ")
	f.requireLogged("UPDATE project SET org_id = 1 WHERE id = 20; UPDATE project SET n = 1 WHERE id = 21", "t 1 project id 20", "r 1 project 20")
	require.Empty(t, f.beginEdgeWait("project", "20").Remaining)
	f.execute(early, "UPDATE attachment SET n = 1 WHERE id = 2000; COMMIT")
	require.Equal(t, []string{"r 1 attachment 2000"}, f.readLog())

	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 2, Generation: 2})
	require.NoError(t, err)
	f.requireRefusal(f.try(late, "UPDATE note SET n = 1 WHERE id = 200"), fence.StateStale)
	f.execute(unrelated, "UPDATE note SET n = 1 WHERE id = 210; INSERT INTO note VALUES (211, 21); COMMIT")
}

func TestOldSnapshotTellsAnUpdatedParentFromADeletedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "INSERT INTO note VALUES (201, 20), (202, 20)", "")
	writers := map[int]*pgx.Conn{200: f.openSnapshot("REPEATABLE READ"), 201: f.openSnapshot("REPEATABLE READ"), 202: f.openSnapshot("REPEATABLE READ")}
	f.execute(f.app, "UPDATE note SET n = 1 WHERE project_id = 20")
	f.execute(f.app, "DELETE FROM note WHERE id = 201; UPDATE note SET id = 203 WHERE id = 202")
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
	require.NoError(t, err)
	f.execute(f.admin, fence.CountClaimsSQL)
	for noteID, writer := range writers {
		err := f.try(writer, fmt.Sprintf("INSERT INTO attachment VALUES (%d, %[1]d); COMMIT", noteID))
		if noteID == 200 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "names an absent parent")
		}
	}
}

func TestRowThatFallsBackFromAnAbsentParentIsLockedAndLogged(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, fallbackTable, fallbackRule)
	f.requireLogged("INSERT INTO label VALUES (1, 20, 2), (2, NULL, 2)")
	f.execute(f.app, "BEGIN; INSERT INTO label VALUES (3, 12, 2)")
	require.Equal(t, "false", f.queryText(f.admin, isTenantUnlockedSQL))
	f.requireLogged("COMMIT", "r 1 label 3")
}

// The parent can lose its tenant before the row commits, and no foreign key's lock prevents that.
func TestRowThatCanFallBackFromAParentWithoutTenantIsLockedAndLogged(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		constraintSQL string
		expected      []string
	}{"nullable tenant": {"DROP NOT NULL", []string{"r 1 label 1"}}, "required tenant": {"SET NOT NULL", nil}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newExportingFixture(t, fallbackTable+"ALTER TABLE label ADD FOREIGN KEY (project_id) REFERENCES project; ALTER TABLE project ALTER org_id "+test.constraintSQL, fallbackRule)
			f.requireLogged("INSERT INTO label VALUES (1, 20, 1)", test.expected...)
			f.requireLogged("INSERT INTO label VALUES (2, 20, 2)")
		})
	}
}

// The cascade's trigger finds no project, and attributes the label to tenant 2.
func TestDeletionEndsTheEdgeOfACascadedRowThatFallsBack(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, fallbackTable+"ALTER TABLE label ADD FOREIGN KEY (project_id) REFERENCES project ON DELETE CASCADE; INSERT INTO label VALUES (1, 11, 2)", fallbackRule)
	f.requireLogged("DELETE FROM project WHERE id = 11", "r 1 project 11", "t 1 project id 11")
}

func TestWriteOfAnOrphanThatTheTenantHasAdoptedIsRefusedAfterTheSeal(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, "INSERT INTO attachment VALUES (3000, 300), (3001, 300), (4000, 400)", "")
	snapshot := f.openSnapshot("REPEATABLE READ")
	f.execute(f.app, "BEGIN; INSERT INTO note VALUES (300, 10)")
	freezer, adopted, neighbour := f.connectAdmin(), f.connectApp(""), f.connectApp("")
	sealed := f.startBlocked(freezer, func() error {
		frozen, err := fence.Freeze(f.ctx, freezer, lease, 1, freezeOptions)
		if err != nil {
			return err
		}
		return frozen.Seal(f.ctx, "cell-2")
	})
	adoptedResult := f.startBlockedSQL(adopted, "UPDATE attachment SET n = 1 WHERE id = 3000")
	neighbourResult := f.startBlockedSQL(neighbour, "DELETE FROM attachment WHERE id = 4000")
	f.execute(f.app, "COMMIT")
	require.NoError(t, <-sealed)
	f.requireRefusal(<-adoptedResult, fence.StateSealed)
	require.NoError(t, <-neighbourResult)
	f.requireRefusal(f.try(snapshot, "DELETE FROM attachment WHERE id = 3001"), fence.StateStale)
}

// newHoldFixture has a private server, because another test's creation of a slot would wait for a held write, which then passes.
func newHoldFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixtureIn(t, pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t), secondNeighbourProject, "")
	f.beginExport()
	return f
}

// lockReparenting returns the function that ends the hold.
func (f *fixture) lockReparenting(isStrict bool) (release func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	conn, drained, result := f.connectAdmin(), make(chan struct{}), make(chan error, 1)
	go func() {
		result <- fence.LockReparenting(ctx, conn, "1", fence.ReparentingLock{Duration: testTimeout, IsStrict: isStrict, OnDrained: func() { close(drained) }})
	}()
	<-drained
	return func() {
		cancel()
		require.ErrorIs(f.t, <-result, context.Canceled)
	}
}

// startHeld runs sql in the background, and returns when it waits for the hold.
func (f *fixture) startHeld(sql string) <-chan error {
	conn, result := f.connectApp(""), make(chan error, 1)
	pid := conn.PgConn().PID()
	go func() { result <- f.try(conn, sql) }()
	f.waitUntil(fmt.Sprintf("EXISTS (SELECT FROM cellshift.advisory_lock WHERE pid = %d AND key = cellshift.get_held_writer_lock('1'))", pid))
	return result
}

func TestHeldWriteWaitsWithoutDelayingTheFreeze(t *testing.T) {
	t.Parallel()
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprintf("sealed=%t", isSealed), func(t *testing.T) {
			t.Parallel()
			f := newHoldFixture(t)
			release := f.lockReparenting(false)
			f.execute(f.app, tenantWrite+"; UPDATE note SET project_id = 21 WHERE id = 200")
			results := []<-chan error{f.startHeld(tenantReparenting), f.startHeld("UPDATE project SET org_id = 1 WHERE id = 20")}
			remaining := f.beginEdgeWait("project", "10").Remaining
			require.Equal(t, []bool{true}, sliceutil.Map(remaining, func(transaction fence.Transaction) bool { return transaction.IsHeld }))
			if isSealed {
				require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
			}
			release()
			for _, result := range results {
				if isSealed {
					f.requireRefusal(<-result, fence.StateSealed)
				} else {
					require.NoError(t, <-result)
				}
			}
		})
	}
}

func TestHeldWriteIsRefusedAtItsDeadline(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	defer f.lockReparenting(false)()
	start := time.Now()
	f.requireRefused(fence.StateFrozen, "SET cellshift.max_wait_ms = 300; DELETE FROM note WHERE id = 100")
	require.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond)
}

func TestHoldDoesNotDelayATransactionThatTheCutoverCanNeed(t *testing.T) {
	t.Parallel()
	for _, isStrict := range []bool{false, true} {
		t.Run(fmt.Sprintf("strict=%t", isStrict), func(t *testing.T) {
			t.Parallel()
			f := newHoldFixture(t)
			defer f.lockReparenting(isStrict)()
			requireOutcome := func(err error) {
				t.Helper()
				if isStrict {
					f.requireRefusal(err, fence.StateFrozen)
				} else {
					require.NoError(t, err)
				}
			}
			for _, prefix := range []string{tenantWrite, "SAVEPOINT s"} {
				requireOutcome(f.try(f.app, "BEGIN; "+prefix+"; "+tenantReparenting))
				f.execute(f.app, "ROLLBACK")
			}
			result := f.startHeld(tenantReparenting)
			f.execute(f.app, "UPDATE note SET n = 1 WHERE id = 100")
			requireOutcome(<-result)
		})
	}
}

func TestUpgradeEndsTheLedgersThatLackEndedEdges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	for _, step := range []struct{ sql, expectedIncarnation string }{{"SELECT", "first"}, {"DROP TABLE cellshift.edge_counter", ""}} {
		f.execute(f.admin, "SELECT cellshift.reset_source_ledger('1', 'ledger', 'first', 0); UPDATE cellshift.installation SET runtime_digest = ''; "+step.sql)
		f.install()
		require.Equal(t, step.expectedIncarnation, f.queryText(f.admin, "SELECT incarnation FROM cellshift.source_ledger"))
	}
}
