package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// renameCountsSQL reads the records of cellshift.record_altered_columns. A table's count is higher after a rename has been reverted.
const renameCountsSQL = `
	SELECT relation, count(*) FROM cellshift.altered_column JOIN pg_attribute ON (attrelid, attnum) = (relation, column_number)
	WHERE column_name <> attname AND NOT attisdropped GROUP BY relation`

// addRenameCounts extends Fingerprints, since a transfer names its columns, and can have copied another column's values before a rename was reverted.
// KeyFingerprints need no count: the rename of a column that the fence reads replaces the trigger's function.
func (catalog *Catalog) addRenameCounts(ctx context.Context, querier pg.Querier) error {
	hasRecords, err := hasRelation(ctx, querier, "cellshift.altered_column")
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
		return fmt.Errorf("read the renames of columns: %w", err)
	}
	return nil
}
