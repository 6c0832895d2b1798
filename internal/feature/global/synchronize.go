package global

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// continuity says how a replica's position relates to the home's log.
type continuity int

const (
	// continuous means that the log leads from the replica's position to the home's.
	continuous continuity = iota
	// behind means that the home has pruned entries that the replica lacks.
	behind
	// diverged means that the replica can have changes that the home has lost, or never had.
	diverged
)

// entry is a row of cellshift.global_change on the home.
type entry struct {
	TransactionID string
	Token         int64
	OID           uint32
	Key           rowKey
	Operation     string
	IsTombstone   bool
	// DeletionNumber, OldColumns, OldRow and Settings are empty except in a tombstone, and in one that every replica applied long ago.
	DeletionNumber int64
	OldColumns     []string
	OldRow         string
	Settings       loggedSettings
}

const selectEntriesSQL = `SELECT transaction_id::text, token, relation::oid, coalesce(key::text, ''), operation, is_tombstone,
	coalesce(deletion_number, 0), old_columns, coalesce(old_row, ''), settings FROM `

// batch is one synchronization: a REPEATABLE READ transaction on the home, and a READ COMMITTED one on the replica.
type batch struct {
	*replicator
	tables []*table
	// from is the replica's position, to the home's, and base the home's oldest checkpoint.
	from, to, base position
	continuity     continuity
	// entries are those that the replica has not applied.
	entries []entry
	// hasInsertions is true if a referenced table has gained a row.
	hasInsertions bool
	// replicatedNames is cellshift.global_state.replicated_tables, and unpairedTables has the home's tables with such a name that are not in tables.
	replicatedNames []string
	unpairedTables  []*cellTable
	// formerHomeNames is cellshift.global_state.former_home_tables.
	formerHomeNames []string
	// logID is the identity of the home's log, and followedLogID that of the log to which the replica's position refers.
	logID, followedLogID logID
	// needsReport is true if the home's record of the replica lacks a deletion.
	needsReport bool
	// settings are those of the deletion that is being repeated, or nil before the first.
	settings map[string]string
}

// errMerged ends a batch whose snapshot lacks the rows that it has just inserted on the home.
var errMerged = errors.New("the home has received rows of the replica")

// synchronize makes the replica equal to a new snapshot of the home, and counts a cycle.
func (worker *replicator) synchronize(ctx context.Context) error {
	var startTime int64
	err := errMerged
	for errors.Is(err, errMerged) {
		current := &batch{replicator: worker}
		var home string
		var hasEndedWrites bool
		err = worker.replica.QueryRow(ctx, `SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::bigint,
			coalesce((SELECT home_cell FROM cellshift.global_state WHERE NOT is_home), ''), (SELECT replicated_tables FROM cellshift.global_state),
			(SELECT former_home_tables FROM cellshift.global_state), coalesce((SELECT log_id::text FROM cellshift.global_state), ''), `+hasEndedWritesSQL).
			Scan(&startTime, &home, &current.replicatedNames, &current.formerHomeNames, &current.followedLogID, &hasEndedWrites)
		if err == nil && home != string(worker.Home.Name) {
			err = fmt.Errorf("the controllers have not made cell %s a replica of cell %s yet", worker.Replica.Name, worker.Home.Name)
		}
		if err == nil {
			err = current.run(ctx)
		}
		if err == nil && hasEndedWrites {
			err = current.checkMigratedWrites(ctx)
		}
	}
	if err != nil {
		return err
	}
	_, err = worker.replica.Exec(ctx, `WITH cleared AS (UPDATE cellshift.global_state SET error = '' WHERE error <> '')
		SELECT setval('cellshift.global_insertion_count', insertion_count), setval('cellshift.global_cycle_time', $1), setval('cellshift.global_cycle', cellshift.get_global_cycle() + 1),
			set_config('synchronous_commit', 'off', true) FROM cellshift.global_state`, startTime)
	return err
}

func (batch *batch) run(ctx context.Context) (err error) {
	if _, err := batch.home.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"); err != nil {
		return err
	}
	if err := batch.readState(ctx); err != nil {
		return err
	}
	if err := batch.readLog(ctx); err != nil {
		return err
	}
	if batch.continuity != continuous || len(batch.entries) > 0 || slices.ContainsFunc(batch.tables, func(table *table) bool { return table.needsComparison }) {
		err = batch.writeReplica(ctx)
	} else {
		_, err = batch.home.Exec(ctx, "COMMIT")
	}
	if err != nil {
		return err
	}
	batch.checksum = batch.to.Checksum
	clear(batch.mergedKeys)
	return batch.sendReport(ctx)
}

