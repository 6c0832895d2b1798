package replicate

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// unusedTableTimeout bounds the search for a row of the tenant, which also runs in the pause. After it the table counts as used.
const unusedTableTimeout = 250 * time.Millisecond

// unusedTableSearch lets a run continue after a TRUNCATE or a rewrite of tables in which the tenant has no row on either cell.
// The pause repeats the search, and then it proves the copies of the tables equal, whatever has happened to them.
type unusedTableSearch struct {
	source, target *cells.Endpoint
	tenant         domain.TenantKey
	logger         *slog.Logger
	// isAudit is true if the run may record differences, which it explains by its catalog.
	isAudit bool
}

// areTablesUnused can be called before the cells' schemas are known to be equal. tableOIDs belong to schema.
func (search unusedTableSearch) areTablesUnused(ctx context.Context, schema *tenancy.Schema, tableOIDs []uint32) bool {
	tables := slices.DeleteFunc(slices.Clone(schema.Tables), func(table *tenancy.Table) bool { return !slices.Contains(tableOIDs, table.OID) })
	if len(tables) != len(tableOIDs) {
		return false
	}
	// The loss of a neighbour's parent can give its children to the tenant.
	for index := 0; index < len(tables); index++ {
		for _, link := range tables[index].Children {
			tables = sliceutil.AppendDistinct(tables, link.Child)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	var searches errgroup.Group
	searches.Go(func() error { return search.requireNoRow(ctx, search.source, tables) })
	searches.Go(func() error { return search.requireNoRow(ctx, search.target, tables) })
	err := searches.Wait()
	if err != nil {
		search.logger.Debug("a truncated or rewritten table may have rows of the tenant", "cause", err)
	}
	return err == nil
}

// requireNoRow fails if the cell of endpoint has a row of the tenant, or one without its parent, in one of tables, which can be the other cell's.
func (search unusedTableSearch) requireNoRow(ctx context.Context, endpoint *cells.Endpoint, tables []*tenancy.Table) error {
	var tests []string
	for _, named := range tables {
		table := endpoint.Catalog.Schema.GetTable(named.Name)
		if table == nil || table.Kind != tenancy.KindOwned {
			return fmt.Errorf("table %s of cell %s has no rule that yields a tenant", named.Name, endpoint.Name)
		}
		tests = append(tests, "EXISTS (SELECT "+transfer.Side{Table: table, Tenant: search.tenant}.GetRangeSQL(transfer.Range{})+")")
		// A row whose parent is absent can have been the tenant's. Only the start of a run searches for those.
		if len(table.Parents) > 0 {
			tests = append(tests, fmt.Sprintf("EXISTS (SELECT FROM %s t WHERE %s IS NULL AND %s)", table.GetRelation(), table.GetOwnerExpression("t"), table.GetDanglingPredicate("t")))
		}
	}
	return endpoint.DefinitionChecks.Use(ctx, func(conn *pgx.Conn) error {
		script := fmt.Sprintf("SET LOCAL statement_timeout = %d; SELECT WHERE %s", unusedTableTimeout.Milliseconds(), strings.Join(tests, " OR "))
		results, err := conn.PgConn().Exec(ctx, script).ReadAll()
		if err == nil && len(results[1].Rows) > 0 {
			return fmt.Errorf("cell %s has such a row", endpoint.Name)
		}
		return err
	})
}
