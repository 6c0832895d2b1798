package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ErrUnmovable marks a failure that no retry can resolve, such as a collision with
// another tenant's row.
var ErrUnmovable = errors.New("the tenant cannot be moved")

// BlockedError means that a job waits, for any time, for a change that the operator has begun, such as a migration that has reached only one cell.
type BlockedError struct{ Cause error }

func (err *BlockedError) Error() string { return err.Cause.Error() }

func (err *BlockedError) Unwrap() error { return err.Cause }

// Applier writes one tenant's rows to the target. It is safe for concurrent use.
type Applier struct {
	Catalog        *Catalog
	Lease          fence.Lease
	Source, Target *pg.Pool
	// Standbys, if not nil, serves the reads of CopyRanges whenever it can.
	Standbys StandbySource
	// MaxTransfers, if not zero, lowers the number of a replacement's concurrent transactions.
	MaxTransfers int
	// Spool durably schedules changes for a later round.
	Spool func(context.Context, []changelog.Change) error
	// RequestMarkerSQL, if not nil, returns the statement that records a marker which follows every earlier commit on the source.
	// A chunk that evicts rows commits with it: those rows can be verified, and a restored source can lack their spooled keys.
	RequestMarkerSQL func() string
	// FilterEvictedKeys, if not nil, returns those of the keys that a round has evicted which must be spooled.
	FilterEvictedKeys func(ctx context.Context, source *pgx.Conn, table *Table, keys []changelog.Key) ([]changelog.Key, error)

	// HasAssignmentRequests is set when a transfer has added to cellshift.assignment_request on the source.
	HasAssignmentRequests atomic.Bool

	// referencesAreSettled is false when a shared row may be missing on the target.
	referencesAreSettled atomic.Bool
	// mayHaveRemovedEdges is false if cellshift.removed_edge has no record of a transfer that has returned.
	mayHaveRemovedEdges atomic.Bool
	// isSourceUTF8 is set by Prepare.
	isSourceUTF8 bool
	// partitionRanges maps a source table's OID to the []Range of its partition groups.
	partitionRanges sync.Map

	immutableCollisions collisionDeferral
}

// item selects rows of one table: by keys if there are any, otherwise by keyRange.
// A range must not have rows of the tenant on the target yet.
type item struct {
	table    *Table
	keys     []changelog.Key
	keyRange Range
	// updatedKeys name rows that already equal the source's. Only their references are checked, since a row can
	// get another parent or a new assignment while its values stay the same. keys is then not nil, but may be empty.
	updatedKeys []changelog.Key

	// The other fields apply to a range of pages. admit is as for CopyPages.
	admit func(changelog.Key) bool
	// loadedKeys are those of the rows that were sent, by which the target finds them.
	loadedKeys []changelog.Key
	// spilled, if not nil, has the rows of loadedKeys, and the source is not read.
	spilled *SpilledRows
}

func (item item) includeUpdatedKeys() item {
	if len(item.updatedKeys) > 0 {
		item.keys, item.updatedKeys = slices.Concat(item.keys, item.updatedKeys), nil
	}
	return item
}

func (item item) getSourceSQL() string {
	if item.keys != nil {
		return item.table.Source.getOwnedKeysSQL(item.keys)
	}
	return item.table.Source.GetRangeSQL(item.keyRange)
}

// mayRemoveReferencedValue reports whether a foreign key can name a value that the item has deleted and not inserted again, given
// the number of rows that the source has sent. That is impossible if every key had a row, and only keys are referenced.
func (item item) mayRemoveReferencedValue(rowCount int64) bool {
	side := item.table.Target
	return item.keys != nil && (!side.KeyIsUnique || rowCount != int64(len(item.keys)) ||
		slices.ContainsFunc(side.listResidentForeignKeys(), func(reference *tenancy.Reference) bool { return !slices.Equal(reference.ParentColumns, side.Key) }))
}

