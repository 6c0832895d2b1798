package copyaudit

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	differencePageSize = 2000
	maxSampleCount     = 20
	// maxSampleKeyLength bounds the size of the tenant's record in the authority.
	maxSampleKeyLength = 200
	// maxStoredBytes bounds the records of one flip, which use the disk of a crowded cell. Each stream can exceed it by one page.
	maxStoredBytes = 256 << 20
	// recordBytesSQL estimates the size of a record with its index entry.
	recordBytesSQL = "250 + coalesce(pg_column_size(key), 0) + coalesce(pg_column_size(old_rows), 0)"
)

// SurvivesPurgeSQL is true for the records of cellshift.copy_audit_difference that only an operator deletes. After a rewrite,
// a failover or a gap in the log, nothing tells a row that the owner has changed or deleted from one whose write it has lost.
// Nor is it certain that a key which a restoration has not written is obsolete.
const SurvivesPurgeSQL = "restore_state <> 'restored' AND (is_explained OR restore_state <> '') AND (is_missing OR old_rows IS NOT NULL)"

// descriptions names the cells by their roles after the flip: the source is the owner.
var descriptions = map[verify.DifferenceKind]string{
	verify.DifferenceMissing: "exists only on the owner",
	verify.DifferenceExtra:   "is missing on the owner",
	verify.DifferenceChanged: "has other values on the owner",
	verify.DifferenceSurplus: "has fewer rows on the owner",
}

// differencePage holds keys of one table that differ in the same way.
type differencePage struct {
	table       *transfer.Table
	kind        verify.DifferenceKind
	isExplained bool
	// isExpendable is true if the owner's rows are presumably newer than the old ones, which may then be repaired without a record.
	isExpendable bool
	keys         []changelog.Key
}

func (page *differencePage) isMissing() bool { return page.kind.IsMissingOnSource() }

func (page *differencePage) getByteLimit() int64 {
	limit := int64(maxStoredBytes)
	if failpoint.IsEnabled("audit/reduce-size-limit") {
		limit /= 1024
	}
	if page.isExpendable {
		return limit / 4
	}
	return limit
}

// getKeysSQL returns a FROM item with the columns key and key_digest.
func (page *differencePage) getKeysSQL() string {
	values := make([]string, len(page.keys))
	for index, key := range page.keys {
		values[index] = "(" + pg.QuoteArray(key.GetValues()) + "::text[])"
	}
	return "(SELECT key, sha256(convert_to(key::text, 'SQL_ASCII')) AS key_digest FROM (VALUES " + strings.Join(values, ", ") + ") keys(key)) differences"
}

