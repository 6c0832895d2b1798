// Package preflight finds out, without changing an application's data, whether a tenant can move between
// two cells. Each file holds one check or one mechanism that checks share.
package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// Request describes a move.
type Request struct {
	Tenant                 domain.TenantKey
	SourceName, TargetName domain.CellName
	// Source and Target have the connections of ConfigureSession, and must not make a caller wait for one.
	Source, Target             *pg.Pool
	SourceSchema, TargetSchema *tenancy.Schema
	OnCollision                cellshiftv1.CollisionPolicy
	// Job selects the key mapping of a replication job. If it is zero, OnCollision does.
	Job remap.Job
	// IsRevert allows a target with an older major version, on which the tenant has run before.
	IsRevert bool
	// WALBudgetBytes is the most WAL that the move may retain on a cell. Zero omits its check.
	WALBudgetBytes int64
	// Comparisons, if not nil, caches the comparison of the cells' definitions.
	Comparisons *schemadiff.Cache
	// The fence checks, if not nil, are shared with other moves.
	SourceFenceCheck, TargetFenceCheck *FenceCheck
	// Thorough adds the advisory checks of `move plan`.
	Thorough bool
	// MaxSpillBytes is the space that a Thorough run may plan for a tiled load.
	MaxSpillBytes int64
	// EstimatesSpace adds the plan's estimates even if the run is not Thorough.
	EstimatesSpace bool
	// IsCutoverAllowed means that the move's own check of the references follows its copy at once. See OmitsReferenceSample.
	IsCutoverAllowed bool
	// MaxScannedRows bounds the rows that a run which is not Thorough reads for the checks that the copy repeats. Zero selects the default.
	MaxScannedRows int64
	// MaxSessions bounds the connections to each cell. Zero selects the default.
	MaxSessions int
	// Throttle, if not nil, limits the checks as streams.
	Throttle *throttle.Throttle
}

type problem = cellshiftv1.Problem

// run is the state of one call of Run.
type run struct {
	Request
	sessions *sessionPool
	catalog  *targetCatalog
	// mapping is nil unless the policy is remap, or the move reverts a remap.
	mapping *remap.Mapping
	// needsIsolation is true once a conflict has been left to the policy isolate.
	needsIsolation bool
	// sizes has an entry for every owned table of the source.
	sizes map[*tenancy.Table]*tenantSize
	// scannedRowCount is what reserveScan has granted.
	scannedRowCount atomic.Int64
	// The contexts of the application's expressions, by the OID of their table.
	sourceContexts, targetContexts map[uint32]pg.ExpressionContext
}

type check func(*run, context.Context) ([]*problem, error)

// catalogChecks find the schemas with which a move would lose or change data. Each cutover repeats them.
var catalogChecks = []check{(*run).checkUnsupported, (*run).checkSharedKeys, (*run).checkLossyTypes, (*run).checkPartitionBounds, (*run).checkTenantContainers,
	(*run).checkLargeObjects, (*run).checkCronJobs, (*run).checkServerLocalValues}

// CheckCatalogs returns the blocking problems of the schemas for a move in progress, whose mapping can be nil.
func CheckCatalogs(ctx context.Context, request Request, mapping *remap.Mapping) ([]*cellshiftv1.Problem, error) {
	sessions := newSessionPool(request)
	defer sessions.close()
	current := &run{Request: request, sessions: sessions, mapping: mapping}
	problems, err := current.runStages(ctx, catalogChecks)
	return slices.Concat(problems, current.checkUndeclaredSharedReferences(), current.checkUndeclaredColumns()), err
}

