package preflight

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	samplePageCount = 128
	// minSampledPageCount is the number of sampled pages with rows of the tenant below which the
	// planner's estimate is the better one.
	minSampledPageCount = 8
)

// tenantSize is the tenant's part of one table.
type tenantSize struct {
	rowCount int64
	isExact  bool
}

type queryPlan struct {
	TotalCost float64 `json:"Total Cost"`
	RowCount  float64 `json:"Plan Rows"`
}

func explainQuery(ctx context.Context, conn *pgx.Conn, sql string) (queryPlan, error) {
	var document []byte
	if err := conn.QueryRow(ctx, "EXPLAIN (FORMAT JSON) "+sql).Scan(&document); err != nil {
		return queryPlan{}, fmt.Errorf("plan a scan: %w", err)
	}
	var plans [1]struct{ Plan queryPlan }
	err := json.Unmarshal(document, &plans)
	return plans[0].Plan, err
}

// estimateSize samples heap pages, because the planner assumes that all parents have equally many
// children, which is far from true for a large tenant. size.rowCount is a lower bound on entry.
func (r *run) estimateSize(ctx context.Context, conn *pgx.Conn, table *tenancy.Table, size *tenantSize) error {
	var heapBytes int64
	if err := conn.QueryRow(ctx, `SELECT pg_relation_size($1::oid) + COALESCE(sum(pg_relation_size(relid)), 0) FROM pg_partition_tree($1::oid)`,
		table.OID).Scan(&heapBytes); err != nil {
		return fmt.Errorf("read the size of %s: %w", table.Name, err)
	}
	fraction := min(1, samplePageCount*pageBytes/float64(max(1, heapBytes)))
	var rowCount, pageCount int64
	if err := conn.QueryRow(ctx, pg.FormatSQL(`SELECT count(*), count(DISTINCT (@alias@.ctid::text::point)[0]) FROM @table@ AS @alias@ TABLESAMPLE SYSTEM (@percent@) WHERE @is_owned@ IS TRUE`, pg.Operands{
		"alias": rowAlias, "table": table.GetRelation(), "percent": fmt.Sprint(100 * fraction), "is_owned": "(" + r.newOwnedSet(table).rowFilter + ")",
	})).Scan(&rowCount, &pageCount); err != nil {
		return fmt.Errorf("sample %s: %w", table.Name, err)
	}
	estimate := float64(rowCount) / fraction
	if fraction < 1 && pageCount < minSampledPageCount {
		plan, err := explainQuery(ctx, conn, r.newOwnedSet(table).getScanSQL(acceptAllRows))
		if err != nil {
			return err
		}
		estimate = plan.RowCount
	}
	size.rowCount = max(size.rowCount, int64(estimate))
	return nil
}

// addSizes adds the tenant's size, without indexes, to plan.
func (r *run) addSizes(plan *cellshiftv1.Plan) {
	if r.sizes == nil {
		return
	}
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned) {
		rowCount := r.sizes[table].rowCount
		byteCount := r.getTenantFraction(table, table.GetEstimatedBytes())
		plan.Tables = append(plan.Tables, &cellshiftv1.TableSize{Table: table.Name.String(), Rows: rowCount, Bytes: byteCount})
		plan.Rows += rowCount
		plan.Bytes += byteCount
	}
}

// countTenantRows must follow checkConflicts.
func (r *run) countTenantRows() (rowCount int64) {
	for _, size := range r.sizes {
		rowCount += size.rowCount
	}
	return rowCount
}

// getTenantFraction returns the part of byteCount that corresponds to the tenant's rows of table.
func (r *run) getTenantFraction(table *tenancy.Table, byteCount int64) int64 {
	rowCount := r.sizes[table].rowCount
	return int64(float64(byteCount) * float64(rowCount) / float64(max(1, rowCount, table.GetEstimatedRows())))
}
