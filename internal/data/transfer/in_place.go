package transfer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// maxChangedBytes bounds the values that one transaction of updates holds in memory. The rows beyond it are replaced.
const maxChangedBytes = 8 << 20

// inPlaceUpdate precedes a transfer of a round, and updates those of its rows that exist on both cells and differ in no fixed column.
// Such an update changes no unique value, edge or owner, so it commits by itself. It only saves work: whatever it
// has not written and read back is left to the transfer, which also reports the errors.
type inPlaceUpdate struct {
	applier *Applier
	// snapshot must not be empty, since the source can be read twice.
	snapshot pg.SnapshotID
	// markerSQL is that of the transfer.
	markerSQL string
	// tables is a result of selectUpdatedTables.
	tables map[*Table]bool
}

// selectUpdatedTables returns the tables whose keys are cheaper to update than to replace, and whose rows can be updated.
func selectUpdatedTables(keys map[*Table][]changelog.Key, priority Priority) map[*Table]bool {
	tables := map[*Table]bool{}
	for table, tableKeys := range keys {
		tables[table] = table.cost.favoursUpdate(len(tableKeys), priority) && table.getRowFormat() != nil
	}
	return tables
}

// updateRows returns the items that the transfer still has to run.
func (update inPlaceUpdate) updateRows(ctx context.Context, items []item) (remaining []item) {
	var candidates []item
	for _, next := range items {
		if update.tables[next.table] {
			candidates = append(candidates, next)
		} else {
			remaining = append(remaining, next)
		}
	}
	for len(candidates) > 0 {
		differences := make([]*tableDifference, len(candidates))
		for index, candidate := range candidates {
			differences[index] = newTableDifference(candidate.table.getRowFormat(), candidate.keys)
		}
		err := update.applier.useConnections(ctx, func(source, target *pgx.Conn) error { return update.runTransaction(ctx, differences, source, target) })
		if err == nil {
			for _, difference := range differences {
				if next := difference.getRemainingItem(); len(next.keys)+len(next.table.references)+len(next.table.assignmentPaths) > 0 {
					remaining = append(remaining, next)
				}
			}
			return remaining
		}
		failure, isOfTable := errors.AsType[*tableError](err)
		if !isOfTable {
			break
		}
		if !failure.table.hasReportedUpdateFailure.Swap(true) {
			slog.Warn("rows are replaced, because their update in place failed", "tenant", update.applier.Lease.Tenant, "error", err)
		}
		index := slices.IndexFunc(candidates, func(candidate item) bool { return candidate.table == failure.table })
		remaining = append(remaining, candidates[index])
		candidates = slices.Delete(candidates, index, index+1)
	}
	return append(remaining, candidates...)
}

// runTransaction leaves a transaction open after an error, so that the pools discard the connections.
func (update inPlaceUpdate) runTransaction(ctx context.Context, differences []*tableDifference, source, target *pgx.Conn) error {
	// The target is read first, so that the source reads an inserted row only once.
	if err := update.readTarget(ctx, differences, target); err != nil {
		return err
	}
	if err := update.readSource(ctx, differences, source); err != nil {
		return err
	}
	commitSQL := "COMMIT"
	if changed := slices.DeleteFunc(slices.Clone(differences), func(difference *tableDifference) bool { return len(difference.groups) == 0 }); len(changed) > 0 {
		if err := writeDifferences(ctx, changed, target); err != nil {
			return err
		}
		commitSQL = update.markerSQL + ";COMMIT"
	}
	return target.PgConn().Exec(ctx, commitSQL).Close()
}

func (update inPlaceUpdate) readTarget(ctx context.Context, differences []*tableDifference, target *pgx.Conn) error {
	var batch statementBatch
	batch.queueCommands("BEGIN", fence.GetLeaseCheckSQL(update.applier.Lease), "SET LOCAL synchronous_commit = off", roundLockTimeoutSQL)
	for _, difference := range differences {
		batch.queueQuery(difference.format.table, difference.getTargetSQL(), difference.addTargetRow)
	}
	return batch.executeStatements(ctx, target)
}

func (update inPlaceUpdate) readSource(ctx context.Context, differences []*tableDifference, source *pgx.Conn) error {
	remainingBytes := maxChangedBytes
	for _, getQuery := range []func(*tableDifference) string{(*tableDifference).getSourceSQL, (*tableDifference).getLargeValuesSQL} {
		var batch statementBatch
		batch.queueCommands(strings.FieldsFunc(update.snapshot.GetBeginSQL(), func(character rune) bool { return character == ';' })...)
		hasQuery := false
		for _, difference := range differences {
			if query := getQuery(difference); query != "" {
				hasQuery = true
				batch.queueQuery(difference.format.table, query, func(row [][]byte) error {
					remainingBytes -= difference.addSourceRow(row, remainingBytes)
					return nil
				})
			}
		}
		if !hasQuery {
			return nil
		}
		batch.queueCommands("COMMIT")
		if err := batch.executeStatements(ctx, source); err != nil {
			return err
		}
	}
	return nil
}

// writeDifferences updates the rows, and fails unless each then equals the source's.
func writeDifferences(ctx context.Context, differences []*tableDifference, target *pgx.Conn) error {
	var batch statementBatch
	// With any other join than a nested loop, an UPDATE would read its whole table.
	batch.queueCommands("SET LOCAL enable_hashjoin = off", "SET LOCAL enable_mergejoin = off")
	for _, difference := range differences {
		table := difference.format.table
		batch.queueQuery(table, table.enterSQL, nil)
		difference.queueUpdates(&batch)
		batch.queueCommands(table.leaveSQL)
	}
	batch.queueCommands("SET LOCAL enable_hashjoin TO DEFAULT", "SET LOCAL enable_mergejoin TO DEFAULT")
	var writtenOIDs []uint32
	for _, difference := range differences {
		batch.queueQuery(difference.format.table, difference.getReadBackSQL(), difference.addUpdatedRow)
		writtenOIDs = append(writtenOIDs, difference.listWrittenOIDs()...)
	}
	triggerCheck := getTriggerCheck(writtenOIDs, false)[0]
	batch.queueQuery(nil, triggerCheck.sql, triggerCheck.handleRow)
	if err := batch.executeStatements(ctx, target); err != nil {
		return err
	}
	for _, difference := range differences {
		if err := difference.checkVerifiedCount(); err != nil {
			return &tableError{table: difference.format.table, cause: err}
		}
	}
	return nil
}
