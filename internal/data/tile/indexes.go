package tile

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// index is a B-tree of the target whose first column a COPY row contains.
type index struct {
	name string
	key  indexKey
	// residentPages is its present size on the target, and tenantPages what the load adds. Both are those of the largest partition.
	residentPages, tenantPages float64
}

// indexRecord is a row of indexesSQL.
type indexRecord struct {
	Name string
	// Columns has the name of each key column, or the text of its expression.
	Columns []string
	// LargestPages and TotalPages apply to the partitions of the index.
	LargestPages, TotalPages float64
}

// indexesSQL omits partial indexes, whose share of the rows is unknown. An index that a partition has by itself is missing too.
const indexesSQL = `
	SELECT c.relname::text, ARRAY(SELECT coalesce((SELECT attname::text FROM pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[k]), pg_get_indexdef(c.oid, k + 1, true))
		FROM generate_series(0, i.indnkeyatts - 1) k ORDER BY k), coalesce(max(pages), 0), coalesce(sum(pages), 0)
	FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_am m ON m.oid = c.relam,
		LATERAL (SELECT pg_relation_size(relid) / $2::float8 FROM (SELECT c.oid UNION SELECT relid FROM pg_partition_tree(c.oid)) tree(relid)) sizes(pages)
	WHERE i.indrelid = $1 AND i.indisready AND i.indpred IS NULL AND m.amname = 'btree' GROUP BY 1, 2 ORDER BY 1`

// caseFoldingPattern matches an expression whose order keyField.isText approximates.
var caseFoldingPattern = regexp.MustCompile(`^(?:lower|upper)\("?(\w+)"?(?:::text)?\)$`)

func readIndexRecords(ctx context.Context, pool *pg.Pool, tableOID uint32) (records []indexRecord, err error) {
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, indexesSQL, tableOID, pageBytes)
		records, err = pgx.CollectRows(rows, pgx.RowToStructByPos[indexRecord])
		return err
	})
	return records, err
}

// readIndexes also returns the fraction of the source's rows that its largest partition has.
func (request Request) readIndexes(ctx context.Context) (indexes []index, partitionFraction float64, err error) {
	table := request.Table
	targetRecords, err := readIndexRecords(ctx, request.Target, table.Target.OID)
	if err != nil {
		return nil, 0, err
	}
	sourceRecords, err := readIndexRecords(ctx, request.Source, table.Source.OID)
	tenantFraction := float64(request.RowCount) / float64(max(request.RowCount, table.Source.GetEstimatedRows()))
	partitionFraction = 1
	for _, record := range targetRecords {
		found := index{name: record.Name, key: newIndexKey(record.Columns, table.ListCopyColumns()), residentPages: record.LargestPages}
		if position := slices.IndexFunc(sourceRecords, func(other indexRecord) bool { return slices.Equal(other.Columns, record.Columns) }); position >= 0 {
			found.tenantPages = tenantFraction * sourceRecords[position].LargestPages
			partitionFraction = max(1, sourceRecords[position].LargestPages) / max(1, sourceRecords[position].TotalPages)
		}
		if len(found.key) > 0 {
			indexes = append(indexes, found)
		}
	}
	return indexes, partitionFraction, err
}

// newIndexKey ends before a generated column, and before an expression other than those of caseFoldingPattern.
func newIndexKey(indexColumns []string, copyColumns []tenancy.Column) (key indexKey) {
	for _, name := range indexColumns {
		if match := caseFoldingPattern.FindStringSubmatch(name); match != nil {
			name = match[1]
		}
		position := slices.IndexFunc(copyColumns, func(column tenancy.Column) bool { return column.Name == name })
		if position < 0 {
			break
		}
		typeName := copyColumns[position].GetBaseType()
		key = append(key, keyField{position: position, isText: strings.HasSuffix(typeName, "text") || strings.HasPrefix(typeName, "character")})
	}
	return key
}
