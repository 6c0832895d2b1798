package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/isolate"
)

// AddIsolatedCell creates a database for one tenant on the servers of target, and returns its cell's name.
// A migration waits for the tenant's job, but an abort deletes that job and does not stop this call. The call then fails if a migration has begun.
func (a *Admin) AddIsolatedCell(ctx context.Context, tenant authority.Tenant, target string) (string, error) {
	key, startRevision := tenant.Key, a.store.Migration.GetEntry().Revision
	record, err := a.cells.GetReadyCell(target)
	if err != nil {
		return "", err
	}
	name := getIsolatedCellName(target, key)
	origin, err := a.loadCopySource(ctx, tenant.GetCell())
	if err != nil {
		return "", err
	}
	origin.CheckCurrent = func(ctx context.Context) error {
		_, err := a.checkNoMissedMigration(ctx, tenant, startRevision)
		return err
	}
	dsn, err := isolate.CreateDatabase(ctx, origin, isolate.Access{AdminDSN: domain.DSN(record.GetDsn()), RoleDSN: GetSessionDSN(record)}, key)
	if errors.Is(err, isolate.ErrUndeclaredRows) || errors.Is(err, isolate.ErrDifferentBuiltInRow) {
		return "", authority.NewError(authority.ErrInvalidState, "%w", err)
	} else if err != nil {
		return "", fmt.Errorf("create a database for tenant %q beside cell %s: %w", key, target, err)
	}
	for {
		guard, err := a.checkNoMissedMigration(ctx, tenant, startRevision)
		if err != nil {
			return "", err
		}
		_, err = a.AddCell(ctx, &cellshiftv1.AddCellRequest{Name: name, Dsn: string(dsn)}, true, guard)
		if !errors.Is(err, errGuardChanged) {
			return name, err
		}
	}
}

// checkNoMissedMigration fails if the job of tenant has ended, and a migration has been open since its record had startRevision.
// The guard holds until a migration begins or records its cells.
func (a *Admin) checkNoMissedMigration(ctx context.Context, tenant authority.Tenant, startRevision int64) (authority.Guard, error) {
	if err := a.store.Synchronize(ctx); err != nil {
		return authority.Guard{}, err
	}
	migration := a.store.Migration.GetEntry()
	isAborted := a.store.GetTenant(tenant.Key).GetJob().GetId() != tenant.GetJob().GetId()
	if isAborted && (migration.Revision != startRevision || migration.Value.GetId() != "") {
		slog.Warn("the database of an aborted isolation has missed a migration, and does not become a cell", "tenant", tenant.Key)
		return authority.Guard{}, authority.NewError(authority.ErrInvalidState, "the move of tenant %q was aborted, and its new database has missed a migration", tenant.Key)
	}
	return a.store.Migration.NewGuard(migration.Revision), nil
}

func (a *Admin) loadCopySource(ctx context.Context, name string) (source isolate.Source, err error) {
	source.DSN = GetSessionDSN(a.store.Cells.Get(name))
	if source.Config, err = a.installer.readTenancy(ctx); err != nil {
		return source, err
	}
	err = a.cells.useCell(ctx, name, func(s session) (err error) {
		source.Schema, err = a.installer.ensureInstalled(ctx, s)
		return err
	})
	return source, err
}

func getIsolatedCellName(target string, key domain.TenantKey) string {
	name := target + "-tenant-" + string(key)
	if !cellNamePattern.MatchString(name) {
		digest := sha256.Sum256([]byte(name))
		name = fmt.Sprintf("%.100s-tenant-%x", target, digest[:8])
	}
	return name
}

// CheckIsolatedDatabase fails if AddIsolatedCell would reuse a database that is not a cell, and that no migration has therefore reached.
func (a *Admin) CheckIsolatedDatabase(ctx context.Context, target string, key domain.TenantKey) error {
	name := getIsolatedCellName(target, key)
	if _, err := a.cells.GetReadyCell(name); err == nil {
		return nil
	}
	var database string
	if err := a.cells.useCell(ctx, target, func(s session) (err error) {
		database, err = isolate.FindDatabase(ctx, s.Conn, key)
		return err
	}); err != nil || database == "" {
		return err
	}
	return authority.NewError(authority.ErrInvalidState, "an earlier move has left database %s beside cell %s, and it can have missed migrations: rename or drop it, "+
		"or bring it up to date and run `cellshift cell add %s`", database, target, name)
}
