package fleet

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/connquota"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	activityWindow = time.Minute
	// samplePages bounds the pages of one table that an estimate reads.
	samplePages      = 400
	estimateLifetime = 10 * time.Second
)

// Inspector describes the cells for operators and routers. It changes nothing.
type Inspector struct {
	store     *authority.Store
	tenants   *TenantIndex
	cells     *Connector
	installer *Installer
	quotas    *connquota.Service

	mutex     sync.Mutex
	estimates map[string]cachedEstimates
}

type activitySample struct {
	time                        time.Time
	writeCount, nextTransaction int64
}

// activityMeter measures a cell's write rate over the last activityWindow.
type activityMeter struct{ samples []activitySample }

func (a *activityMeter) sampleActivity(ctx context.Context, s session, updateStatus func(func(*authorityv1.CellStatus))) error {
	current := activitySample{time: time.Now()}
	var sizeBytes int64
	if err := s.QueryRow(ctx, `
		SELECT tup_inserted + tup_updated + tup_deleted, pg_snapshot_xmax(pg_current_snapshot())::text::bigint, pg_database_size(datid)
		FROM pg_stat_database WHERE datname = current_database()`).Scan(&current.writeCount, &current.nextTransaction, &sizeBytes); err != nil {
		return fmt.Errorf("read the database's statistics: %w", err)
	}
	a.samples = append(a.samples, current)
	for current.time.Sub(a.samples[0].time) > activityWindow {
		a.samples = a.samples[1:]
	}
	first := a.samples[0]
	updateStatus(func(status *authorityv1.CellStatus) {
		status.SizeBytes, status.ServerVersion = sizeBytes, s.PgConn().ParameterStatus("server_version")
		status.RecentTransactionCount = current.nextTransaction - first.nextTransaction
		status.WritesPerSecond = float64(max(0, current.writeCount-first.writeCount)) / max(1, current.time.Sub(first.time).Seconds())
	})
	return nil
}

// Estimate is a tenant's share of its cell.
type Estimate struct {
	Rows, SizeBytes, WritesPerSecond float64
	// ResolutionBytes is set for the empty key only. The sample misses that many bytes of one table with a probability of 5%.
	ResolutionBytes float64
}

type cachedEstimates struct {
	time     time.Time
	byTenant map[domain.TenantKey]Estimate
}

// EstimateTenants samples each owned table of a cell. A tenant's size is that of its rows and their part of the indexes, without free space. Its
// write rate is its share of the rows written in the last minute, which counts a frequently updated row once, and a copied row for no tenant.
// The caller must not modify the result.
func (i *Inspector) EstimateTenants(ctx context.Context, name string) (map[domain.TenantKey]Estimate, error) {
	i.mutex.Lock()
	cached := i.estimates[name]
	i.mutex.Unlock()
	if time.Since(cached.time) < estimateLifetime {
		return cached.byTenant, nil
	}
	status := i.store.FleetStatus.Get().GetCells()[name]
	start, estimates := time.Now(), map[domain.TenantKey]Estimate{}
	err := i.cells.useCell(ctx, name, func(s session) error {
		schema, err := i.installer.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		for _, table := range schema.Tables {
			if table.Kind == tenancy.KindOwned {
				if err := sampleTable(ctx, s, table, status.GetRecentTransactionCount(), estimates); err != nil {
					return fmt.Errorf("sample table %s: %w", table.Name, err)
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var recentRows float64
	for _, estimate := range estimates {
		recentRows += estimate.WritesPerSecond
	}
	for key, estimate := range estimates {
		estimate.WritesPerSecond *= status.GetWritesPerSecond() / max(1, recentRows)
		estimates[key] = estimate
	}
	// A cheap estimate is not cached, so that a small cell always shows current figures.
	if time.Since(start) > 250*time.Millisecond {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.estimates[name] = cachedEstimates{time: time.Now(), byTenant: estimates}
	}
	return estimates, nil
}

// sampleTable adds one table to estimates, with the count of recently written rows as WritesPerSecond.
func sampleTable(ctx context.Context, s session, table *tenancy.Table, recentTransactions int64, estimates map[domain.TenantKey]Estimate) error {
	var pageCount, indexFactor float64
	if err := s.QueryRow(ctx, `
		SELECT coalesce(sum(pg_relation_size(relid)), 0) / current_setting('block_size')::float8,
			coalesce(sum(pg_total_relation_size(relid)) / nullif(sum(pg_table_size(relid)), 0), 1)::float8
		FROM (SELECT relid FROM pg_partition_tree($1::oid) UNION SELECT $1::oid) AS relation`, table.OID).Scan(&pageCount, &indexFactor); err != nil || pageCount == 0 {
		return err
	}
	fraction := min(1, samplePages/pageCount)
	if fraction < 1 {
		const missedPageBytes = 3 * 8192
		unowned := estimates[""]
		unowned.ResolutionBytes = max(unowned.ResolutionBytes, missedPageBytes/fraction*indexFactor)
		estimates[""] = unowned
	}
	rows, _ := s.Query(ctx, pg.FormatSQL(`
		SELECT sampled_row.tenant, count(*)::float8, (count(*) FILTER (WHERE row_age BETWEEN 0 AND $2::bigint))::float8,
			(count(*) FILTER (WHERE row_age BETWEEN 0 AND $2::bigint AND (state = 'importing' OR epoch > 1 AND age(ownership.xmin) BETWEEN 0 AND row_age - 1)))::float8, sum(row_size)::float8
		FROM (SELECT coalesce(@owner@, ''), age(sampled.xmin), @row_size@ FROM @table@ sampled TABLESAMPLE SYSTEM ($1)) AS sampled_row(tenant, row_age, row_size)
		LEFT JOIN cellshift.ownership ON ownership.tenant = sampled_row.tenant COLLATE "C" GROUP BY 1`, pg.Operands{
		"owner": table.GetOwnerExpression("sampled"), "row_size": getRowSizeExpression(table), "table": table.GetRelation(),
	}), 100*fraction, recentTransactions)
	var key domain.TenantKey
	var rowCount, recentCount, copiedCount, byteCount float64
	_, err := pgx.ForEachRow(rows, []any{&key, &rowCount, &recentCount, &copiedCount, &byteCount}, func() error {
		estimate := estimates[key]
		estimates[key] = Estimate{
			ResolutionBytes: estimate.ResolutionBytes, Rows: estimate.Rows + rowCount/fraction, SizeBytes: estimate.SizeBytes + byteCount/fraction*indexFactor,
			WritesPerSecond: estimate.WritesPerSecond + (recentCount-copiedCount)/fraction,
		}
		unowned := estimates[""]
		unowned.WritesPerSecond += copiedCount / fraction
		estimates[""] = unowned
		return nil
	})
	return err
}

// getRowSizeExpression adds the columns' stored sizes, which include TOAST values without reading them.
func getRowSizeExpression(table *tenancy.Table) string {
	expression := "24::bigint" // The tuple header.
	for _, column := range table.Columns {
		expression += " + coalesce(pg_column_size(sampled." + column.Quote() + "), 0)"
	}
	return expression
}
