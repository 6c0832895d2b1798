package global

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// ErrConflict means that replication would destroy a row of the replica. An operator must decide.
var ErrConflict = errors.New("conflict")

const maxSampleCount = 5

func newConflictError(keys []rowKey, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s; found %d, such as %s", ErrConflict, fmt.Sprintf(format, arguments...), len(keys), formatSamples(keys))
}

func formatSamples(keys []rowKey) string {
	return joinItems(keys[:min(len(keys), maxSampleCount)], ", ", func(key rowKey) string { return "(" + key[1:len(key)-1] + ")" })
}

// recoverLog sets continuity and entries after a checksum mismatch. It recognizes the applied entries by
// their tokens, because a home that has lost commits assigns their transaction IDs again.
func (batch *batch) recoverLog(ctx context.Context) (err error) {
	batch.continuity, batch.entries = diverged, nil
	if batch.from.Snapshot == "" {
		return nil
	}
	if batch.from.ChangeCount < batch.base.ChangeCount {
		batch.continuity = behind
	}
	var token int64
	isApplied := map[int64]bool{}
	rows, _ := batch.replica.Query(ctx, `SELECT token FROM cellshift.global_change`) // ForEachRow reports the error.
	if _, err := pgx.ForEachRow(rows, []any{&token}, func() error { isApplied[token] = true; return nil }); err != nil {
		return err
	}
	// A restored home can have tombstones that it would have pruned long ago, and whose tokens the replica has pruned.
	// An entry with the transaction ID 0 is from another server, and precedes the oldest checkpoint.
	entries, err := batch.readEntries(ctx, `cellshift.global_change WHERE (NOT (pg_visible_in_snapshot(transaction_id, $1) AND pg_visible_in_snapshot(transaction_id, $2)) OR $4 AND transaction_id = '0')
		AND NOT (is_tombstone AND created_at < now() - $3::interval)`, batch.base.Snapshot, batch.from.Snapshot, 3*DefaultRetention.TombstoneAge/2, batch.continuity == behind)
	batch.entries = slices.DeleteFunc(entries, func(current entry) bool { return isApplied[current.Token] })
	if err != nil {
		return err
	}
	return batch.findLostDeletions(ctx)
}

// findLostDeletions sets each table's lostDeletions. It reads only tombstones that the home cannot have pruned.
func (batch *batch) findLostDeletions(ctx context.Context) error {
	rows, _ := batch.home.Query(ctx, `SELECT token FROM cellshift.global_change WHERE is_tombstone`) // CollectRows reports the error.
	tokens, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err != nil {
		return err
	}
	slices.Sort(tokens)
	var lost entry
	rows, _ = batch.replica.Query(ctx, `SELECT token, relation::oid, key::text FROM cellshift.global_change WHERE relation IS NOT NULL AND NOT pg_visible_in_snapshot(transaction_id, $1)`,
		batch.base.Snapshot) // ForEachRow reports the error.
	_, err = pgx.ForEachRow(rows, []any{&lost.Token, &lost.OID, &lost.Key}, func() error {
		_, isLogged := slices.BinarySearch(tokens, lost.Token)
		if index := slices.IndexFunc(batch.tables, func(current *table) bool { return current.replica.OID == lost.OID }); index >= 0 && !isLogged {
			batch.tables[index].lostDeletions[lost.Key] = true
		}
		return nil
	})
	return err
}

// compareTables adds the keys of differing rows to the tables that need a comparison. If the replica has rows that
// the home must receive, it inserts them there and returns errMerged.
func (batch *batch) compareTables(ctx context.Context) error {
	merged := map[*table][]rowKey{}
	for _, current := range batch.tables {
		if current.needsComparison || current.isAltered {
			batch.contexts = nil
		}
		if !current.needsComparison && (!current.replica.IsModified && !current.isAltered || len(current.changed) == 0) {
			continue
		}
		keys, err := batch.compareTable(ctx, current)
		if err != nil {
			return fmt.Errorf("global table %s: %w", current.replica.Name, err)
		}
		if len(keys) > 0 {
			merged[current] = keys
		}
	}
	if len(merged) == 0 {
		return nil
	}
	if err := batch.mergeRows(ctx, merged); err != nil {
		return err
	}
	return errMerged
}

// differences has the keys of the replica's rows that the home's cannot simply replace.
type differences struct {
	// merged are to be inserted on the home. The home has another row for each of conflicting, and has deleted one for each of deleted.
	merged, conflicting, deleted []rowKey
	// A migration has inserted these rows. The home has a different row for each of replaced, and none for surplus.
	replaced, surplus []rowKey
}

