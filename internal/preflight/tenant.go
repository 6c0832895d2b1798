package preflight

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// checkTenant requires the tenant's root row on the source.
func (r *run) checkTenant(ctx context.Context) ([]*problem, error) {
	root := r.SourceSchema.Root
	var exists bool
	err := r.sessions.useSession(ctx, func(current session) error {
		return current.source.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT FROM %s AS t WHERE %s)`,
			root.GetRelation(), r.SourceSchema.RootKey.GetComparison("t", "=", pg.QuoteLiteral(r.Tenant)))).Scan(&exists)
	})
	if err != nil || exists {
		return nil, err
	}
	return []*problem{newBlocker("tenant",
		fmt.Sprintf("table %s on cell %s has no row with %s = %q", root.Name, r.SourceName, r.SourceSchema.RootKey.Name, r.Tenant),
		"check the tenant key; `cellshift tenant list` shows the registered tenants")}, nil
}
