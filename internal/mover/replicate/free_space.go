package replicate

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
)

// checkFreeSpaceSQL divides the bytes $2 of each of the tables $1 among its partitions. The tablespaces of their indexes need only the margin.
const checkFreeSpaceSQL = `
	WITH relation AS (
		SELECT coalesce(nullif(c.reltablespace, 0), dattablespace) AS tablespace_oid,
			CASE WHEN c.relkind = 'r' THEN byte_count / count(*) OVER (PARTITION BY table_oid, c.relkind) ELSE 0 END AS byte_count
		FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid JOIN pg_database ON datname = current_database()
			JOIN unnest($1::oid[], $2::bigint[]) AS needed(table_oid, byte_count) ON table_oid = coalesce(pg_partition_root(coalesce(indrelid, c.oid)), indrelid, c.oid)
		WHERE c.relkind IN ('r', 'i') AND c.oid >= 16384)
	SELECT cellshift_admin.check_free_space(array_agg(tablespace_oid), array_agg(byte_count))
	FROM (SELECT tablespace_oid, sum(byte_count)::bigint AS byte_count FROM relation GROUP BY 1) AS total`

// isLoadingTarget is true for a move, other than a revert, that is not ready.
func (maintainer *targetMaintainer) isLoadingTarget() bool {
	return maintainer.phase < cellshiftv1.Phase_PHASE_READY && !maintainer.specification.GetIsReverse() && !maintainer.specification.GetIsRevert()
}

// checkSpaceForCopy precedes the copy of each run. It returns whether the target can measure its free space.
func (maintainer *targetMaintainer) checkSpaceForCopy(ctx context.Context) (isMeasured bool, err error) {
	if !maintainer.isLoadingTarget() {
		return false, nil
	}
	progress, remainingFraction := maintainer.GetProgress(), 0.0
	if !maintainer.hasRetainedRows {
		remainingFraction = max(0, 1-float64(progress.GetBytesCopied())/float64(max(1, progress.GetBytesEstimated())))
	}
	err = maintainer.checkFreeSpace(ctx, maintainer.target.Control, remainingFraction)
	if !isSpaceUnknown(err) {
		return err == nil, err
	}
	if problem := preflight.CheckUnknownSpace(maintainer.target.Name, progress.GetBytesEstimated()); problem != nil && !maintainer.specification.GetChecksCapacity() && remainingFraction == 1 {
		return false, fmt.Errorf("%w: %s; %s", transfer.ErrUnmovable, problem.GetDescription(), problem.GetRemedy())
	}
	return false, nil
}

// isSpaceUnknown reports whether err, of checkFreeSpaceSQL, means that the cell cannot measure its free space.
func isSpaceUnknown(err error) bool {
	return pg.HasCode(err, pgerrcode.InvalidSchemaName, pgerrcode.UndefinedFunction, pgerrcode.InsufficientPrivilege, pgerrcode.FeatureNotSupported)
}

// checkFreeSpace fails with SQLSTATE 53100 unless the target's volumes have room for fraction of the tenant's rows, and a margin for its residents.
func (maintainer *targetMaintainer) checkFreeSpace(ctx context.Context, conn *pgx.Conn, fraction float64) error {
	var tables []uint32
	var byteCounts []int64
	for _, table := range maintainer.applier.Catalog.Owned {
		tenantFraction := min(1, float64(maintainer.estimatedRows[table.GetName()])/float64(max(1, table.Source.GetEstimatedRows())))
		tables, byteCounts = append(tables, table.Target.OID), append(byteCounts, int64(fraction*tenantFraction*float64(table.Source.GetEstimatedBytes())))
	}
	if _, err := conn.Exec(ctx, checkFreeSpaceSQL, tables, byteCounts); err != nil {
		return fmt.Errorf("check the free space of %s: %w", maintainer.target.Name, err)
	}
	return nil
}
