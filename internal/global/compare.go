package global

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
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
	entries, err := batch.readEntries(ctx, `cellshift.global_change WHERE NOT (pg_visible_in_snapshot(transaction_id, $1) AND pg_visible_in_snapshot(transaction_id, $2))`,
		batch.base.Snapshot, batch.from.Snapshot)
	batch.entries = slices.DeleteFunc(entries, func(current entry) bool { return isApplied[current.Token] })
	return err
}

// compareTables adds the keys of differing rows to the tables that need a comparison. If the replica has rows that
// the home must receive, it inserts them there and returns errMerged.
func (batch *batch) compareTables(ctx context.Context) error {
	merged := map[*table][]rowKey{}
	for _, current := range batch.tables {
		if !current.needsComparison {
			continue
		}
		batch.contexts = nil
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

// compareTable returns the keys of the replica's rows that the home must receive.
func (batch *batch) compareTable(ctx context.Context, table *table) (merged []rowKey, err error) {
	isCopy, err := batch.prepareComparison(ctx, table)
	if err != nil {
		return nil, err
	}
	var conflicts []rowKey
	err = batch.listDifferences(ctx, table, func(key rowKey, isOnHome, isOnReplica bool) {
		operations := table.operations[key]
		switch {
		case !isOnReplica || isCopy[key]:
		case isOnHome && batch.isConflict(table, key):
			conflicts = append(conflicts, key)
		case isOnHome:
		case strings.Contains(operations, "D"):
			if table.isReferenced() {
				table.tombstones[key] = true
			}
		case table.isJoining() || batch.continuity == diverged:
			merged = append(merged, key)
		case batch.isMigrationOpen && batch.continuity == continuous:
			return // The migration can still need the row that it has inserted.
		}
		table.changed[key] = true
	})
	if err == nil && len(conflicts) > 0 {
		err = newConflictError(conflicts, "cell %s and the home have different rows with the same key; make them equal, or give one of each pair another key", batch.Replica.Name)
	}
	return merged, err
}

// prepareComparison consumes the table's modifications. For a first comparison it reads the table's whole log, and
// returns the keys that a move from the home has copied while the table was `shared`: those rows can be outdated.
func (batch *batch) prepareComparison(ctx context.Context, table *table) (isCopy map[rowKey]bool, err error) {
	if !batch.isMigrationOpen {
		if _, err := batch.replica.Exec(ctx, `DELETE FROM cellshift.global_modification WHERE relation = $1::oid`, table.replica.OID); err != nil {
			return nil, err
		}
	}
	if !table.isJoining() {
		return nil, nil
	}
	entries, err := batch.readEntries(ctx, `cellshift.global_change WHERE relation = $1::oid`, table.home.OID)
	if err != nil {
		return nil, err
	}
	for _, current := range entries {
		table.operations[current.Key] += current.Operation
	}
	err = batch.replica.QueryRow(ctx, "SELECT json_object_agg(key::text, true) FROM "+getCopiesSQL(table.replica.OID)).Scan(&isCopy)
	return isCopy, err
}

// isConflict reports whether the two cells' rows with key can be unrelated, instead of two versions of one row.
func (batch *batch) isConflict(table *table, key rowKey) bool {
	operations := table.operations[key]
	switch {
	case batch.mergedKeys[table.replica.Name][key]:
		return false
	case table.isJoining():
		return !table.replica.PrefersHome && (!strings.Contains(operations, "U") || strings.ContainsAny(operations, "IM"))
	}
	// A home that has lost an insertion can give its key to another row.
	return batch.continuity == diverged && strings.Contains(operations, "I") && !strings.Contains(operations, "D")
}

// digestsSQL orders by a digest of the key, which is the same in every encoding and collation.
const digestsSQL = `SELECT md5(convert_to(@key@, 'UTF8')) COLLATE "C", @key@, md5(convert_to(@row@, 'UTF8')) FROM @relation@ cellshift_row ORDER BY 1`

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

// listDifferences calls report for each key whose rows differ or that one cell lacks. After an error its calls are invalid.
func (batch *batch) listDifferences(ctx context.Context, table *table, report func(key rowKey, isOnHome, isOnReplica bool)) error {
	openStream := func(conn *pgx.Conn, side *cellTable) *digestStream {
		stream := &digestStream{}
		stream.Rows, _ = conn.Query(ctx, table.formatSQL(side, digestsSQL), pgx.QueryExecModeExec) // Err reports the error.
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