// Run returns the problems and the size of a move. It returns an error only if a check could not run.
func Run(ctx context.Context, request Request) (*cellshiftv1.Plan, error) {
	sessions := newSessionPool(request)
	defer sessions.close()
	current := &run{Request: request, sessions: sessions}

	// The row checks need the fence's functions. They start before the fence is checked, and count only if it passes.
	rowContext, cancelRows := context.WithCancel(ctx)
	defer cancelRows()
	var fenceCheck errgroup.Group
	var fenceProblems, rowProblems []*problem
	fenceCheck.Go(func() (err error) {
		fenceProblems, err = current.checkFence(ctx)
		if err != nil || len(fenceProblems) > 0 {
			cancelRows()
		}
		return err
	})
	problems, err := current.runStages(ctx, slices.Concat([]check{(*run).checkSettings, (*run).checkSchemas}, catalogChecks, declarationChecks, []check{
		(*run).checkExpressions, (*run).checkTenant, (*run).checkPublications, (*run).checkLockTables,
	}))
	var rowErr error
	if err == nil && !NeedsMoreThanDeclarations(problems) {
		rowChecks := []check{(*run).checkConflicts, (*run).checkReferenceBoundary, (*run).checkConstraints, (*run).checkPolymorphicTypes}
		var sizedChecks []check
		if request.mayOmitReferenceSample() {
			rowChecks, sizedChecks = slices.Delete(rowChecks, 1, 2), []check{(*run).checkReferenceBoundary}
		}
		if request.Thorough {
			rowChecks = append(rowChecks, (*run).checkIndexes)
		}
		rowProblems, rowErr = current.runRowStages(rowContext, []check{(*run).checkEventTriggers, (*run).checkRoles, (*run).checkRemap, (*run).loadTargetCatalog, (*run).checkSharedRows}, rowChecks, append(sizedChecks, (*run).checkSample, (*run).checkIsolation, (*run).checkIsolatedEventTriggers, (*run).checkNullOwners, (*run).checkUnreferencedRows, (*run).checkOrphans))
	}
	err = cmp.Or(fenceCheck.Wait(), err)
	if err == nil && len(fenceProblems) > 0 {
		return &cellshiftv1.Plan{Problems: append(problems, fenceProblems...)}, nil
	}
	if err = cmp.Or(err, rowErr); err != nil {
		return nil, fmt.Errorf("preflight: %w", err)
	}
	plan := &cellshiftv1.Plan{Problems: append(problems, rowProblems...)}
	current.addSizes(plan)
	if (request.Thorough || request.EstimatesSpace) && current.sizes != nil {
		return plan, current.addEstimates(ctx, plan)
	}
	return plan, nil
}

// runStages runs the checks of each stage concurrently, and stops after a stage with a blocking problem that no declaration lifts.
func (r *run) runStages(ctx context.Context, stages ...[]check) (problems []*problem, err error) {
	for _, checks := range stages {
		found, err := collectProblems(ctx, checks, func(ctx context.Context, runCheck check) ([]*problem, error) { return runCheck(r, ctx) })
		problems = append(problems, found...)
		if err != nil || NeedsMoreThanDeclarations(found) {
			return problems, err
		}
	}
	return problems, nil
}

// GetBlockingError returns nil, or an error that lists every blocking problem with its remedy.
func GetBlockingError(plan *cellshiftv1.Plan) error {
	var lines []string
	blocking := slices.DeleteFunc(slices.Clone(plan.GetProblems()), func(found *problem) bool { return !found.Blocking })
	for _, group := range sliceutil.GroupBy(blocking, (*problem).GetRemedy) {
		for _, found := range group {
			lines = append(lines, found.Check+": "+found.Description)
		}
		lines = append(lines, "  remedy: "+group[0].Remedy)
	}
	if len(lines) == 0 {
		return nil
	}
	if declarations := FormatDeclarations(blocking); declarations != "" {
		lines = append(lines, DeclarationsHeading, strings.TrimSuffix(declarations, "\n"))
	}
	return errors.New("preflight checks failed:\n" + strings.Join(lines, "\n"))
}

func newBlocker(checkName, description, remedy string) *problem {
	return &problem{Blocking: true, Check: checkName, Description: description, Remedy: remedy}
}

func newAdvisory(checkName, description, remedy string) *problem {
	return &problem{Check: checkName, Description: description, Remedy: remedy}
}

// formatMoveCommand returns the command that starts this move with a collision policy.
func (r *run) formatMoveCommand(policy string) string {
	return textformat.FormatCommand("move start", string(r.Tenant), "--to", string(r.TargetName), "--on-collision", policy)
}

func listTables(schema *tenancy.Schema, kinds ...tenancy.Kind) []*tenancy.Table {
	return slices.DeleteFunc(slices.Clone(schema.Tables), func(table *tenancy.Table) bool { return !slices.Contains(kinds, table.Kind) })
}
