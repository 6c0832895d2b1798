package workload

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	seedBatchRowCount = 100_000
	disjointIDStride  = 1_000_000_000 // Between the first row IDs of two cells.
)

// Seed creates the schema and the rows in empty databases, one for each element of
// Options.Neighbours. The role of the DSNs becomes the tables' owner.
func (dataset *Dataset) Seed(ctx context.Context, cells []domain.DSN) error {
	if len(cells) != len(dataset.Neighbours) {
		return fmt.Errorf("got %d cell DSNs for a dataset with %d cells", len(cells), len(dataset.Neighbours))
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, dsn := range cells {
		group.Go(func() error {
			if err := dataset.seedCell(ctx, history.CellIndex(index), dsn); err != nil {
				return fmt.Errorf("seed cell %d: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// task is a sequence of statements that is independent of the other tasks of its stage.
type task struct {
	statements []string
	arguments  []any
}

func (dataset *Dataset) seedCell(ctx context.Context, cell history.CellIndex, dsn domain.DSN) error {
	pool, err := openPool(ctx, dsn)
	if err != nil {
		return err
	}
	defer pool.Close()
	// A table is loaded after those that it references have their lookup index.
	var create, index, primaryKey, validate, link []task
	var loadStages [][]task
	var foreignKeys task // Concurrent additions would wait for each other's locks on the referenced tables.
	for _, table := range dataset.tables {
		create = append(create, task{statements: []string{table.getCreateDDL()}})
		stageIndex := 2 * table.getReferenceDepth()
		for len(loadStages) < stageIndex+2 {
			loadStages = append(loadStages, nil)
		}
		loadStages[stageIndex] = append(loadStages[stageIndex], dataset.getLoadTasks(cell, table)...)
		indexDDL := table.getIndexDDL()
		if table.isReferenced {
			loadStages[stageIndex+1] = append(loadStages[stageIndex+1], task{statements: []string{table.getLookupIndexDDL()}})
		} else {
			indexDDL = append(indexDDL, table.getLookupIndexDDL())
		}
		for _, ddl := range indexDDL {
			index = append(index, task{statements: []string{ddl}})
		}
		primaryKey = append(primaryKey, task{statements: []string{table.getPrimaryKeyDDL(dataset.options), "VACUUM ANALYZE " + table.name}})
		additions, validations := table.getForeignKeyDDL()
		foreignKeys.statements, validate = append(foreignKeys.statements, additions...), append(validate, task{statements: validations})
	}
	if dataset.options.SharedRows {
		link = []task{{statements: []string{dataset.getMembershipDDL(cell)}}}
	}
	for _, stage := range slices.Concat([][]task{{{statements: []string{getCellDDL(cell)}}}, create}, loadStages, [][]task{index, primaryKey, {foreignKeys}, validate, link}) {
		if err := runTasks(ctx, pool, stage); err != nil {
			return err
		}
	}
	return nil
}

// openPool returns a pool for bulk work.
func openPool(ctx context.Context, dsn domain.DSN) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(string(dsn))
	if err != nil {
		return nil, errInvalidDSN
	}
	config.MaxConns = int32(min(runtime.GOMAXPROCS(0), 20))
	config.ConnConfig.RuntimeParams["work_mem"] = "64MB"
	config.ConnConfig.RuntimeParams["maintenance_work_mem"] = "512MB"
	config.ConnConfig.RuntimeParams["jit"] = "off"
	return pgxpool.NewWithConfig(ctx, config)
}

// errInvalidDSN replaces the parser's message, which can quote the password.
var errInvalidDSN = errors.New("DSN is not a valid PostgreSQL connection string")

func runTasks(ctx context.Context, pool *pgxpool.Pool, tasks []task) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(int(pool.Config().MaxConns))
	for _, task := range tasks {
		group.Go(func() error {
			for _, statement := range task.statements {
				if _, err := pool.Exec(ctx, statement, task.arguments...); err != nil {
					return fmt.Errorf("run %.80q: %w", statement, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// getLoadTasks generates a table's rows in the server. Each batch takes the same
// fraction of every tenant's rows and shuffles them, so that tenants are interleaved
// in both the heap and the primary key, as they are in a table that grew over time.
func (dataset *Dataset) getLoadTasks(cell history.CellIndex, table *table) []task {
	tenants := dataset.Neighbours[cell]
	if cell == 0 {
		tenants = slices.Concat(dataset.MovingTenants, tenants)
	} else if cell == 1 && dataset.ControlTenant != 0 {
		tenants = append(slices.Clone(tenants), dataset.ControlTenant)
	}
	var firstID, totalRowCount int64 = 1, 0
	if !dataset.options.CollidingIDs {
		firstID += int64(cell) * disjointIDStride
	}
	ids, rowCounts := make([]int64, len(tenants)), make([]int64, len(tenants))
	for index, tenant := range tenants {
		ids[index], rowCounts[index] = int64(tenant), int64(dataset.GetSeededRowCount(table.index, tenant))
		totalRowCount += rowCounts[index]
	}
	var tasks []task
	arguments := append([]any{ids, rowCounts}, dataset.listReferenceArguments(table)...)
	nextID, batchCount := firstID, totalRowCount/seedBatchRowCount+1
	for batch := range batchCount {
		tasks = append(tasks, task{statements: []string{table.getLoadSQL(firstID, nextID, batch, batchCount)}, arguments: arguments})
		for _, rowCount := range rowCounts {
			nextID += rowCount*(batch+1)/batchCount - rowCount*batch/batchCount
		}
	}
	if !table.isRoot() && !table.hasUUIDKey {
		tasks = append(tasks, task{statements: []string{fmt.Sprintf("SELECT setval('%s_id_seq', %d, false)", table.name, nextID)}})
	}
	return tasks
}

// getLoadSQL inserts one batch for the tenants $1 with the row counts $2. The other parameters are those of listReferenceArguments.
func (table *table) getLoadSQL(firstID, batchID, batch, batchCount int64) string {
	// The IDs in parent tables are computable, so that children need no lookup.
	getParentID := func(number string) string {
		return fmt.Sprintf("%d + (ordinal - 1) * %d + %s %% %d", firstID, parentRowCount, number, parentRowCount)
	}
	id, owner := fmt.Sprintf("%d + row_number() OVER () - 1", batchID), "tenant"
	if table.isParent() {
		id = getParentID("number")
	} else if table.hasUUIDKey {
		id = "md5(tenant || ' ' || number)::uuid"
	}
	if table.parent != nil {
		owner = getParentID("number")
	}
	referenceColumns, referenceValues := table.getReferenceSQL("batch.number",
		func(index int) string { return fmt.Sprintf("($%d::integer[])[tenant]", 3+index) },
		func(reference reference, number string) string {
			if reference.table.parent != nil {
				return getParentID(number)
			}
			return "tenant"
		})
	keyColumns, keyValues := "id, "+table.ownerColumn, id+", "+owner
	if table.isRoot() {
		keyColumns, keyValues = "id", "tenant"
	}
	return pg.FormatSQL(`
		INSERT INTO @table@ (@key_columns@, number, version, checksum, @columns@)
		SELECT @key_values@, number, 0, 0, @values@
		FROM (
			SELECT tenant, ordinal, number
			FROM unnest($1::bigint[], $2::bigint[]) WITH ORDINALITY AS tenants (tenant, row_count, ordinal),
				generate_series(row_count * @batch@ / @batch_count@, row_count * (@batch@ + 1) / @batch_count@ - 1) AS number
			ORDER BY (number + (hashint8(tenant) & 1023) / 1024::float8) / row_count
		) batch`, pg.Operands{
		"table": table.name, "key_columns": keyColumns, "columns": contentColumns + referenceColumns, "key_values": keyValues,
		"values": table.getContentSQL("tenant", "number", "0") + referenceValues, "batch": fmt.Sprint(batch), "batch_count": fmt.Sprint(batchCount),
	})
}
