// Package closure checks the tenant's boundary against the data. It enforces one invariant:
//
//   - Outgoing: every reference from a moved row resolves on the target to a row with the same content.
//   - Incoming: no row that stays references a row that is purged.
//
// Every query reads one range of a table, and finds the other end of a reference by index. References
// whose two ends have the same owner by the rules alone need no query.
package closure

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/remap"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// statementsPerScript is the number of statements on small tables that share one round trip.
	statementsPerScript = 16
	maxConcurrentReads  = 8
	alias               = transfer.Alias
)

// Cell is one cell of a move.
type Cell struct {
	Name   domain.CellName
	Schema *tenancy.Schema
	Pool   *pg.Pool
}

// Limiter runs one read when the cell's budget allows it.
type Limiter func(ctx context.Context, read func() error) error

func runImmediately(_ context.Context, read func() error) error { return read() }

// Checker checks one move. It is safe for concurrent use.
type Checker struct {
	Tenant         domain.TenantKey
	Source, Target Cell
	// Mapping is nil unless the move shifts keys.
	Mapping *remap.Mapping
	// Limiter applies to CheckTenant.
	Limiter Limiter
	// IsSampled limits CheckTenant to the first and the last range of each table, so it can miss a violation.
	IsSampled bool

	resolved resolvedKeys
}

// CheckTenant reads all of the tenant's rows that have a reference to check, in both directions.
// Each statement has its own snapshot, so the result covers the changes that committed before the call.
func (checker *Checker) CheckTenant(ctx context.Context) ([]Violation, error) {
	if contradictions := checker.Source.Schema.ListContradictions(); len(contradictions) > 0 {
		return describeContradictions(contradictions), nil
	}
	checker.resolved.clear()
	isEqual, err := checker.findEqualTables(ctx)
	if err != nil {
		return nil, err
	}
	selectRange := func(table *tenancy.Table, keyRange transfer.Range) []selection {
		selections := selectForReferences(table, transfer.Side{Table: table, Tenant: checker.Tenant}.GetRangeSQL(keyRange))
		return slices.DeleteFunc(selections, func(current selection) bool { return isEqual[current.reference.Parent] })
	}
	scan := &scan{cell: checker.Source, tenant: checker.Tenant, limiter: checker.Limiter, isSampled: checker.IsSampled, findings: &findings{}}
	outgoing := &outgoingCheck{Checker: checker, findings: scan.findings}
	referrers := Referrers{Tenant: checker.Tenant, Cell: checker.Source}
	ranges, err := scan.planRanges(ctx, func(table *tenancy.Table) bool {
		return len(selectRange(table, transfer.Range{})) > 0 || referrers.needsRanges(table)
	})
	if err != nil {
		return nil, err
	}
	var tasks []task
	for _, group := range scan.groupSelections(ranges, selectRange) {
		tasks = append(tasks, func(ctx context.Context) error { return outgoing.checkSelections(ctx, group) })
	}
	incoming, err := referrers.listTasks(ctx, scan, ranges)
	if err != nil {
		return nil, err
	}
	if err := runTasks(ctx, checker.Limiter, append(tasks, incoming...)); err != nil {
		return nil, err
	}
	return scan.findings.listViolations(checker.Source.Name, checker.Target.Name), nil
}

// scan is one pass over the tenant's rows on a cell.
type scan struct {
	cell      Cell
	tenant    domain.TenantKey
	limiter   Limiter
	isSampled bool
	findings  *findings
}

// tableRanges divides the rows of one table.
type tableRanges struct {
	table  *tenancy.Table
	ranges []transfer.Range
}

// countChunks returns the number of ranges that exist because of the rows' size, and not because of partitions.
func (planned tableRanges) countChunks() (chunkCount int) {
	for _, keyRange := range planned.ranges {
		if keyRange.Lower != nil || keyRange.Upper != nil {
			chunkCount++
		}
	}
	return max(1, chunkCount)
}

// planRanges returns the owned tables that satisfy isSelected and have rows of the tenant.
func (scan *scan) planRanges(ctx context.Context, isSelected func(*tenancy.Table) bool) ([]tableRanges, error) {
	var planned []tableRanges
	for _, table := range scan.cell.Schema.Tables {
		if table.Kind == tenancy.KindOwned && isSelected(table) {
			planned = append(planned, tableRanges{table: table})
		}
	}
	var tasks []task
	for group := range slices.Chunk(planned, statementsPerScript) {
		tasks = append(tasks, func(ctx context.Context) error { return scan.planGroup(ctx, group) })
	}
	err := runTasks(ctx, scan.limiter, tasks)
	return slices.DeleteFunc(planned, func(current tableRanges) bool { return len(current.ranges) == 0 }), err
}

