package copyaudit

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Baseline describes each owned table, by its name.
type Baseline map[string]TableVersion

// TableVersion changes with every event that can change a table's rows without a logged key.
type TableVersion struct {
	// Signature changes if keys can have appeared or disappeared: after a rewrite, a change of
	// the partitions or the fence triggers, a failover of either cell, or a gap in the log.
	Signature chunk.Signature
	// RowsSignature is like Signature, but survives a rewrite that changes no value. If either is unchanged, no key has appeared or disappeared.
	RowsSignature chunk.Signature
	// Columns has, by name, a value without a comma that changes if DDL can have changed only that column.
	Columns map[string]string
}

// insertBaselineSQL takes the tenant, the epoch, the table names, their signatures and their column versions.
const insertBaselineSQL = `INSERT INTO cellshift.copy_audit_baseline (tenant, epoch, relation, signature, column_versions)
	SELECT $1::text, $2::bigint, relation, signature, string_to_array(versions, ',')
	FROM unnest($3::text[], $4::text[], $5::text[]) AS baseline(relation, signature, versions) WHERE %s
	ON CONFLICT (tenant, relation) DO UPDATE SET epoch = excluded.epoch, signature = excluded.signature, column_versions = excluded.column_versions`

// WriteBeforeFlip stores the baseline on the exporting cell, for the epoch that follows lease's.
func (baseline Baseline) WriteBeforeFlip(ctx context.Context, source *pgx.Conn, lease fence.Lease) error {
	next := lease
	next.Epoch++
	return baseline.insertRecords(ctx, source, next, fence.GetExportPredicate(lease))
}

func (baseline Baseline) insertRecords(ctx context.Context, conn *pgx.Conn, lease fence.Lease, condition string) error {
	var names, signatures, columnVersions []string
	for name, version := range baseline {
		names, signatures = append(names, name), append(signatures, string(version.Signature+" "+version.RowsSignature))
		columnVersions = append(columnVersions, strings.Join(slices.Collect(maps.Values(version.Columns)), ","))
	}
	if _, err := conn.Exec(ctx, fmt.Sprintf(insertBaselineSQL, condition), pgx.QueryExecModeDescribeExec, lease.Tenant, lease.Epoch, names, signatures, columnVersions); err != nil {
		return fmt.Errorf("record the baseline of the copy audit: %w", err)
	}
	return nil
}

// ListContinuousTables returns, by name, the tables whose every change since the flip was logged, given their current versions.
// Each is restricted to the columns of which that is true. It must precede chunk.Load, which deletes the record of referential actions on the old copy.
func ListContinuousTables(ctx context.Context, applier *transfer.Applier, current Baseline, hasLogGap bool) (map[string]*transfer.Table, error) {
	tables, lease := map[string]*transfer.Table{}, applier.Lease
	owned := map[string]*transfer.Table{}
	for _, table := range applier.Catalog.Owned {
		owned[table.GetName()] = table
	}
	return tables, applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		// A release without copy audits has stored no baseline. Its reverse job has verified a table after each such event.
		// It has logged other columns for a table without a unique key.
		keyed := maps.Clone(current)
		maps.DeleteFunc(keyed, func(name string, _ TableVersion) bool { return owned[name] == nil || !owned[name].Source.KeyIsUnique })
		err := keyed.insertRecords(ctx, conn, lease, `NOT EXISTS (SELECT FROM cellshift.copy_audit_baseline WHERE tenant = $1 AND epoch = $2)
			AND (SELECT bool_and(verified_signature <> '') FROM cellshift.chunk c WHERE c.tenant = $1 AND c.epoch = $2 AND c.relation = baseline.relation)`)
		if err != nil {
			return err
		}
		_, err = conn.Exec(ctx, `UPDATE cellshift.copy_audit_baseline SET signature = '' WHERE tenant = $1 AND ($3 OR EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = $1)
			OR EXISTS (SELECT FROM cellshift.chunk WHERE tenant = $1 AND epoch = $2 AND verified_signature = 'void'))`, lease.Tenant, lease.Epoch, hasLogGap)
		if err != nil {
			return fmt.Errorf("void the baseline of the copy audit: %w", err)
		}
		rows, _ := conn.Query(ctx, `SELECT relation, signature, column_versions FROM cellshift.copy_audit_baseline WHERE tenant = $1 AND epoch = $2`, lease.Tenant, lease.Epoch)
		var name, signatures string
		var columnVersions []string
		_, err = pgx.ForEachRow(rows, []any{&name, &signatures, &columnVersions}, func() error {
			if slices.ContainsFunc(strings.Fields(signatures), func(signature string) bool {
				return chunk.Signature(signature) == current[name].Signature || chunk.Signature(signature) == current[name].RowsSignature
			}) {
				tables[name] = owned[name].RestrictComparison(func(column tenancy.Column) bool {
					return slices.Contains(columnVersions, current[name].Columns[column.Name])
				})
			}
			return nil
		})
		return err
	})
}
