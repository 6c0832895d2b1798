package copyaudit

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/transfer"
)

// Baseline maps the name of each owned table to a signature that changes with every event that can change
// its rows without a logged key: DDL, a failover of either cell, or a gap in the log.
type Baseline map[string]chunk.Signature

// insertBaselineSQL takes the tenant, the epoch, the table names and their signatures.
const insertBaselineSQL = `INSERT INTO cellshift.copy_audit_baseline (tenant, epoch, relation, signature)
	SELECT $1::text, $2::bigint, * FROM unnest($3::text[], $4::text[]) AS baseline(relation, signature) WHERE %s
	ON CONFLICT (tenant, relation) DO UPDATE SET epoch = excluded.epoch, signature = excluded.signature`

// WriteBeforeFlip stores the baseline on the exporting cell, for the epoch that follows lease's.
func (baseline Baseline) WriteBeforeFlip(ctx context.Context, source *pgx.Conn, lease fence.Lease) error {
	next := lease
	next.Epoch++
	return baseline.insertRecords(ctx, source, next, fence.GetExportPredicate(lease))
}

func (baseline Baseline) insertRecords(ctx context.Context, conn *pgx.Conn, lease fence.Lease, condition string) error {
	var names, signatures []string
	for name, signature := range baseline {
		names, signatures = append(names, name), append(signatures, string(signature))
	}
	if _, err := conn.Exec(ctx, fmt.Sprintf(insertBaselineSQL, condition), pgx.QueryExecModeDescribeExec, lease.Tenant, lease.Epoch, names, signatures); err != nil {
		return fmt.Errorf("record the baseline of the copy audit: %w", err)
	}
	return nil
}

// ListContinuousTables returns the names of the tables whose every change since the flip was logged, given their
// current signatures. It must precede chunk.Load, which deletes the record of referential actions on the old copy.
func ListContinuousTables(ctx context.Context, applier *transfer.Applier, current Baseline, hasLogGap bool) (names map[string]bool, err error) {
	names, lease := map[string]bool{}, applier.Lease
	return names, applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		// A release without copy audits has stored no baseline. Its reverse job has verified a table after each such event.
		err := current.insertRecords(ctx, conn, lease, `NOT EXISTS (SELECT FROM cellshift.copy_audit_baseline WHERE tenant = $1 AND epoch = $2)
			AND (SELECT bool_and(verified_signature <> '') FROM cellshift.chunk c WHERE c.tenant = $1 AND c.epoch = $2 AND c.relation = baseline.relation)`)
		if err != nil {
			return err
		}
		_, err = conn.Exec(ctx, `UPDATE cellshift.copy_audit_baseline SET signature = '' WHERE tenant = $1 AND ($3 OR EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = $1)
			OR EXISTS (SELECT FROM cellshift.chunk WHERE tenant = $1 AND epoch = $2 AND verified_signature = 'void'))`, lease.Tenant, lease.Epoch, hasLogGap)
		if err != nil {
			return fmt.Errorf("void the baseline of the copy audit: %w", err)
		}
		rows, _ := conn.Query(ctx, `SELECT relation, signature FROM cellshift.copy_audit_baseline WHERE tenant = $1 AND epoch = $2`, lease.Tenant, lease.Epoch)
		var name string
		var signature chunk.Signature
		_, err = pgx.ForEachRow(rows, []any{&name, &signature}, func() error {
			names[name] = signature != "" && signature == current[name]
			return nil
		})
		return err
	})
}
