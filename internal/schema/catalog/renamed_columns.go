package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const renamesTable = "cellshift.altered_column"

// formerTableNamesSQL is a part of a digest, which compares the names of relations by content, and would not show a reverted rename.
const formerTableNamesSQL = `SELECT relation::text::xid FROM ` + renamesTable + ` JOIN relations ON relations.oid = relation JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE column_number <= 0 AND column_name <> CASE column_number WHEN 0 THEN relname ELSE nspname END`

// renameCountsSQL reads the records of cellshift.record_altered_columns. A table's count is higher after a rename has been reverted.
const renameCountsSQL = `
	SELECT coalesce(pg_partition_root(relation)::oid, relation), count(*)
	FROM cellshift.altered_column JOIN pg_class ON pg_class.oid = relation JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE column_name <> CASE column_number WHEN 0 THEN relname WHEN -1 THEN nspname
		ELSE (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (relation, column_number) AND NOT attisdropped) END
	GROUP BY 1`

// addRenameCounts extends Fingerprints, since a transfer names its table and columns, and can have used another's values before a rename was reverted.
// KeyFingerprints need no count: the rename of a column that the fence reads replaces the trigger's function.
func (catalog *Catalog) addRenameCounts(ctx context.Context, querier pg.Querier) error {
	hasRecords, err := hasRelation(ctx, querier, renamesTable)
	if err == nil && hasRecords {
		var tableOID uint32
		var renameCount int64
		rows, _ := querier.Query(ctx, renameCountsSQL)
		_, err = pgx.ForEachRow(rows, []any{&tableOID, &renameCount}, func() error {
			catalog.Fingerprints[tableOID] += fmt.Sprint("/", renameCount)
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("read the renames of tables and columns: %w", err)
	}
	return nil
}