// transfer is one transaction on the target. It commits asynchronously: a crash loses a chunk
// together with its record, and a round's changes stay in the backlog until the ledger records it.
type transfer struct {
	snapshot pg.SnapshotID
	items    []item
	// prologue runs first, and getEpilogue's statements last, in the transaction.
	prologue    string
	getEpilogue func(itemIndex int, volume Volume) string
	pace        func(byteCount int) error
	// markerSQL immediately precedes the commit, so that its row lock delays no concurrent transfer.
	markerSQL string
	// sourcePrologue runs first in the source's transaction.
	sourcePrologue string
	// evicts loads the rows through a staging table and resolves conflicts first.
	evicts bool
	// updates keeps the rows that the target has usable for other tenants. It implies evicts.
	updates bool
	// reportCommit, if not nil, makes the last checks share the round trip of the commit. It is called before that is
	// sent, unless the target lacks a shared row. If such a check finds a row, the transfer is repeated without reportCommit.
	reportCommit func(fence.TransferID)
	// hasUpdateFailed is true after a unique violation in such a transfer.
	hasUpdateFailed bool
	// isTrial needs no lease and records nothing, since the caller rolls the transaction back.
	isTrial bool
}

// Volume is an amount of copied data.
type Volume struct {
	RowCount, ByteCount int64
}

// maxConflictAttempts bounds the retries of a transfer that races with other writers of the move.
const maxConflictAttempts = 5

// IsConflict reports whether a transfer has failed because of another row or transaction, and so has not committed.
func IsConflict(err error) bool {
	return pg.HasCode(err, pgerrcode.UniqueViolation, pgerrcode.ExclusionViolation, pgerrcode.DeadlockDetected, pgerrcode.LockNotAvailable)
}

func (applier *Applier) runResolvingConflicts(ctx context.Context, transfer transfer) (err error) {
	transfer.evicts = transfer.evicts || transfer.updates || slices.ContainsFunc(transfer.items, func(item item) bool { return item.table.Target.HasDeferrableIndex() })
	for range maxConflictAttempts {
		err = applier.runTransfer(ctx, transfer)
		if !IsConflict(err) {
			break
		}
		transfer.evicts = true
		// Rows that exchange unique values can only be replaced.
		transfer.hasUpdateFailed = transfer.hasUpdateFailed || pg.HasCode(err, pgerrcode.UniqueViolation, pgerrcode.ExclusionViolation)
	}
	return err
}

func (applier *Applier) runTransfer(ctx context.Context, transfer transfer) error {
	if slices.ContainsFunc(transfer.items, func(item item) bool { return len(item.table.Target.Parents)+len(item.table.Target.Children) > 0 }) {
		defer applier.mayHaveRemovedEdges.Store(true)
	}
	skippedIDCount := 1
	for {
		err := applier.useConnections(ctx, func(source, target *pgx.Conn) error {
			return applier.runTransferOn(ctx, transfer, source, target)
		})
		if fence.IsFailedCheck(err) && transfer.reportCommit != nil {
			transfer.reportCommit = nil
			continue
		}
		if fence.IsFailedCheck(err) { // The check is that of getUnusedIDAssertionSQL.
			if err := applier.skipTransactionIDs(ctx, skippedIDCount); err != nil {
				return err
			}
			skippedIDCount = min(2*skippedIDCount, maxSkippedTransactionIDs)
			continue
		}
		if IsDataError(err) {
			return applier.findRefusedRow(ctx, transfer, err)
		}
		if !errors.Is(err, errReleasedKeys) {
			return applier.classifyCollision(ctx, err)
		}
		if err := applier.Target.Use(ctx, func(conn *pgx.Conn) error {
			return fence.DrainReleasedKeys(ctx, conn, applier.Lease.Tenant, applier.Catalog.targetSchema)
		}); err != nil {
			return err
		}
	}
}

