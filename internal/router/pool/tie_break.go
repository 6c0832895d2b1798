package pool

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/routes"
)

const (
	// tieBreakInterval separates the queries for one tenant to one cell.
	tieBreakInterval = 250 * time.Millisecond
	// writeTransactionSQL overrides the defaults of the application's role.
	writeTransactionSQL = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; "
)

type tieBreakKey struct {
	tenant domain.TenantKey
	cell   domain.CellName
}

// BreakTie ends, in the background, an attempt of tenant that has been sealed for too long. It asks every
// cell, because a route that names the target does not name the source. internal/cell/fence/sql/void.sql has the protocol.
func (m *Manager) BreakTie(tenant *routes.Tenant) { m.BreakTieAs(tenant, tenant.ListUsers()...) }

// BreakTieAs is BreakTie with the roles of users instead of those of the tenant's clients.
func (m *Manager) BreakTieAs(tenant *routes.Tenant, users ...*auth.User) {
	for _, cell := range m.routes.ListCells() {
		key := tieBreakKey{tenant.Key, cell.Name}
		if _, isRunning := m.tieBreaks.LoadOrStore(key, true); isRunning {
			continue
		}
		go func() {
			defer m.tieBreaks.Delete(key)
			for _, user := range users {
				if err := m.unsealOverdueSource(tenant.Key, cell, user); err != nil {
					slog.Debug("cannot end a cutover without the controllers", "tenant", tenant.Key, "cell", cell.Name, "error", err)
				}
			}
			_ = pg.Sleep(m.ctx, tieBreakInterval) // The router is stopping if it fails.
		}()
	}
}

func (m *Manager) unsealOverdueSource(tenant domain.TenantKey, cell *routes.Cell, user *auth.User) error {
	source, tenantSQL := m.GetGroup(cell, user), EncodeText(string(tenant))
	seals, err := source.QueryPrimary("SELECT * FROM cellshift.find_overdue_seal(" + tenantSQL + ")")
	if err != nil || len(seals) == 0 {
		return err
	}
	address := m.routes.GetCell(domain.CellName(seals[0][0]))
	if address == nil {
		return fmt.Errorf("the target %q is not a known cell", seals[0][0])
	}
	target := m.GetGroup(address, user)
	if _, err := target.QueryPrimary(writeTransactionSQL + "SELECT cellshift.void_overdue_attempt(" + tenantSQL + ", " + pg.QuoteLiteral(seals[0][1]) + ")"); err != nil {
		return err
	}
	tokens, err := target.QueryPrimary("SELECT * FROM cellshift.get_void_token(" + tenantSQL + ")")
	if err != nil || len(tokens) == 0 {
		return err
	}
	if _, err := source.QueryPrimary(writeTransactionSQL + "SELECT cellshift.unseal_voided_attempt(" + tenantSQL + ", " + pg.QuoteLiteral(tokens[0][0]) + ")"); err != nil {
		return err
	}
	slog.Warn("ended a cutover's pause without the controllers", "tenant", tenant, "source", cell.Name)
	return nil
}