func (scan *scan) planGroup(ctx context.Context, group []tableRanges) error {
	statements := make([]string, len(group))
	for index, current := range group {
		// With a LIMIT the planner would scan a large table, in the hope of an early match.
		statements[index] = fmt.Sprintf("WITH owned AS MATERIALIZED (SELECT %s) SELECT 1 FROM owned LIMIT 1",
			transfer.Side{Table: current.table, Tenant: scan.tenant}.GetRangeSQL(transfer.Range{}))
		if current.table.HasManyPartitions() {
			statements[index] = "SELECT 1" // The search would lock all of them.
		}
	}
	results, err := scan.cell.runScript(ctx, "", statements)
	for index := 0; index < len(results) && err == nil; index++ {
		if len(results[index]) > 0 {
			group[index].ranges, _, err = chunk.PlanRanges(ctx, scan.cell.Pool, transfer.Side{Table: group[index].table, Tenant: scan.tenant}, chunk.DefaultChunkBytes)
		}
	}
	return err
}

// groupSelections lists the selections of every range. Those of a table with several ranges form one group per range.
func (scan *scan) groupSelections(planned []tableRanges, listSelections func(*tenancy.Table, transfer.Range) []selection) (groups [][]selection) {
	var small []selection
	for _, current := range planned {
		for index, keyRange := range current.ranges {
			if scan.isSampled && index > 0 && index < len(current.ranges)-1 {
				continue
			}
			if selections := listSelections(current.table, keyRange); len(current.ranges) == 1 {
				small = append(small, selections...)
			} else {
				groups = slices.AppendSeq(groups, slices.Chunk(selections, statementsPerScript))
			}
		}
	}
	return slices.AppendSeq(groups, slices.Chunk(small, statementsPerScript))
}

type task func(context.Context) error

func runTasks(ctx context.Context, limiter Limiter, tasks []task) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, current := range tasks {
		group.Go(func() error { return limiter(ctx, func() error { return current(ctx) }) })
	}
	return group.Wait()
}

// resultRow has the text of each column, or nil for NULL.
type resultRow = [][]byte

// runScript returns the rows of each statement. It takes one round trip.
func (cell Cell) runScript(ctx context.Context, snapshot pg.SnapshotID, statements []string) (rows [][]resultRow, err error) {
	if len(statements) == 0 {
		return nil, nil
	}
	err = cell.Pool.Use(ctx, func(conn *pgx.Conn) error {
		results, err := conn.PgConn().Exec(ctx, snapshot.GetBeginSQL()+strings.Join(statements, ";")+";COMMIT").ReadAll()
		if err != nil {
			return fmt.Errorf("check references on %s: %w", cell.Name, err)
		}
		for _, result := range results[len(results)-len(statements)-1 : len(results)-1] {
			rows = append(rows, result.Rows)
		}
		return nil
	})
	return rows, err
}

// maxResolvedKeys bounds the memory of resolvedKeys. A key that does not fit is looked up again.
const maxResolvedKeys = 100_000

// resolvedKeys has the referenced keys that were examined since the last CheckTenant began, and had no violation.
type resolvedKeys struct {
	mutex sync.Mutex
	keys  map[resolvedKey]bool
	// equalTables and equalKeys are what HasChangedRows compares again.
	equalTables []comparison
	equalKeys   map[*tenancy.Reference][]externalKey
}

// resolvedKey includes the row's content on the source, so that a changed row is compared again.
type resolvedKey struct {
	reference      *tenancy.Reference
	values, hashes string
}

func (resolved *resolvedKeys) clear() {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	resolved.keys, resolved.equalTables, resolved.equalKeys = nil, nil, nil
}

func (resolved *resolvedKeys) contains(key resolvedKey) bool {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	return resolved.keys[key]
}

// add records key. isEqual says that the key is resolved only while both cells have the same row, or none.
func (resolved *resolvedKeys) add(reference *tenancy.Reference, key externalKey, isEqual bool) {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	if resolved.keys == nil {
		resolved.keys, resolved.equalKeys = map[resolvedKey]bool{}, map[*tenancy.Reference][]externalKey{}
	}
	identity := key.identify(reference)
	if len(resolved.keys) >= maxResolvedKeys || resolved.keys[identity] {
		return
	}
	resolved.keys[identity] = true
	if isEqual {
		resolved.equalKeys[reference] = append(resolved.equalKeys[reference], key)
	}
}

func (resolved *resolvedKeys) addEqualTable(digests comparison) {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	resolved.equalTables = append(resolved.equalTables, digests)
}

func (resolved *resolvedKeys) getEqualRows() ([]comparison, map[*tenancy.Reference][]externalKey) {
	resolved.mutex.Lock()
	defer resolved.mutex.Unlock()
	return slices.Clone(resolved.equalTables), maps.Clone(resolved.equalKeys)
}
