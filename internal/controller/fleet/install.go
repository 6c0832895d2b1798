package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/connquota"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// The server ends the session of a paused controller that holds the installation lock.
const (
	lockInstallationSQL   = `SET idle_session_timeout = '15s'; SELECT pg_advisory_lock(hashtext('cellshift controller'), 1)`
	unlockInstallationSQL = `SELECT pg_advisory_unlock(hashtext('cellshift controller'), 1); RESET idle_session_timeout`
)

// Installer keeps each cell's fence, guarded roles and global tables in agreement with its schema and the tenancy file.
type Installer struct {
	store  *authority.Store
	cells  *Connector
	quotas *connquota.Service

	installations catalog.Caches[string, installation]
	globalHome    atomic.Pointer[parsedHome]
}

// installation is the state in which this process last brought a cell's fence up to date.
type installation struct {
	version installationVersion
	schema  *tenancy.Schema
}

type installationVersion struct {
	digest                        catalog.Digest
	tenancyRevision, cellRevision int64
	// serverVersion makes the installer test an upgraded server.
	serverVersion string
}

// lockInstallation orders the installations and the removal of one cell's fence, across controllers.
func lockInstallation(ctx context.Context, s session, work func() error) error {
	if _, err := s.Exec(ctx, lockInstallationSQL); err != nil {
		return fmt.Errorf("take the installation lock: %w", err)
	}
	err := work()
	if _, unlockError := s.Exec(ctx, unlockInstallationSQL); unlockError != nil {
		pg.Close(s.Conn)
	}
	return err
}

// ensureInstalled returns the cell's schema, after it has updated the fence for any DDL or new tenancy file.
func (i *Installer) ensureInstalled(ctx context.Context, s session) (*tenancy.Schema, error) {
	version := installationVersion{tenancyRevision: i.store.Tenancy.GetEntry().Revision, cellRevision: i.store.Cells.GetEntry(s.name).CreateRevision}
	version.serverVersion = s.PgConn().ParameterStatus("server_version")
	var err error
	version.digest, err = catalog.ReadDigest(ctx, s)
	if err != nil {
		return nil, err
	}
	isCurrent := func(cached *installation) bool { return cached.version == version }
	current, err := i.installations.GetCache(s.name).Get(ctx, isCurrent, func() (*installation, error) {
		schema, err := i.installFence(ctx, s)
		return &installation{version: version, schema: schema}, err
	})
	if err != nil {
		return nil, err
	}
	return current.schema, nil
}

func (i *Installer) installFence(ctx context.Context, s session) (schema *tenancy.Schema, err error) {
	err = lockInstallation(ctx, s, func() error {
		// Reading under the lock keeps a delayed call from undoing a removal or a newer file.
		if _, err := i.readCellGuard(ctx, s.name); err != nil {
			return err
		}
		// The cell's monitor reports a refused login, and tries again.
		if err := i.cells.switchToCellRole(ctx, s); err != nil && !errors.Is(err, cellrole.ErrLoginRefused) {
			return err
		}
		if err := cellrole.ReconcileAccess(ctx, s.Conn); err != nil {
			return err
		}
		config, err := i.readTenancy(ctx)
		if err != nil {
			return err
		}
		schema, err = tenancy.LoadSchema(ctx, s, config)
		if err != nil {
			return cmp.Or(s.checkConnected(err), authority.NewError(authority.ErrInvalidState, "the tenancy file does not match the schema: %w", err))
		}
		if err := checkInstalledRules(ctx, s, schema); err != nil {
			return err
		}
		if err := fence.Install(ctx, s.Conn, schema, domain.CellName(s.name)); err != nil {
			return err
		}
		if err := fence.SavePrivilegePolicy(ctx, s.Conn, schema); err != nil {
			return err
		}
		if err := global.Install(ctx, s.Conn, schema, domain.CellName(s.name)); err != nil {
			return err
		}
		if err := i.saveTenancyFile(ctx, s); err != nil {
			return err
		}
		entry, err := i.store.Cells.Read(ctx, s.name)
		if err != nil {
			return err
		}
		return fence.SaveCellIdentity(ctx, s.Conn, fence.CellIdentity{Name: domain.CellName(s.name), ID: entry.Value.GetIdentity()})
	})
	return schema, err
}

