package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const removeCopyRemedy = "run `cellshift move abort` or `cellshift move purge` first"

// checkTenancy fails if config does not fit a reachable cell, would give the registered keys another
// meaning, or takes rows from a tenant while a cell holds a fenced copy. No rule would select those
// rows of the copy again, so no move or purge would delete them. It also fails if config adds
// rows to such a copy. An unreachable cell gets the file later.
func (a *Admin) checkTenancy(ctx context.Context, config *tenancy.Config) error {
	var mutex sync.Mutex
	var mismatch error
	var reassignedTable string
	isChecked := map[string]bool{}
	checkCell := func(s session) error {
		failpoint.Reach("controller/before-check-tenancy")
		table, err := checkCellTenancy(ctx, s, config)
		if err != nil && s.IsClosed() {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		isChecked[s.name], reassignedTable = true, max(reassignedTable, table)
		if err != nil {
			mismatch = authority.NewError(authority.ErrInvalidArgument, "cell %s: %w", s.name, err)
		}
		return nil
	}
	connectionError := a.cells.useReadyCells(ctx, checkCell)
	if pg.HasCode(connectionError, pgerrcode.AdminShutdown) {
		// During an upgrade, installRole terminates these sessions once, after it has stored the DSN for new ones.
		connectionError = a.cells.useReadyCells(ctx, checkCell)
	}
	switch {
	case mismatch != nil || connectionError == nil:
		return mismatch
	case len(isChecked) == 0:
		return authority.NewError(authority.ErrInvalidState, "no cell is reachable to check the tenancy file against: %w", connectionError)
	case reassignedTable == "":
		return nil
	}
	for name := range a.cells.listDSNs() {
		cell := string(name)
		if isChecked[cell] {
			continue
		}
		for _, tenant := range a.listReferences(cell) {
			if tenant.IsUsingCell(cell) || slices.Contains(tenant.RetainedCells, cell) {
				return authority.NewError(authority.ErrInvalidArgument, "the rule of table %s cannot change while the unreachable cell %s may hold a copy of tenant %q: %s",
					reassignedTable, cell, tenant.Key, removeCopyRemedy)
			}
		}
	}
	return nil
}

// checkCellTenancy is checkTenancy for one cell. It returns a table in which config can take rows from their tenant, or "".
func checkCellTenancy(ctx context.Context, s session, config *tenancy.Config) (reassignedTable string, err error) {
	schema, err := tenancy.LoadSchema(ctx, s, config)
	if err != nil {
		return "", err
	}
	if err := fence.CheckHidingPrivileges(ctx, s, schema); err != nil {
		return "", err
	}
	codeProblems, err := preflight.CheckUntrustedCode(ctx, s, schema)
	if err := cmp.Or(err, refuseBlockingProblems(codeProblems)); err != nil {
		return "", err
	}
	change, err := fence.CompareRules(ctx, s, schema)
	switch {
	case err != nil:
		return "", err
	case change.ChangesRoot:
		return "", errors.New("the root table and its key cannot change while cells are registered")
	}
	return checkCopies(ctx, s, schema, change)
}

// checkInstalledRules applies the limits of checkTenancy to the stored file. A migration can change its meaning, and
// the cell can have got a copy after that check, or have been unreachable for it.
func checkInstalledRules(ctx context.Context, s session, schema *tenancy.Schema) error {
	if err := fence.PrepareInstallation(ctx, s.Conn); err != nil {
		return err
	}
	change, err := fence.CompareRules(ctx, s, schema)
	if err != nil || change.IsUnknown {
		return err
	}
	if _, err := checkCopies(ctx, s, schema, change); err != nil {
		return authority.NewError(authority.ErrInvalidState, "the fence keeps its rules until a tenancy file with those rules is applied: %w", err)
	}
	return nil
}

// storeTenancy repeats the checks of config until it can store its file with no commit since their start. A commit turns a checked source into an old copy.
func (a *Admin) storeTenancy(ctx context.Context, config *tenancy.Config, request *cellshiftv1.ApplyTenancyRequest) error {
	for {
		mark, err := a.store.CommitMark.Read(ctx)
		if err := errors.Join(err, a.store.Synchronize(ctx)); err != nil {
			return err
		}
		if err := a.checkTenancy(ctx, config); err != nil {
			return err
		}
		if err := a.installer.checkGlobalTables(ctx, config, request.GetPreferHome()); err != nil {
			return err
		}
		failpoint.Reach("controller/before-store-tenancy")
		_, err = a.store.Tenancy.Update(ctx, func(document *authorityv1.Document) error {
			document.Content = request.GetFile()
			return nil
		}, a.store.CommitMark.NewGuard(mark.Revision))
		if !errors.Is(err, authority.ErrSuperseded) {
			return errors.Join(err, a.store.Synchronize(ctx))
		}
	}
}

// checkCopies fails if change takes rows from a copy on the cell, or adds rows to one.
func checkCopies(ctx context.Context, s session, schema *tenancy.Schema, change fence.RuleChange) (reassignedTable string, err error) {
	if change.ReassignedTable == "" && !change.IsUnknown && len(change.Extensions) == 0 {
		return "", nil
	}
	copies, err := fence.ListStatuses(ctx, s, fence.StateImporting, fence.StateSealed)
	switch {
	case err != nil || len(copies) == 0:
		return change.ReassignedTable, err
	case change.IsUnknown:
		return "", fmt.Errorf("the cell holds a copy of tenant %q, and the controllers have not upgraded its fence yet: see `cellshift cell list`", copies[0].Tenant)
	case change.ReassignedTable == "":
		table, tenant, err := fence.FindExtendedCopy(ctx, s.Conn, schema, change.Extensions, copies)
		if err != nil || table == nil {
			return "", err
		}
		return "", fmt.Errorf("the rule of table %s gives tenant %q rows that no move has copied, and that would be deleted with its copy on this cell: "+
			"restore the table's earlier rule, such as `local`, run `cellshift move revert` to keep them with the tenant or else `cellshift move purge`, and then change the rule", table.Name, tenant)
	}
	return "", fmt.Errorf("the rule of table %s cannot change while the cell holds a copy of tenant %q (%d copies in all): %s",
		change.ReassignedTable, copies[0].Tenant, len(copies), removeCopyRemedy)
}
