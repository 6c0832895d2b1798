package chunk

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const planningConcurrency = 8

// Signature summarizes everything that a table's verification relies on.
// A chunk that was verified under another signature is verified again.
type Signature string

// JoinSignatures returns the signature of a table's verification. keys covers what decides which rows exist and how they are linked.
func JoinSignatures(keys, columns Signature) Signature { return keys + "/" + columns }

func (signature Signature) getKeyPart() string {
	keys, _, _ := strings.Cut(string(signature), "/")
	return keys
}

// LoadOptions configures Load.
type LoadOptions struct {
	ChunkBytes int64
	// HasRetainedRows says that the target holds an old copy of the tenant. It is then
	// verified and repaired instead of copied.
	HasRetainedRows bool
	// SourceCollation and TargetCollation are equal if both cells order text alike.
	SourceCollation, TargetCollation string
	GetSignature                     func(*transfer.Table) Signature
	// EstimatedRows maps table names to the tenant's row count, for the progress report.
	EstimatedRows map[string]int64
	// Loader may be nil.
	Loader heapscan.Loader
}

type chunkRecord struct {
	Index                                    int
	Relation, KeySignature                   string
	LowerBound, UpperBound                   []string
	Copied                                   bool
	RowCount, ByteCount                      int64
	VerifiedSignature                        Signature
	AuditRequest                             int64
	EstimatedTableRows                       *int64
	BoundColumn, PartitionColumn             string
	PartitionLowerBound, PartitionUpperBound []string
	CheckedSignature, PlannedSignature       Signature
	IsScanned                                bool
	CopiedPages                              heapscan.PageSet
	ReorderedRowCount                        int64
	Sweep                                    *sweepRecord
}

// Load reads the import's chunks from the target, and plans those of tables that have none.
func Load(ctx context.Context, applier *transfer.Applier, options LoadOptions) (*Tracker, error) {
	records, err := readRecords(ctx, applier)
	if err != nil {
		return nil, fmt.Errorf("read chunks: %w", err)
	}
	tracker := newTracker(applier, options.ChunkBytes)
	var planned []*tableState
	var plannedNames []string
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(planningConcurrency)
	for _, state := range tracker.tables {
		table := state.table
		state.signature = options.GetSignature(table)
		state.estimatedRows, state.hasEstimate = options.EstimatedRows[table.GetName()]
		stored := records[table.GetName()]
		isTextKey := slices.ContainsFunc(table.Source.Key, isOrderedByCollation)
		state.keySignature = getKeySignature(table)
		if isTextKey && options.SourceCollation == options.TargetCollation {
			// Under another collation, the same bounds select other rows than those that were copied and verified.
			state.collationSignature = "; " + options.SourceCollation
		}
		state.planner = planner{table: table.Source, chunkBytes: options.ChunkBytes, usesCollations: state.collationSignature != "", expectedRowCount: state.estimatedRows}
		if ordered := state.orderRecords(stored); ordered != nil {
			tracker.restoreChunks(state, ordered)
			// Only the mover that ran the preflight has options.EstimatedRows.
			if rowCount := stored[0].EstimatedTableRows; rowCount != nil {
				state.estimatedRows, state.hasEstimate = *rowCount, true
			} else if len(stored) > 1 && !table.Source.HasManyPartitions() {
				state.estimatedRows = int64(len(stored)) * state.planner.getChunkRowCount()
			}
			state.hasEveryChange = stored[0].PlannedSignature.getKeyPart() == state.signature.getKeyPart()
			state.reorderedRowCount, state.storedSweep = stored[0].ReorderedRowCount, stored[0].Sweep
			if stored[0].IsScanned {
				group.Go(func() error { return tracker.restoreScan(groupContext, state, stored[0], options.Loader) })
			}
			continue
		}
		planned, plannedNames = append(planned, state), append(plannedNames, table.GetName())
		group.Go(func() error {
			ranges, rowCount, err := state.planner.planTable(groupContext, applier.Source)
			if len(ranges) > 2 && failpoint.IsEnabled("sabotage/drop-chunk") {
				ranges = slices.Delete(ranges, 1, 2)
			}
			// Chunks that cannot be restored say nothing about which rows the target has.
			state.hasEveryChange = !options.HasRetainedRows && len(stored) == 0
			for _, keyRange := range ranges {
				state.addChunk(keyRange, !state.hasEveryChange)
			}
			if rowCount > 0 {
				state.estimatedRows, state.hasEstimate = rowCount, true
			}
			if err != nil || !state.hasEveryChange {
				return err
			}
			return tracker.planScan(groupContext, state, options.Loader)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	err = applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, `DELETE FROM cellshift.chunk WHERE tenant = $1 AND relation = ANY ($2)`, applier.Lease.Tenant, plannedNames); err != nil {
			return err
		}
		return writeRecords(ctx, conn, applier.Lease, listPlannedRecords(planned), "true")
	})
	if err != nil {
		return nil, fmt.Errorf("record chunks: %w", err)
	}
	for _, state := range tracker.tables {
		state.isCopied = state.counts[statePending] == 0
	}
	return tracker, nil
}