func (applier *Applier) useConnections(ctx context.Context, work func(source, target *pgx.Conn) error) error {
	return applier.Source.Use(ctx, func(source *pgx.Conn) error {
		return applier.Target.Use(ctx, func(target *pgx.Conn) error { return work(source, target) })
	})
}

func (applier *Applier) runTransferOn(ctx context.Context, transfer transfer, source, target *pgx.Conn) error {
	references := &referenceChecks{claimed: newClaims()}
	var triggerCheck, assignments, listing, insertedKeyChecks checkScript
	if !transfer.isTrial {
		triggerCheck = getTriggerCheck(sliceutil.Map(transfer.items, func(item item) uint32 { return item.table.Target.OID }), false)
	}
	var transferID fence.TransferID
	sent, err := applier.copyRows(ctx, transfer, source, target, func(sent []copyOutput) checkScript {
		assignments = getAssignmentScript(transfer.items)
		listing, insertedKeyChecks = references.claimed.getInsertedKeyScripts(transfer.items)
		if transfer.reportCommit != nil {
			listing.addStatement(fence.RegisterTransferSQL, func(row [][]byte) error {
				transferID = fence.TransferID(row[0])
				return nil
			})
		}
		references.addItems(transfer.items, sent)
		return slices.Concat(triggerCheck, assignments, references.takePending(), listing)
	})
	if err != nil {
		return err
	}
	epilogue := ""
	for index := range transfer.items {
		transfer.items[index].table.cost.recordRows(sent[index].digest)
		if sent[index].hasEvictedRows && transfer.items[index].keys == nil && applier.RequestMarkerSQL != nil {
			transfer.markerSQL = applier.RequestMarkerSQL()
		}
		if transfer.getEpilogue != nil {
			epilogue += transfer.getEpilogue(index, Volume{sent[index].rowCount, sent[index].byteCount}) + ";"
		}
		if transfer.evicts || transfer.items[index].keys != nil {
			epilogue += transfer.items[index].table.Target.getRemovedEdgesSQL() + transfer.items[index].table.Target.getDiscardUnchangedSQL()
		}
		if !transfer.isTrial && (transfer.evicts || transfer.items[index].mayRemoveReferencedValue(sent[index].rowCount)) {
			epilogue += transfer.items[index].table.Target.GetReferrerCheckSQL()
		}
	}
	if err := applier.requestAssignments(ctx, source, transfer.items, sent); err != nil {
		return err
	}
	getAdoptionScript := func() checkScript {
		return applier.getAdoptionScript(ctx, source, target, transfer, references.claimed, insertedKeyChecks)
	}
	if transfer.reportCommit != nil {
		epilogue = slices.Concat(references.takePending(), getAdoptionScript()).getAssertionSQL() + epilogue
	} else {
		err = references.executeAll(ctx, target)
		if err == nil {
			err = getAdoptionScript().executeStatements(ctx, target)
		}
	}
	if err != nil {
		return err
	}
	if !references.claimed.isEmpty() {
		epilogue += fence.CountClaimsSQL + ";"
	}
	if len(assignments) > 0 {
		epilogue += fence.CountAssignmentsSQL + ";"
	}
	if transfer.reportCommit != nil && !references.hasMissingReference {
		transfer.reportCommit(transferID)
		failpoint.Reach("round/before-commit")
	}
	if _, err := target.PgConn().Exec(ctx, epilogue+transfer.markerSQL+";COMMIT").ReadAll(); err != nil {
		return fmt.Errorf("commit on target: %w", err)
	}
	if references.hasMissingReference {
		applier.referencesAreSettled.Store(false)
	}
	return nil
}