func (audit *Audit) readStoredBytes(ctx context.Context) error {
	var byteCount int64
	err := audit.Applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT coalesce(sum(`+recordBytesSQL+`), 0) FROM cellshift.copy_audit_difference WHERE tenant = $1 AND epoch = $2 AND restore_state <> 'restored'`,
			audit.Applier.Lease.Tenant, audit.Applier.Lease.Epoch).Scan(&byteCount)
	})
	if err != nil {
		return fmt.Errorf("read the size of the stored differences: %w", err)
	}
	audit.storedBytes.Store(byteCount)
	return nil
}

// recordDifferences stores each key of compared that differs, with the old copy's rows as of the pair.
func (audit *Audit) recordDifferences(ctx context.Context, pair verify.Pair, compared transfer.TableRange, isExplained bool) error {
	return audit.recordListing(ctx, compared.Table, pair.Target.Snapshot, isExplained, func(visit differenceVisitor) error {
		return pair.ListDifferences(ctx, compared.Table, compared.Range, visit)
	})
}

type (
	differenceVisitor = func(changelog.Key, verify.DifferenceKind) error
	// differenceListing visits keys of one table that differ, each once.
	differenceListing func(differenceVisitor) error
)

// recordListing stores each key of listing, with the old copy's rows under snapshot, or else a new one.
func (audit *Audit) recordListing(ctx context.Context, table *transfer.Table, snapshot pg.SnapshotID, isExplained bool, listing differenceListing) error {
	pages := map[verify.DifferenceKind]*differencePage{}
	for kind := range descriptions {
		canLoseValues := kind.IsMissingOnSource() || kind == verify.DifferenceChanged && audit.hasUniqueValues
		pages[kind] = &differencePage{table: table, kind: kind, isExplained: isExplained, isExpendable: isExplained && !canLoseValues}
	}
	flushPage := func(page *differencePage) error {
		defer func() { page.keys = nil }()
		switch {
		case len(page.keys) == 0, audit.precedesRepair && page.isExpendable:
			return nil
		case audit.precedesDeletion && !page.isExpendable, audit.storedBytes.Load() < page.getByteLimit():
			return audit.storePage(ctx, snapshot, page)
		default:
			return audit.countPage(ctx, page)
		}
	}
	err := listing(func(key changelog.Key, kind verify.DifferenceKind) error {
		page := pages[kind]
		page.keys = append(page.keys, key)
		if len(page.keys) < differencePageSize {
			return nil
		}
		return flushPage(page)
	})
	for _, page := range pages {
		if err == nil {
			err = flushPage(page)
		}
	}
	if err != nil {
		return fmt.Errorf("preserve the rows of %s that differ: %w", table.GetName(), err)
	}
	return nil
}

// archiveRecords frees the page's keys for a new image, by giving their records another digest. A record that is unexplained
// and undecided stays, because it fails the audit, and so no repair follows.
func (audit *Audit) archiveRecords(ctx context.Context, conn *pgx.Conn, page *differencePage) error {
	lease := audit.Applier.Lease
	_, err := conn.Exec(ctx, `UPDATE cellshift.copy_audit_difference stored SET key_digest = sha256(key_digest || uuid_send(gen_random_uuid())), request = -1,
			restore_state = CASE restore_state WHEN 'restored' THEN restore_state ELSE 'superseded' END,
			restore_reason = CASE WHEN restore_state IN ('restored', 'superseded') THEN restore_reason ELSE 'another record has later rows with this key' END
		FROM (SELECT key, array_agg(image) FROM (`+page.table.GetImportedRowsSQL(page.keys)+`) images(key, image) GROUP BY key) latest(key, old_rows)
		WHERE tenant = $1::text AND epoch = $2::bigint AND relation = $3::text AND key_digest = sha256(convert_to(latest.key::text, 'SQL_ASCII'))
			AND (is_explained OR restore_state IN ('restored', 'superseded'))
			AND (restore_state = 'restored' AND $4::boolean OR NOT (stored.old_rows @> latest.old_rows AND stored.old_rows <@ latest.old_rows))`,
		pgx.QueryExecModeExec, lease.Tenant, lease.Epoch, page.table.GetName(), page.table.Source.KeyIsUnique)
	return err
}

// storePage keeps the first image of an unexplained difference in a repeated audit, and an event since the first one explains nothing.
func (audit *Audit) storePage(ctx context.Context, snapshot pg.SnapshotID, page *differencePage) error {
	lease := audit.Applier.Lease
	beginSQL := "BEGIN;"
	if snapshot != "" {
		beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT " + pg.QuoteLiteral(snapshot) + ";"
	}
	beginSQL += fence.GetLeaseCheckSQL(lease)
	var byteCount int64
	err := audit.Applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: beginSQL}, func(pgx.Tx) error {
			if err := audit.archiveRecords(ctx, conn, page); err != nil {
				return err
			}
			return conn.QueryRow(ctx, `WITH written AS (
					INSERT INTO cellshift.copy_audit_difference AS stored (tenant, epoch, relation, request, description, is_explained, is_missing, key_digest, key, old_rows, old_layout)
					SELECT $1::text, $2::bigint, $3::text, $4::bigint, $5::text, $6::boolean, $7::boolean, key_digest, key, old_rows, `+page.table.Target.GetLayoutSQL()+`
					FROM `+page.getKeysSQL()+`
					LEFT JOIN (SELECT key, array_agg(image) AS old_rows FROM (`+page.table.GetImportedRowsSQL(page.keys)+`) images(key, image) GROUP BY key) images USING (key)
					ON CONFLICT (tenant, epoch, relation, key_digest) DO UPDATE SET request = $4, description = $5, is_explained = stored.is_explained AND $6,
						is_missing = stored.is_missing OR $7, old_rows = coalesce(stored.old_rows, excluded.old_rows), `+transfer.KeepFirstLayoutSQL+`
					RETURNING xmax = 0 AS is_inserted, `+recordBytesSQL+` AS byte_count)
				SELECT coalesce(sum(byte_count), 0) FROM written WHERE is_inserted`, audit.getArguments(page)...).Scan(&byteCount)
		})
	})
	audit.storedBytes.Add(byteCount)
	return err
}

// countPage updates the page's existing records, and only counts its other keys. Unless those are
// expendable, they count as unexplained, so that the audit fails and their rows stay in the old copy.
func (audit *Audit) countPage(ctx context.Context, page *differencePage) error {
	return audit.Applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		if !page.isExpendable { // A record of earlier rows does not preserve the current ones.
			if err := audit.archiveRecords(ctx, conn, page); err != nil {
				return err
			}
		}
		_, err := conn.Exec(ctx, `WITH updated AS (
				UPDATE cellshift.copy_audit_difference SET request = $4::bigint, description = $5::text, is_explained = is_explained AND $6::boolean, is_missing = is_missing OR $7::boolean
				WHERE tenant = $1::text AND epoch = $2::bigint AND relation = $3::text AND key_digest = ANY (ARRAY(SELECT key_digest FROM `+page.getKeysSQL()+`))
					AND (old_rows IS NOT NULL OR NOT $7) RETURNING 1)
			INSERT INTO cellshift.copy_audit_difference AS stored (tenant, epoch, relation, request, description, is_explained, is_missing, key_digest, key_count)
			SELECT $1, $2, $3, $4, $5, $8::boolean, $7, convert_to($5, 'SQL_ASCII'), $9::bigint - count(*) FROM updated HAVING count(*) < $9
			ON CONFLICT (tenant, epoch, relation, key_digest) DO UPDATE SET request = $4, is_explained = stored.is_explained AND $8,
				key_count = excluded.key_count + CASE WHEN stored.request = $4 THEN stored.key_count ELSE 0 END`,
			append(audit.getArguments(page), page.isExpendable, len(page.keys))...)
		return err
	})
}

// getArguments returns the query mode, and the parameters $1 to $7 of the statements that record page.
func (audit *Audit) getArguments(page *differencePage) []any {
	lease := audit.Applier.Lease
	return []any{pgx.QueryExecModeExec, lease.Tenant, lease.Epoch, page.table.GetName(), audit.Request, descriptions[page.kind], page.isExplained, page.isMissing()}
}

// ReadResult returns what the audit has found so far, in this and earlier runs.
func (audit *Audit) ReadResult(ctx context.Context) (*cellshiftv1.CopyAudit, error) {
	result, lease := &cellshiftv1.CopyAudit{Request: audit.Request}, audit.Applier.Lease
	err := audit.Applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `WITH found AS NOT MATERIALIZED (SELECT * FROM cellshift.copy_audit_difference WHERE tenant = $1 AND epoch = $2 AND request = $3)
			SELECT coalesce(sum(key_count) FILTER (WHERE NOT is_explained), 0), coalesce(sum(key_count) FILTER (WHERE is_explained), 0),
				(SELECT count(*) FROM cellshift.copy_audit_difference WHERE tenant = $1 AND `+SurvivesPurgeSQL+`),
				ARRAY(SELECT CASE WHEN key IS NULL THEN format('%s: each of %s keys, which exceed the size limit of the stored differences, %s', relation, key_count, description)
					ELSE format('%s: key (%s) %s', relation, left(array_to_string(key, ', '), $5), description) END
					FROM found ORDER BY is_explained, NOT is_missing, relation, key NULLS FIRST LIMIT $4)
			FROM found`, lease.Tenant, lease.Epoch, audit.Request, maxSampleCount, maxSampleKeyLength,
		).Scan(&result.UnexplainedCount, &result.ExplainedCount, &result.PreservedCount, &result.Differences)
	})
	if err != nil {
		return nil, fmt.Errorf("read the differences of the copy audit: %w", err)
	}
	for index, difference := range result.GetDifferences() {
		result.Differences[index] = strings.ToValidUTF8(difference, "?") // Keys are in the database's encoding.
	}
	return result, nil
}