func (batch *batch) readState(ctx context.Context) error {
	err := batch.home.QueryRow(ctx, `SELECT c.home_snapshot::text, c.change_count, log_id::text, `+needsReportSQL+` FROM cellshift.global_checkpoint c, cellshift.global_state
		WHERE is_home ORDER BY 2 LIMIT 1`, batch.Replica.Name).Scan(&batch.base.Snapshot, &batch.base.ChangeCount, &batch.logID, &batch.needsReport)
	if errors.Is(err, pgx.ErrNoRows) {
		return fmt.Errorf("the controllers have not made cell %s the home yet", batch.Home.Name)
	} else if err != nil {
		return err
	}
	if batch.logID != batch.followedLogID {
		if err := batch.joinLog(ctx); err != nil {
			return err
		}
	}
	if batch.to, err = readPosition(ctx, batch.home); err != nil {
		return err
	}
	if batch.from, err = readPosition(ctx, batch.replica); err != nil {
		return err
	}
	homeTables, err := listCellTables(ctx, batch.home)
	if err != nil {
		return err
	}
	replicaTables, err := listCellTables(ctx, batch.replica)
	if err != nil {
		return err
	}
	paired, err := pairTables(homeTables, replicaTables)
	if err != nil {
		return err
	}
	for _, current := range paired {
		var isPostponed bool
		if current.replica.IsMigrationOpen && current.isJoining() && current.replica.IsCreated {
			// The migration can still need the rows that it has inserted.
			if err := batch.replica.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+current.replica.Relation+")", pgx.QueryExecModeExec).Scan(&isPostponed); err != nil {
				return err
			}
		}
		if !isPostponed {
			// During a migration, a comparison would undo the replica's run with the rows of a home that is migrated later.
			current.needsComparison = current.needsComparison || (current.isAltered || current.replica.IsModified) && !current.replica.IsMigrationOpen
			batch.tables = append(batch.tables, current)
		}
	}
	batch.unpairedTables = slices.DeleteFunc(homeTables, func(home *cellTable) bool {
		return !slices.Contains(batch.replicatedNames, home.Name) || slices.ContainsFunc(paired, func(current *table) bool { return current.home == home })
	})
	return nil
}

// readLog sets continuity and entries, and gives each table its part of them.
func (batch *batch) readLog(ctx context.Context) (err error) {
	checksum := batch.from.Checksum
	if batch.from.Snapshot != "" {
		if batch.entries, err = batch.readEntries(ctx, `cellshift.list_global_changes($1)`, batch.from.Snapshot); err != nil {
			return err
		}
	}
	for _, current := range batch.entries {
		checksum ^= current.Token
	}
	if batch.from.Snapshot == "" || checksum != batch.to.Checksum {
		if err := batch.recoverLog(ctx); err != nil {
			return err
		}
	}
	tablesByOID := map[uint32]*table{}
	for _, current := range batch.tables {
		tablesByOID[current.home.OID] = current
		current.needsComparison = current.needsComparison || batch.continuity != continuous
	}
	for _, current := range batch.entries {
		switch table := tablesByOID[current.OID]; {
		case table == nil:
			if index := slices.IndexFunc(batch.unpairedTables, func(home *cellTable) bool { return home.OID == current.OID }); index >= 0 && current.IsTombstone {
				return batch.newUnpairedError(batch.unpairedTables[index])
			}
		case table.isJoining():
		case current.Key == "":
			table.needsComparison = true
		default:
			table.changed[current.Key] = true
			table.addEntry(current)
		}
	}
	return batch.inheritTombstones(ctx)
}

func (table *table) addEntry(added entry) {
	table.operations[added.Key] += added.Operation
	if !added.IsTombstone {
		return
	}
	if first, exists := table.tombstones[added.Key]; exists && first.DeletionNumber <= added.DeletionNumber {
		table.laterTombstones, added = append(table.laterTombstones, added), first
	} else if exists {
		table.laterTombstones = append(table.laterTombstones, first)
	}
	table.tombstones[added.Key] = added
}

func (batch *batch) readEntries(ctx context.Context, fromSQL string, arguments ...any) ([]entry, error) {
	rows, _ := batch.home.Query(ctx, selectEntriesSQL+fromSQL, arguments...) // CollectRows reports the error.
	entries, err := pgx.CollectRows(rows, pgx.RowToStructByPos[entry])
	if err != nil {
		return nil, fmt.Errorf("read the log of global tables: %w", err)
	}
	return entries, nil
}

// writeReplica commits both transactions, the home's first.
func (batch *batch) writeReplica(ctx context.Context) error {
	if err := batch.reserveOrigin(ctx); err != nil {
		return err
	}
	if _, err := batch.replica.Exec(ctx, "BEGIN"); err != nil {
		return err
	}
	if err := batch.compareTables(ctx); err != nil {
		return err
	}
	if err := batch.switchOrigin(ctx, true); err != nil {
		return err
	}
	if err := batch.applyChanges(ctx); err != nil {
		return err
	}
	if err := batch.switchOrigin(ctx, false); err != nil {
		return err
	}
	if err := batch.checkHomeStorage(ctx); err != nil {
		return err
	}
	if err := batch.copySequences(ctx); err != nil {
		return fmt.Errorf("copy the positions of the global tables' sequences: %w", err)
	}
	if err := batch.recordPosition(ctx); err != nil {
		return fmt.Errorf("record the position of the global tables: %w", err)
	}
	if err := batch.commitHomeDurably(ctx); err != nil {
		return err
	}
	failpoint.Reach("global/before-commit")
	_, err := batch.replica.Exec(ctx, "COMMIT")
	return err
}

