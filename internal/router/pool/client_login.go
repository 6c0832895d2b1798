package pool

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/singleflight"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// loginValidity is how long a server's acceptance of a role admits new clients to the role's open backends.
	loginValidity = 5 * time.Second
	// loginCheckTimeout limits a client's wait for a server that does not answer. The last result then applies.
	loginCheckTimeout = 2 * time.Second
)

// connector opens and checks the backends of one role on one server.
type connector struct {
	ctx         context.Context
	target      endpoint
	catalog     *StateCatalog
	serverStart serverStart
	login       loginStatus
}

// loginStatus is the last decision of a server on the login of a pool's role.
type loginStatus struct {
	checks singleflight.Group
	last   atomic.Pointer[loginResult]
	// isGuardedRole is true if the last new backend has found a restricted role as the default of its login.
	isGuardedRole atomic.Bool
}

type loginResult struct {
	endTime time.Time
	// refusal is nil unless the server has rejected the role.
	refusal error
}

// isLoginRefusal reports that a server rejects a role, its password or its database, which a retry does not change.
func isLoginRefusal(err error) bool {
	return pg.HasCode(err, pgerrcode.InvalidPassword, pgerrcode.InvalidAuthorizationSpecification, pgerrcode.InvalidCatalogName,
		pgerrcode.InsufficientPrivilege, pgerrcode.ObjectNotInPrerequisiteState)
}

// logIn opens a backend on the cell's own database, and records the server's decision. Another failure does not lift a refusal.
func (c *connector) logIn() (*Backend, error) {
	backend, err := c.openOwnRoleBackend()
	if isLoginRefusal(err) {
		c.login.last.Store(&loginResult{endTime: time.Now(), refusal: err})
	} else if last := c.login.last.Load(); err == nil || last == nil || last.refusal == nil {
		c.login.last.Store(&loginResult{endTime: time.Now()})
	}
	if err != nil {
		return nil, err
	}
	if err := backend.checkIdentity(c.catalog.group.Address); err != nil {
		_ = backend.Close() // The check's error is the cause.
		return nil, err
	}
	return backend, nil
}

// CheckClientLogin returns the primary's refusal of the role. Open backends outlive NOLOGIN, a new password or a
// change of pg_hba.conf, so only a new connection shows whether another client may use them.
func (g *Group) CheckClientLogin() error {
	primary := g.primary.Load()
	if primary == nil {
		return nil
	}
	// Without an earlier login there is no backend, and the client's first one gets the server's own decision.
	if last := primary.login.last.Load(); last == nil || last.refusal == nil && time.Since(last.endTime) < loginValidity {
		return nil
	}
	select {
	case <-primary.login.checks.DoChan("", func() (any, error) {
		backend, err := primary.logIn()
		if err != nil {
			return nil, err
		}
		return nil, backend.Close()
	}):
	case <-time.After(loginCheckTimeout):
	}
	return primary.login.last.Load().refusal
}