func getKeySignature(table *transfer.Table) string {
	return transfer.JoinColumns(table.Source.Key, func(column tenancy.Column) string { return column.Quote() + " " + column.Type + column.Collation })
}

func getKeyNames(table *transfer.Table) string {
	return transfer.JoinColumns(table.Source.Key, func(column tenancy.Column) string { return column.Name })
}

// getRecordSignature identifies the order of the keys. A single chunk does not depend on a collation.
func (state *tableState) getRecordSignature(chunkCount int) string {
	if chunkCount == 1 {
		return state.keySignature
	}
	return state.keySignature + state.collationSignature
}

// orderRecords returns records, which are sorted by index, in the order of their ranges. It returns
// nil unless they divide the table without a gap, in an order that both cells still have.
func (state *tableState) orderRecords(records []chunkRecord) (ordered []chunkRecord) {
	getStart := func(partitionBound, bound []string) [2]changelog.Key {
		return [2]changelog.Key{changelog.NewKey(partitionBound...), changelog.NewKey(bound...)}
	}
	byStart := map[[2]changelog.Key]chunkRecord{}
	for index, record := range records {
		if record.Index != index || record.KeySignature != state.getRecordSignature(len(records)) || state.hasUnorderedBounds(record) {
			return nil
		}
		byStart[getStart(record.PartitionLowerBound, record.LowerBound)] = record
	}
	start := getStart(nil, nil)
	for range records {
		record, isFound := byStart[start]
		if !isFound {
			return nil
		}
		ordered = append(ordered, record)
		switch {
		case record.UpperBound != nil:
			start = getStart(record.PartitionLowerBound, record.UpperBound)
		case record.PartitionUpperBound != nil:
			start = getStart(record.PartitionUpperBound, nil)
		case len(ordered) == len(records):
			return ordered
		default:
			return nil
		}
	}
	return nil
}

// hasUnorderedBounds reports whether a bound of record applies to a column that the cells order differently.
func (state *tableState) hasUnorderedBounds(record chunkRecord) bool {
	hasBounds := record.LowerBound != nil || record.UpperBound != nil
	return slices.ContainsFunc(state.planner.table.Key, func(column tenancy.Column) bool {
		isCompared := column.Name == record.PartitionColumn || hasBounds && (record.BoundColumn == "" || record.BoundColumn == column.Name)
		return isCompared && state.planner.isUnordered(column)
	})
}

