// Package refcheck checks the tenant's boundary against the data. It enforces one invariant:
//
//   - Outgoing: every reference from a moved row resolves on the target to a row with the same content.
//   - Incoming: no row that stays references a row that is purged.
//
// Every query reads one range of a table, and finds the other end of a reference by index. References
// whose two ends have the same owner by the rules alone need no query.
package refcheck

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// statementsPerScript is the number of statements on small tables that share one round trip.
	statementsPerScript = 16
	// MaxConcurrentReads bounds the concurrent scripts of one check.
	MaxConcurrentReads = 8
	alias              = transfer.Alias
)

// Cell is one cell of a move.
type Cell struct {
	Name   domain.CellName
	Schema *tenancy.Schema
	Pool   *pg.Pool
}

// Limiter runs one read when the cell's budget allows it.
type Limiter func(ctx context.Context, read func() error) error

// Checker checks one move. A move calls Prepare once, and can then call the other methods concurrently.
type Checker struct {
	Tenant         domain.TenantKey
	Source, Target Cell
	// Mapping is nil unless the move shifts keys.
	Mapping *remap.Mapping
	// Limiter applies to CheckTenant and CheckRanges.
	Limiter Limiter
	// ChunkBytes is the size of the ranges that the checker plans itself. Zero selects chunk.DefaultChunkBytes.
	ChunkBytes int64
	// IsSampled limits CheckTenant to sampledRowCount rows of each table, so it can miss a violation.
	IsSampled bool
	// IsRevert permits the target's residents to reference the old copy through a reference that was declared after the flip: the revert is what repairs those.
	IsRevert bool

	// isEqual has the tables that had the same rows on both cells, and equalTables their comparisons.
	isEqual     map[tenancy.TableName]bool
	equalTables []comparison
	// target is nil unless Prepare has planned a search for residents.
	source, target *cellScan
	resolved       resolvedKeys
}

func (checker *Checker) prepareSource(ctx context.Context) error {
	checker.source = &cellScan{Referrers: Referrers{Tenant: checker.Tenant, Cell: checker.Source}, outgoing: checker, limiter: checker.Limiter, isSampled: checker.IsSampled, chunkBytes: checker.ChunkBytes}
	checker.resolved.clear()
	return checker.findEqualTables(ctx)
}

// CheckTenant reads all of the tenant's rows on the source that have a reference to check, in both directions. It needs no Prepare.
// Each statement has its own snapshot, so the result covers the changes that committed before the call.
func (checker *Checker) CheckTenant(ctx context.Context) ([]Violation, error) {
	findings := &Findings{}
	if violations := checker.ListViolations(findings); len(violations) > 0 {
		return violations, nil
	}
	err := checker.Limiter(ctx, func() error { return checker.prepareSource(ctx) })
	if err == nil {
		err = checker.source.checkTenant(ctx, findings)
	}
	return checker.ListViolations(findings), err
}

// Prepare plans the checks of a tenant whose chunks have sizes, by the names of their tables.
func (checker *Checker) Prepare(ctx context.Context, sizes map[tenancy.TableName]chunk.TableSize) error {
	if err := checker.prepareSource(ctx); err != nil {
		return err
	}
	residents := Referrers{Tenant: checker.Tenant, Cell: checker.Target, Event: EventActivation}
	if checker.IsRevert {
		var err error
		if residents.selection, err = checker.readSearchedReferences(ctx); err != nil {
			return err
		}
	}
	checker.target = &cellScan{Referrers: residents, limiter: checker.Limiter, chunkBytes: checker.ChunkBytes}
	if err := checker.target.planSearches(ctx, sizes); err != nil {
		return err
	}
	return checker.source.planSearches(ctx, sizes)
}

// CheckRanges checks the references from and to the tenant's rows in ranges, which must be on the target too.
// The ranges of all chunks together cover every reference.
func (checker *Checker) CheckRanges(ctx context.Context, ranges []transfer.TableRange) (*Findings, error) {
	findings := &Findings{}
	err := checker.CheckSource(ctx, ranges, findings)
	if err == nil {
		err = checker.CheckTarget(ctx, ranges, findings)
	}
	return findings, err
}

// CheckSource is the source's part of CheckRanges. It also accepts ranges of the source's pages.
func (checker *Checker) CheckSource(ctx context.Context, ranges []transfer.TableRange, findings *Findings) error {
	return checker.source.checkParts(ctx, sliceutil.Map(ranges, func(current transfer.TableRange) part { return part{current.Table.Source, current.Range} }), findings)
}

