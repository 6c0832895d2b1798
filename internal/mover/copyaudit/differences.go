package copyaudit

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/verify"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	differencePageSize = 2000
	maxSampleCount     = 20
	// maxSampleKeyLength bounds the size of the tenant's record in the authority.
	maxSampleKeyLength = 200
)

// descriptions names the cells by their roles after the flip: the source is the owner.
var descriptions = map[verify.DifferenceKind]string{
	verify.DifferenceMissing: "exists only on the owner",
	verify.DifferenceExtra:   "is missing on the owner",
	verify.DifferenceChanged: "has other values on the owner",
}

// recordDifferences stores each key of the chunk that differs, with the old copy's rows as of the pair.
func (audit *Audit) recordDifferences(ctx context.Context, pair verify.Pair, chunk *chunk.Chunk, isExplained bool) error {
	var keys []changelog.Key
	var values []string
	flushPage := func() error {
		if len(keys) == 0 {
			return nil
		}
		lease := audit.Applier.Lease
		// A repeated audit keeps the first image of the rows, and an event since the first one explains nothing.
		statement := fmt.Sprintf(`BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT %s; %s;
			INSERT INTO cellshift.copy_audit_difference AS stored (tenant, epoch, relation, request, is_explained, key_digest, key, description, old_rows)
			SELECT %s, %d, %s, %d, %t, sha256(convert_to(key::text, 'SQL_ASCII')), key, description, old_rows FROM (VALUES %s) differences(key, description)
			LEFT JOIN (SELECT key, array_agg(image) AS old_rows FROM (%s) images(key, image) GROUP BY key) images USING (key)
			ON CONFLICT (tenant, epoch, relation, key_digest) DO UPDATE SET request = excluded.request, description = excluded.description,
				is_explained = stored.is_explained AND excluded.is_explained, old_rows = coalesce(stored.old_rows, excluded.old_rows); COMMIT`,
			pg.QuoteLiteral(pair.Target.Snapshot), fence.GetLeaseCheckSQL(lease), pg.QuoteLiteral(lease.Tenant), lease.Epoch, pg.QuoteLiteral(chunk.Table.GetName()),
			audit.Request, isExplained, strings.Join(values, ", "), chunk.Table.GetImportedRowsSQL(keys))
		keys, values = nil, nil
		return audit.Applier.Target.Use(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, statement)
			return err
		})
	}
	err := pair.ListDifferences(ctx, chunk.Table, chunk.Range, func(key changelog.Key, kind verify.DifferenceKind) error {
		keys, values = append(keys, key), append(values, fmt.Sprintf("(%s::text[], %s)", pg.QuoteArray(key.GetValues()), pg.QuoteLiteral(descriptions[kind])))
		if len(keys) < differencePageSize {
			return nil
		}
		return flushPage()
	})
	if err == nil {
		err = flushPage()
	}
	if err != nil {
		return fmt.Errorf("preserve the rows of %s that differ: %w", chunk.Table.GetName(), err)
	}
	return nil
}

// ReadResult returns what the audit has found so far, in this and earlier runs.
func (audit *Audit) ReadResult(ctx context.Context) (*cellshiftv1.CopyAudit, error) {
	result, lease := &cellshiftv1.CopyAudit{Request: audit.Request}, audit.Applier.Lease
	err := audit.Applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `WITH found AS NOT MATERIALIZED (SELECT * FROM cellshift.copy_audit_difference WHERE tenant = $1 AND epoch = $2 AND request = $3)
			SELECT count(*) FILTER (WHERE NOT is_explained), count(*) FILTER (WHERE is_explained),
				ARRAY(SELECT format('%s: key (%s) %s', relation, left(array_to_string(key, ', '), $5), description) FROM found ORDER BY is_explained, relation, key LIMIT $4)
			FROM found`, lease.Tenant, lease.Epoch, audit.Request, maxSampleCount, maxSampleKeyLength).Scan(&result.UnexplainedCount, &result.ExplainedCount, &result.Differences)
	})
	if err != nil {
		return nil, fmt.Errorf("read the differences of the copy audit: %w", err)
	}
	for index, difference := range result.GetDifferences() {
		result.Differences[index] = strings.ToValidUTF8(difference, "?") // Keys are in the database's encoding.
	}
	return result, nil
}