func (tracker *Tracker) restoreChunks(state *tableState, records []chunkRecord) {
	var partition *transfer.Range
	for _, record := range records {
		if record.PartitionColumn != "" && record.LowerBound == nil {
			partition = &transfer.Range{Column: record.PartitionColumn, Lower: record.PartitionLowerBound, Upper: record.PartitionUpperBound}
		}
		chunk := state.addChunk(transfer.Range{Lower: record.LowerBound, Upper: record.UpperBound, Column: record.BoundColumn, Partition: partition}, record.Copied)
		chunk.index, chunk.HasForeignWrites = record.Index, record.VerifiedSignature == "void"
		chunk.auditRequest, chunk.checkedSignature = record.AuditRequest, record.CheckedSignature
		state.volume.RowCount += record.RowCount
		state.volume.ByteCount += record.ByteCount
		switch record.VerifiedSignature {
		case state.signature:
			chunk.setState(stateVerified)
		case "":
		default:
			tracker.HasVoidedVerification = tracker.HasVoidedVerification || record.VerifiedSignature.getKeyPart() != state.signature.getKeyPart()
		}
	}
}

func readRecords(ctx context.Context, applier *transfer.Applier) (map[string][]chunkRecord, error) {
	records := map[string][]chunkRecord{}
	return records, applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		tenant := applier.Lease.Tenant
		if _, err := conn.Exec(ctx, `DELETE FROM cellshift.chunk WHERE tenant = $1 AND epoch <> $2`, tenant, applier.Lease.Epoch); err != nil {
			return err
		}
		hasChanged, err := fence.ClearCascadedChanges(ctx, conn, applier.Lease)
		if err == nil && hasChanged {
			_, err = conn.Exec(ctx, `UPDATE cellshift.chunk SET verified_signature = 'void', planned_signature = '', sweep = NULL WHERE tenant = $1`, tenant)
		}
		if err != nil {
			return err
		}
		rows, _ := conn.Query(ctx, `SELECT chunk_index, relation, key_signature, lower_bound, upper_bound, copied, row_count, byte_count, verified_signature, audit_request, estimated_table_rows,
				bound_column, partition_column, partition_lower_bound, partition_upper_bound, checked_signature, planned_signature,
				copied_pages IS NOT NULL, ARRAY(SELECT ARRAY[lower(pages), upper(pages)] FROM unnest(copied_pages) pages), reordered_row_count, sweep
			FROM cellshift.chunk WHERE tenant = $1 ORDER BY chunk_index`, tenant)
		stored, err := pgx.CollectRows(rows, pgx.RowToStructByPos[chunkRecord])
		for _, record := range stored {
			records[record.Relation] = append(records[record.Relation], record)
		}
		return err
	})
}

// newRecord describes the chunk as one of chunkCount in its table.
func (chunk *Chunk) newRecord(chunkCount int, signature Signature) chunkRecord {
	state := chunk.owner
	record := chunkRecord{
		Index: chunk.index, Relation: state.name, KeySignature: state.getRecordSignature(chunkCount), VerifiedSignature: signature, Copied: chunk.state >= stateCopied,
		LowerBound: chunk.Range.Lower, UpperBound: chunk.Range.Upper, BoundColumn: chunk.Range.Column, ReorderedRowCount: state.reorderedRowCount,
	}
	if partition := chunk.Range.Partition; partition != nil {
		record.PartitionColumn, record.PartitionLowerBound, record.PartitionUpperBound = partition.Column, partition.Lower, partition.Upper
	}
	if state.hasEstimate {
		record.EstimatedTableRows = &state.estimatedRows
	}
	return record
}

// listPlannedRecords describes the chunks of tables that Load has planned.
func listPlannedRecords(tables []*tableState) []chunkRecord {
	records := []chunkRecord{}
	for _, state := range tables {
		for _, chunk := range state.chunks {
			record := chunk.newRecord(len(state.chunks), "")
			record.IsScanned = state.scan != nil && chunk.index == 0
			if state.hasEveryChange {
				record.PlannedSignature = state.signature
			}
			records = append(records, record)
		}
	}
	return records
}

// Signatures are those of a table's verification, and of the check of its references.
type Signatures struct{ Verified, Checked Signature }