// compareTable returns the keys of the replica's rows that the home must receive. Of a table that needs no comparison, it reads only the changed keys.
func (batch *batch) compareTable(ctx context.Context, table *table) (merged []rowKey, err error) {
	var keys []rowKey
	if !table.needsComparison {
		keys = slices.Collect(maps.Keys(table.changed))
	}
	isCopy, err := batch.prepareComparison(ctx, table)
	if err != nil {
		return nil, err
	}
	isUnrelated, err := batch.findUnrelatedKeys(ctx, table)
	if err != nil {
		return nil, err
	}
	var found differences
	err = batch.listDifferences(ctx, table, keys, func(key rowKey, isOnHome, isOnReplica bool) {
		if !isOnReplica || isCopy[key] {
			table.changed[key] = true
		} else if list := batch.classifyRow(&found, table, key, isOnHome, isUnrelated[key]); list != nil {
			*list = append(*list, key)
		} else {
			table.changed[key] = true
		}
	})
	switch {
	case err != nil:
		return nil, err
	case len(found.conflicting) > 0:
		return nil, newConflictError(found.conflicting, "cell %s and the home have different rows with the same key; make them equal, or give one of each pair another key", batch.Replica.Name)
	case len(found.deleted) > 0:
		return nil, newConflictError(found.deleted, "cell %s has rows with keys that the home has deleted; insert them on the home, or delete them on that cell", batch.Replica.Name)
	case len(found.merged) > 0 && slices.Contains(batch.formerHomeNames, table.replica.Name):
		// The home's log lacks the deletions from before its start.
		return nil, newConflictError(found.merged, "cell %s has rows from before a change of the home, which the home lacks and may have deleted; delete them on that cell, or insert them on the home", batch.Replica.Name)
	case len(found.merged) > 0 && table.isJoining() && table.home.HasUnloggedDeletions:
		return nil, newConflictError(found.merged, "cell %s has rows that the home lacks and may have deleted; delete them on that cell, or merge them by running on the home: SELECT cellshift.release_global_keys(%s)",
			batch.Replica.Name, pg.QuoteLiteral(table.home.Name))
	}
	if err := batch.replaceMigratedRows(ctx, table, found.replaced); err != nil {
		return nil, err
	}
	if table.isJoining() && table.replica.IsCreated {
		return batch.resolveCreatedRows(ctx, table, found.surplus)
	}
	return found.merged, batch.discardSurplusRows(ctx, table, found.surplus)
}

// classifyRow returns the list of found for a row of the replica that differs from the home's, or nil if it is an outdated copy.
func (batch *batch) classifyRow(found *differences, table *table, key rowKey, isOnHome, isUnrelated bool) *[]rowKey {
	operations := table.operations[key]
	_, hasTombstone := table.tombstones[key]
	isDeleted := strings.Contains(operations, "D")
	isCreated := table.isJoining() && table.replica.IsCreated
	switch {
	case hasTombstone || batch.mergedKeys[table.replica.Name][key] && (isOnHome || isDeleted):
		return nil
	case isOnHome && (isCreated || isUnrelated && !table.isJoining() && batch.continuity != diverged):
		return &found.replaced
	case isCreated:
		return &found.surplus
	case isOnHome && table.isJoining():
		// The commands have compared the cells, so a row that the home has only updated since is a version of the replica's.
		if strings.Contains(operations, "M") || !table.replica.PrefersHome && (!strings.Contains(operations, "U") || strings.Contains(operations, "I")) {
			return &found.conflicting
		}
		return nil
	case isOnHome && isUnrelated:
		return &found.conflicting
	case isOnHome:
		return nil
	case isDeleted && table.isJoining() && (table.isReferenced() || strings.ContainsAny(operations, "IM")):
		return &found.deleted
	case isDeleted && (table.isJoining() || !isUnrelated):
		return nil
	case table.isJoining() || batch.continuity == diverged:
		return &found.merged
	}
	return &found.surplus
}