// checkHomeStorage fails if DDL has replaced a table's storage since the snapshot, in which the table then appears empty.
func (batch *batch) checkHomeStorage(ctx context.Context) error {
	var isReplaced bool
	err := batch.home.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.global_table, cellshift.list_members(relation) member JOIN pg_class ON oid = member
		WHERE coalesce(pg_relation_filenode(oid), 0) <> relfilenode OR to_regclass(format('%s.%I', relnamespace::regnamespace, relname)) IS DISTINCT FROM oid)`).Scan(&isReplaced)
	if err == nil && isReplaced {
		return errors.New("DDL has changed a global table on the home during a synchronization")
	}
	return err
}

func (batch *batch) recordPosition(ctx context.Context) error {
	statements := &pgx.Batch{}
	statements.Queue(`UPDATE cellshift.global_state SET home_snapshot = $1, change_count = $2, checksum = $3, insertion_count = insertion_count + $4::boolean::int`,
		batch.to.Snapshot, batch.to.ChangeCount, batch.to.Checksum, batch.hasInsertions)
	for _, current := range batch.tables {
		if current.needsComparison {
			statements.Queue(`UPDATE cellshift.global_table SET signature = $2, home_id = $3, prefers_home = false, is_created = false WHERE relation = $1::oid`,
				current.replica.OID, current.getSignature(), current.home.ID)
			statements.Queue(`UPDATE cellshift.global_state SET replicated_tables = replicated_tables || $1::text, former_home_tables = array_remove(former_home_tables, $1)
				WHERE $1 <> ALL (replicated_tables)
				AND EXISTS (SELECT FROM cellshift.global_table WHERE relation = $2::oid)`, current.replica.Name, current.replica.OID)
		}
	}
	entries := batch.entries
	if batch.continuity != continuous {
		var err error
		if entries, err = batch.readEntries(ctx, "cellshift.global_change"); err != nil {
			return err
		}
		statements.Queue(`DELETE FROM cellshift.global_change`)
	} else if batch.prunedCount != batch.base.ChangeCount {
		// recoverLog repeats a tombstone whose token the replica lacks, so the token must outlive the home's entry.
		statements.Queue(`DELETE FROM cellshift.global_change WHERE transaction_id < pg_snapshot_xmin($1) AND (NOT is_tombstone OR created_at < now() - $2::interval)`,
			batch.base.Snapshot, 2*DefaultRetention.TombstoneAge)
	}
	batch.prunedCount = batch.base.ChangeCount
	for page := range slices.Chunk(entries, 20*keysPerStatement) {
		statements.Queue(`INSERT INTO cellshift.global_change (transaction_id, token, is_tombstone, operation, relation, key)
			SELECT transaction_id, token, is_tombstone, '', nullif(relation, 0), nullif(key, '')::text[]
			FROM unnest($1::text[]::xid8[], $2::bigint[], $3::boolean[], $4::oid[], $5::text[]) AS applied(transaction_id, token, is_tombstone, relation, key)`,
			sliceutil.Map(page, func(current entry) string { return current.TransactionID }),
			sliceutil.Map(page, func(current entry) int64 { return current.Token }),
			sliceutil.Map(page, func(current entry) bool { return current.IsTombstone }),
			sliceutil.Map(page, batch.findTombstoneTable),
			sliceutil.Map(page, func(current entry) rowKey {
				if !current.IsTombstone {
					return ""
				}
				return current.Key
			}))
	}
	return batch.replica.SendBatch(ctx, statements).Close()
}

// findTombstoneTable returns the OID of the replica's table, or 0 unless applied is a tombstone of one.
func (batch *batch) findTombstoneTable(applied entry) uint32 {
	if index := slices.IndexFunc(batch.tables, func(current *table) bool { return applied.IsTombstone && current.home.OID == applied.OID }); index >= 0 {
		return batch.tables[index].replica.OID
	}
	return 0
}

// runInContext runs work on the replica, with the owner's role and settings if the table's expressions or runsTriggers need them.
func (batch *batch) runInContext(ctx context.Context, table *table, runsTriggers bool, work func() error) (err error) {
	if _, isKnown := batch.contexts[table.replica.OID]; !isKnown {
		if batch.contexts, err = pg.ReadExpressionContexts(ctx, batch.replica); err != nil {
			return err
		}
	}
	scope := batch.contexts[table.replica.OID]
	if runsTriggers {
		scope = scope.WithApplicationCode().WithSettings(batch.settings)
	}
	return runWithCode(ctx, batch.replica, scope, work)
}

// runWithCode enters scope only if it calls the application's code. The text of a money value still needs the pinned lc_monetary.
func runWithCode(ctx context.Context, conn *pgx.Conn, scope pg.ExpressionContext, work func() error) error {
	if !scope.CallsApplicationCode {
		return work()
	}
	return pg.UseExpressionContext(ctx, conn, scope.WithoutSetting("lc_monetary"), work)
}

func formatOID(oid uint32) string {
	return pg.QuoteLiteral(strconv.FormatUint(uint64(oid), 10)) + "::oid"
}
