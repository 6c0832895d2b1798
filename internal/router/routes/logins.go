package routes

import (
	"maps"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/auth"
)

// LoginCheck is a request to log in to the target of a move, before its cutover.
type LoginCheck struct {
	ID             string
	Tenant         *Tenant
	Source, Target domain.CellName
}

// ListLoginChecks returns the latest check of each move.
func (c *Cache) ListLoginChecks() []LoginCheck {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Collect(maps.Values(c.loginChecks))
}

// WatchLoginChecks returns a channel that receives a value after a check was added. It supports one receiver.
func (c *Cache) WatchLoginChecks() <-chan struct{} { return c.loginChecksChanged }

func (c *Cache) updateLoginCheck(tenant *Tenant, route *cellshiftv1.Route) {
	if route.GetLoginCheck() == "" {
		delete(c.loginChecks, tenant.Key)
		return
	}
	c.loginChecks[tenant.Key] = LoginCheck{
		ID: route.GetLoginCheck(), Tenant: tenant, Source: domain.CellName(route.GetCell()), Target: domain.CellName(route.GetNextCell()),
	}
	select {
	case c.loginChecksChanged <- struct{}{}:
	default:
	}
}

// ListUsers returns the users that have used the tenant through this router. The result must not be modified.
func (t *Tenant) ListUsers() []*auth.User {
	if users := t.users.Load(); users != nil {
		return *users
	}
	return nil
}

// RecordUser adds user to ListUsers. It takes no lock for a known user.
func (t *Tenant) RecordUser(user *auth.User) {
	if slices.Contains(t.ListUsers(), user) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if users := t.ListUsers(); !slices.Contains(users, user) {
		t.users.Store(new(append(slices.Clip(users), user)))
	}
}
