package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/isolate"
)

// AddIsolatedCell creates a database for one tenant on the servers of target, and returns its cell's name.
func (f *Fleet) AddIsolatedCell(ctx context.Context, source, target string, key domain.TenantKey) (string, error) {
	record, err := f.GetReadyCell(target)
	if err != nil {
		return "", err
	}
	name := target + "-tenant-" + string(key)
	if !cellNamePattern.MatchString(name) {
		digest := sha256.Sum256([]byte(name))
		name = fmt.Sprintf("%.100s-tenant-%x", target, digest[:8])
	}
	origin := isolate.Source{DSN: GetSessionDSN(f.store.Cells.Get(source))}
	if origin.Config, err = f.readTenancy(ctx); err != nil {
		return "", err
	}
	if err := f.useCell(ctx, source, func(s session) (err error) {
		origin.Schema, err = f.ensureInstalled(ctx, s)
		return err
	}); err != nil {
		return "", err
	}
	dsn, err := isolate.CreateDatabase(ctx, origin, isolate.Access{AdminDSN: domain.DSN(record.GetDsn()), RoleDSN: GetSessionDSN(record)}, key)
	if errors.Is(err, isolate.ErrUndeclaredRows) {
		return "", authority.NewError(authority.ErrInvalidState, "%w", err)
	} else if err != nil {
		return "", fmt.Errorf("create a database for tenant %q beside cell %s: %w", key, target, err)
	}
	_, err = f.AddCell(ctx, &cellshiftv1.AddCellRequest{Name: name, Dsn: string(dsn)}, true)
	return name, err
}