// GetDeleteSQL returns a statement that deletes the rows of a FROM clause, and records
// the keys by which their children name them, the adopted rows, and the values for GetReferrerCheckSQL and getRemovedEdgesSQL. It yields the result columns, if given.
func (side Side) GetDeleteSQL(fromSQL, resultSQL string) string {
	parentColumns, saveSQL := side.getParentColumns(), side.getSaveDeletedValuesSQL()
	if resultSQL == "" && saveSQL == "" && !side.canAdoptRows() {
		return "DELETE " + fromSQL
	}
	var statement strings.Builder
	fmt.Fprintf(&statement, "WITH deleted AS (DELETE %s RETURNING %s)", fromSQL, side.GetStoredColumnsSQL(Alias))
	for index, column := range parentColumns {
		fmt.Fprintf(&statement, ", detached_%d AS (%s)", index, side.getDetachSQL(column.Name, "SELECT "+column.Quote()+"::text FROM deleted", fence.GetDeletedClaimValuesSQL))
	}
	if side.canAdoptRows() { // The adopting transaction replaces a row only with one that it stands for.
		fmt.Fprintf(&statement, ", adopted AS (%s)", side.GetSaveAdoptedSQL("deleted", tenancy.GetOlderRecordPredicate("a")))
	}
	saveSQL = cmp.Or(saveSQL, "true")
	if resultSQL == "" {
		return statement.String() + " SELECT WHERE NOT " + saveSQL
	}
	return fmt.Sprintf("%s SELECT %s FROM deleted %s WHERE %s", statement.String(), resultSQL, Alias, saveSQL)
}

// getDetachSQL returns a statement that records the values of keysSQL as keys of this
// table that imported rows may reference in vain. They must be keys of the tenant's rows.
func (side Side) getDetachSQL(columnName, keysSQL string, getClaimValuesSQL func(link *tenancy.ParentLink, key string) string) string {
	claimColumns, claimValues := "claim", "NULL"
	if index := slices.IndexFunc(side.Children, func(link *tenancy.ParentLink) bool { return link.ParentColumn.Name == columnName }); index >= 0 {
		claimColumns, claimValues = fence.ClaimColumns, getClaimValuesSQL(side.Children[index], "k.key")
	}
	return pg.FormatSQL(`INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, @claim_columns@)
		SELECT @tenant@, @relation@, @column@, k.key, @claim_values@ FROM (@keys@) k(key) WHERE k.key IS NOT NULL
		AND NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.key = k.key AND d.relation = @relation@ AND d.tenant = @tenant@ AND d.parent_column = @column@ OFFSET 0)`, pg.Operands{
		"tenant": pg.QuoteLiteral(side.Tenant), "relation": pg.QuoteLiteral(side.Name.String()), "column": pg.QuoteLiteral(columnName),
		"claim_values": claimValues, "keys": keysSQL, "claim_columns": claimColumns,
	})
}

// UseLease runs work in a transaction that fails unless the cell is importing under lease.
func UseLease(ctx context.Context, pool *pg.Pool, lease fence.Lease, work func(*pgx.Conn) error) error {
	return pool.Use(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: "BEGIN;" + fence.GetLeaseCheckSQL(lease)}, func(pgx.Tx) error { return work(conn) })
	})
}

// UseTarget is UseLease on the applier's target.
func (applier *Applier) UseTarget(ctx context.Context, work func(*pgx.Conn) error) error {
	return UseLease(ctx, applier.Target, applier.Lease, work)
}

// ForEachKey runs a generated query whose only column is a text array, and streams its rows.
func ForEachKey(ctx context.Context, querier pg.Querier, query string, visit func(changelog.Key) error) error {
	rows, _ := querier.Query(ctx, query, pgx.QueryExecModeExec)
	var values []string
	_, err := pgx.ForEachRow(rows, []any{&values}, func() error { return visit(changelog.NewKey(values...)) })
	return err
}

// collectKeys returns the rows of a query for ForEachKey.
func collectKeys(ctx context.Context, querier pg.Querier, query string) (keys []changelog.Key, err error) {
	err = ForEachKey(ctx, querier, query, func(key changelog.Key) error {
		keys = append(keys, key)
		return nil
	})
	return keys, err
}