// listRecords gives Signatures.Checked only to the chunks whose check is recorded.
func listRecords(tables []*tableState, getSignatures func(*transfer.Table) Signatures) []chunkRecord {
	records := []chunkRecord{}
	for _, state := range tables {
		signatures := getSignatures(state.table)
		for _, chunk := range state.chunks {
			record := chunk.newRecord(len(state.chunks), signatures.Verified)
			if chunk.checkedSignature != "" {
				record.CheckedSignature = signatures.Checked
			}
			records = append(records, record)
		}
	}
	return records
}

// writeRecords stores records for lease's epoch, in one statement, if condition holds.
func writeRecords(ctx context.Context, conn *pgx.Conn, lease fence.Lease, records []chunkRecord, condition string) error {
	_, err := conn.Exec(ctx, `
		INSERT INTO cellshift.chunk (tenant, epoch, relation, chunk_index, key_signature, lower_bound, upper_bound, copied, verified_signature, estimated_table_rows,
			bound_column, partition_column, partition_lower_bound, partition_upper_bound, checked_signature, planned_signature, reordered_row_count, copied_pages)
		SELECT $1::text, $2::bigint, records.*, CASE WHEN (record ->> 'IsScanned')::boolean THEN int8multirange() END
		FROM json_array_elements($3) record, json_to_record(record) AS records("Relation" text, "Index" integer, "KeySignature" text,
			"LowerBound" text[], "UpperBound" text[], "Copied" boolean, "VerifiedSignature" text, "EstimatedTableRows" bigint, "BoundColumn" text,
			"PartitionColumn" text, "PartitionLowerBound" text[], "PartitionUpperBound" text[], "CheckedSignature" text, "PlannedSignature" text,
			"ReorderedRowCount" bigint) WHERE `+condition+`
		ON CONFLICT (tenant, relation, chunk_index) DO UPDATE SET verified_signature = excluded.verified_signature, checked_signature = excluded.checked_signature`,
		pgx.QueryExecModeDescribeExec, lease.Tenant, lease.Epoch, records)
	return err
}

// WriteReversed records the chunks, which must all be verified, on the source for the next epoch.
func (tracker *Tracker) WriteReversed(ctx context.Context, source *pgx.Conn, getSignatures func(*transfer.Table) Signatures) error {
	tracker.mutex.Lock()
	records := listRecords(tracker.tables, getSignatures)
	tracker.mutex.Unlock()
	next := tracker.applier.Lease
	next.Epoch++
	if err := writeRecords(ctx, source, next, records, fence.GetExportPredicate(tracker.applier.Lease)); err != nil {
		return fmt.Errorf("record chunks for reverse replication: %w", err)
	}
	return nil
}

// getUpdateSQL returns one statement that applies assignments to the records of the batch's chunks, or "" if
// there are none. Chunks share a batch only if they are the only ones of their tables, and so have one index.
func (batch Batch) getUpdateSQL(assignments string) string {
	if len(batch) == 0 {
		return ""
	}
	return fmt.Sprintf("UPDATE cellshift.chunk SET %s WHERE tenant = %s AND relation = ANY (%s) AND chunk_index = %d",
		assignments, pg.QuoteLiteral(batch[0].Table.Source.Tenant), batch.getRelationsSQL(), batch[0].index)
}

func (batch Batch) getRelationsSQL() string {
	return pg.QuoteArray(sliceutil.Map(batch, func(chunk *Chunk) string { return chunk.owner.name })) + "::text[]"
}

// getValueSQL returns an expression for getUpdateSQL that yields, for each chunk, its element of values.
func (batch Batch) getValueSQL(values []string, typeName string) string {
	return fmt.Sprintf("(%s::%s[])[array_position(%s, relation)]", pg.QuoteArray(values), typeName, batch.getRelationsSQL())
}

// updateRecords commits the results of comparisons asynchronously: a lost commit costs only another comparison.
func (tracker *Tracker) updateRecords(ctx context.Context, statements ...string) error {
	return tracker.applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, fence.GetLeaseCheckSQL(tracker.applier.Lease)+"; SET LOCAL synchronous_commit = off;"+strings.Join(statements, ";"))
		return err
	})
}