// checkConnected returns ErrUnreachable if cause has ended the session. cause then says nothing about the cell's schema.
func (s session) checkConnected(cause error) error {
	if s.IsClosed() {
		return fmt.Errorf("cell %s is %w: %w", s.name, ErrUnreachable, cause)
	}
	return nil
}

// getInstallation returns the latest installation, which has no schema if there is none.
func (i *Installer) getInstallation(name string) installation {
	return *cmp.Or(i.installations.GetCache(name).GetLatest(), &installation{})
}

// forgetInstallation makes the next ensureInstalled compare the cell's fence with its schema.
func (i *Installer) forgetInstallation(name string) { i.installations.GetCache(name).Clear() }

// readCellGuard returns a guard that holds until the cell's removal starts, or earlier.
func (i *Installer) readCellGuard(ctx context.Context, name string) (authority.Guard, error) {
	entry, err := i.store.Cells.Read(ctx, name)
	if err == nil && (entry.Revision == 0 || entry.Value.GetState() == authorityv1.CellState_CELL_STATE_REMOVING) {
		err = newCellNotFoundError(name)
	}
	return i.store.Cells.NewGuard(name, entry.Revision), err
}

func (i *Installer) readTenancy(ctx context.Context) (*tenancy.Config, error) {
	entry, err := i.store.Tenancy.Read(ctx)
	if err != nil {
		return nil, err
	}
	if len(entry.Value.GetContent()) == 0 {
		return nil, authority.NewError(authority.ErrInvalidState, "there is no tenancy file: run `cellshift tenancy apply` first")
	}
	return tenancy.Parse(entry.Value.GetContent())
}

// ApplyTenancy stores a tenancy file that matches every reachable cell, and updates their fences.
func (a *Admin) ApplyTenancy(ctx context.Context, request *cellshiftv1.ApplyTenancyRequest) (*cellshiftv1.ApplyTenancyResponse, error) {
	config, err := tenancy.ParseNewFile(request.GetFile())
	if err != nil {
		return nil, authority.NewError(authority.ErrInvalidArgument, "%w", err)
	}
	if err := a.storeTenancy(ctx, config, request); err != nil {
		return nil, err
	}
	response := &cellshiftv1.ApplyTenancyResponse{}
	var mutex sync.Mutex
	err = a.cells.useReadyCells(ctx, func(s session) error {
		guardErr := a.installer.guardRoles(ctx, s, true)
		schema, err := a.installer.ensureInstalled(ctx, s)
		if err == nil {
			err = a.registrar.reconcileSignUps(ctx, s, schema)
			warnings := listSchemaWarnings(ctx, s, schema)
			mutex.Lock()
			defer mutex.Unlock()
			response.Cells = append(response.Cells, s.name)
			for _, warning := range warnings { // Every cell has the file's own questions.
				if !slices.ContainsFunc(response.Problems, func(other *cellshiftv1.Problem) bool { return other.GetDescription() == warning.GetDescription() }) {
					response.Problems = append(response.Problems, warning)
				}
			}
		}
		return cmp.Or(err, guardErr)
	})
	if err != nil {
		response.Problems = append(response.Problems, &cellshiftv1.Problem{
			Check: "fence", Description: err.Error(), Remedy: "the controllers keep trying; `cellshift cell list` shows the result",
		})
	}
	response.Problems = append(response.Problems, a.installer.waitForReplicas(ctx, response.Cells, request.GetPreferHome())...)
	slices.Sort(response.Cells)
	return response, nil
}

func listSchemaWarnings(ctx context.Context, s session, schema *tenancy.Schema) []*cellshiftv1.Problem {
	var problems []*cellshiftv1.Problem
	for _, table := range schema.Unclassified {
		problems = append(problems, &cellshiftv1.Problem{
			Check: "tenancy", Description: fmt.Sprintf("table %s on cell %s has no rule, which blocks every move", table, s.name),
			Remedy: "add a rule for it to the tenancy file and run `cellshift tenancy apply`",
		})
	}
	sequences, _ := tenancy.ListStandaloneSequences(ctx, s) // The preflight of a move repeats the check.
	for _, question := range slices.Concat(schema.OpenQuestions, schema.Sequences.ListOpenQuestions(domain.CellName(s.name), sequences)) {
		problems = append(problems, &cellshiftv1.Problem{Check: "tenancy", Description: question.Description + ", which blocks every move", Remedy: question.Remedy})
	}
	return problems
}