// prepareComparison consumes the table's modifications. For a first comparison it reads the table's whole log, and
// returns the keys that a move from the home has copied while the table was `shared`: those rows can be outdated.
func (batch *batch) prepareComparison(ctx context.Context, table *table) (isCopy map[rowKey]bool, err error) {
	if table.needsComparison {
		if _, err := batch.replica.Exec(ctx, `DELETE FROM cellshift.global_modification WHERE relation = $1::oid AND NOT EXISTS (TABLE cellshift.open_migration)`, table.replica.OID); err != nil {
			return nil, err
		}
	}
	if !table.isJoining() {
		return nil, nil
	}
	entries, err := batch.readEntries(ctx, `cellshift.global_change WHERE relation = $1::oid AND key IS NOT NULL`, table.home.OID)
	if err != nil {
		return nil, err
	}
	for _, current := range entries {
		table.addEntry(current)
	}
	err = batch.replica.QueryRow(ctx, "SELECT json_object_agg(key::text, true) FROM "+getCopiesSQL(table.replica.OID)).Scan(&isCopy)
	return isCopy, err
}

// findUnrelatedKeys returns the keys for which a row of the replica is not known to be a copy of the home's. It discards
// their tombstones, unless the deleted row equals the replica's: a deletion names a row, and the key alone does not.
func (batch *batch) findUnrelatedKeys(ctx context.Context, table *table) (isUnrelated map[rowKey]bool, err error) {
	isUnrelated = maps.Clone(table.lostDeletions)
	var inserted []rowKey
	for key, operations := range table.operations {
		if table.isJoining() {
			isUnrelated[key] = true
		} else if strings.Contains(operations, "I") {
			inserted = append(inserted, key)
		}
	}
	absent, err := table.listAbsentKeys(ctx, batch.home, table.home, inserted)
	if err != nil {
		return nil, err
	}
	slices.Sort(absent)
	for _, key := range inserted {
		// This is the number of the home's rows with key before the unapplied entries.
		operations := table.operations[key]
		rowCount := strings.Count(operations, "D") - strings.Count(operations, "I") - strings.Count(operations, "M")
		if _, isAbsent := slices.BinarySearch(absent, key); !isAbsent {
			rowCount++
		}
		isUnrelated[key] = isUnrelated[key] || rowCount <= 0
	}
	var doubtful []entry
	for key, tombstone := range table.tombstones {
		if isUnrelated[key] {
			doubtful = append(doubtful, tombstone)
		}
	}
	return isUnrelated, batch.discardUnprovenTombstones(ctx, table, doubtful)
}

// digestsSQL orders by a digest of the key, which is the same in every encoding and collation.
const digestsSQL = `SELECT md5(convert_to(@key@, 'UTF8')) COLLATE "C", @key@, md5(convert_to(@row@, 'UTF8')) FROM `

// digestStream is the current row of a query of digestsSQL. Its keyDigest is endDigest after the last one.
type digestStream struct {
	pgx.Rows
	keyDigest, rowDigest string
	key                  rowKey
}

// endDigest follows every hexadecimal digest.
const endDigest = "~"

func (stream *digestStream) advance() {
	if !stream.Next() || stream.Scan(&stream.keyDigest, &stream.key, &stream.rowDigest) != nil { // Err reports the error.
		stream.keyDigest = endDigest
	}
}

// listDifferences calls report for each of keys, or of all if keys is nil, whose rows differ or that one cell lacks. After an error its calls are invalid.
func (batch *batch) listDifferences(ctx context.Context, table *table, keys []rowKey, report func(key rowKey, isOnHome, isOnReplica bool)) error {
	template, arguments := digestsSQL+"@relation@ cellshift_row ORDER BY 1", []any{pgx.QueryExecModeExec}
	if keys != nil {
		template, arguments = digestsSQL+"@input@ JOIN @relation@ cellshift_row ON @matches_key@ ORDER BY 1", append(arguments, keys)
	}
	openStream := func(conn *pgx.Conn, side *cellTable) *digestStream {
		stream := &digestStream{}
		stream.Rows, _ = conn.Query(ctx, table.formatSQL(side, template), arguments...) // Err reports the error.
		stream.advance()
		return stream
	}
	home, replica := openStream(batch.home, table.home), openStream(batch.replica, table.replica)
	defer home.Close()
	defer replica.Close()
	for home.keyDigest != endDigest || replica.keyDigest != endDigest {
		switch {
		case home.keyDigest < replica.keyDigest:
			report(home.key, true, false)
			home.advance()
		case home.keyDigest > replica.keyDigest:
			report(replica.key, false, true)
			replica.advance()
		default:
			if home.rowDigest != replica.rowDigest {
				report(home.key, true, true)
			}
			home.advance()
			replica.advance()
		}
	}
	return errors.Join(home.Err(), replica.Err())
}