// CheckTarget is the other part, which searches for residents.
func (checker *Checker) CheckTarget(ctx context.Context, ranges []transfer.TableRange, findings *Findings) error {
	if checker.target == nil {
		return nil
	}
	return checker.target.checkParts(ctx, sliceutil.Map(ranges, func(current transfer.TableRange) part { return part{current.Table.Target, current.Range} }), findings)
}

// ListViolations describes the contradictions of the source's rules, or else findings.
func (checker *Checker) ListViolations(findings *Findings) []Violation {
	if contradictions := checker.Source.Schema.ListContradictions(); len(contradictions) > 0 {
		return describeContradictions(contradictions)
	}
	return findings.ListViolations(checker.Source.Name, checker.Target.Name)
}

// ListPrerequisites returns the tables that must be complete on the target before a range of table is checked. A round
// lists the descendants of a parent that leaves the tenant, and so finds the references to them, only if the target has that parent.
func (checker *Checker) ListPrerequisites(table *transfer.Table, catalog *transfer.Catalog) (names []tenancy.TableName) {
	for _, reference := range checker.listOutgoingReferences(table.Source.Table) {
		if reference.Parent.Kind == tenancy.KindOwned {
			for _, ancestor := range catalog.GetTable(reference.Parent.OID).Ancestors {
				names = sliceutil.AppendDistinct(names, ancestor.Source.Name)
			}
		}
		if namesOtherColumns(reference) { // CheckReplacedValues reads them there.
			names = sliceutil.AppendDistinct(names, reference.Parent.Name)
		}
	}
	if checker.target != nil {
		for _, reference := range slices.Concat(table.Target.References, table.Target.ReferencedBy) {
			if plan, isSearched := checker.target.searches[reference]; isSearched && plan.partCount == 0 {
				names = sliceutil.AppendDistinct(names, reference.Parent.Name) // The search joins the whole of that table.
			}
		}
	}
	return names
}

// GetSignature covers what the check of a table's chunk relies on, given the signatures of the tables' verification, and those of their keys.
// A check reads the source without a marker, so its result holds only for sourceStartID: a source that starts again can lack a commit that the check has seen.
func (checker *Checker) GetSignature(table *transfer.Table, sourceStartID pg.ServerStartID, verified, keys map[string]chunk.Signature) chunk.Signature {
	if checker.IsRevert {
		return checker.GetRevertSignature(table.Source.Table, sourceStartID, verified, keys)
	}
	return checker.hashReferences(table.Source.Table, sourceStartID, verified, keys, checker.source.describeSearches(table.Source.Table)+checker.target.describeSearches(table.Target.Table))
}

// GetRevertSignature is GetSignature in a job that replicates table, which can be the target's, back to an old copy.
// It omits how the referrers were searched for, since the forward move has searched the other cell.
func (checker *Checker) GetRevertSignature(table *tenancy.Table, sourceStartID pg.ServerStartID, verified, keys map[string]chunk.Signature) chunk.Signature {
	return checker.hashReferences(table, sourceStartID, verified, keys, "")
}

func (checker *Checker) hashReferences(table *tenancy.Table, sourceStartID pg.ServerStartID, verified, keys map[string]chunk.Signature, searches string) chunk.Signature {
	lines := sliceutil.Map(checker.listOutgoingReferences(table), func(reference *tenancy.Reference) string {
		return fmt.Sprintln(reference.Parent.Name, reference.GetJoinCondition("c", "p"), keys[reference.Parent.Name.String()])
	})
	slices.Sort(lines)
	return chunk.Signature(fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendln(nil, verified[table.Name.String()], lines, searches, sourceStartID))))
}

// ListExternalChildren returns the tables in which a check has found a reference to a row that is not the tenant's.
// HasChangedRows compares those rows again, so another Checker must repeat the check of these tables.
func (checker *Checker) ListExternalChildren() []*tenancy.Table {
	return checker.resolved.listChildren()
}

type task func(context.Context) error

func runTasks(ctx context.Context, priority transfer.Priority, tasks []task) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(priority.LimitConnections(MaxConcurrentReads))
	for _, current := range tasks {
		group.Go(func() error { return current(ctx) })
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
