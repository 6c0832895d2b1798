package pool

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// loginStateSQL returns the server's start time, the default isolation level and, with one of the two expressions, the role in which the login's direct sessions start.
// It reads no catalog, on which the application can lack privileges.
const (
	loginStateSQL  = "SELECT pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time()), pg_catalog.current_setting('" + isolationSetting + "'), "
	currentRoleSQL = "pg_catalog.current_setting('role')"
	omittedRoleSQL = "cellshift.get_restricted_role(session_user)"
)

// openOwnRoleBackend opens a backend in which RESET ROLE and DISCARD ALL cannot lead to a restricted role. That takes the startup
// parameter role=none, which any other login must not get: it would replace a default role of the application.
func (c *connector) openOwnRoleBackend() (*Backend, error) {
	// The first login of a guarded role finds that out, and the role can change again before the second.
	const maxAttemptCount = 3
	for range maxAttemptCount {
		target := c.target
		target.omitsDefaultRole = c.login.isGuardedRole.Load()
		backend, err := openBackend(c.ctx, target)
		if err != nil {
			return nil, err
		}
		if err := backend.readLoginState(target.omitsDefaultRole); err != nil {
			_ = backend.Close() // err is the cause.
			// The fence may have been removed.
			c.login.isGuardedRole.Store(false)
			return nil, fmt.Errorf("read the default role on %s: %w", target.host, err)
		}
		isGuarded := backend.RestrictedRole != ""
		if isGuarded == target.omitsDefaultRole {
			return backend, nil
		}
		c.login.isGuardedRole.Store(isGuarded)
		_ = backend.Close() // It has no transaction.
	}
	return nil, errors.New("the login's default role is a restricted role of another login or database")
}

func (b *Backend) readLoginState(omitsDefaultRole bool) error {
	expression := currentRoleSQL
	if omitsDefaultRole {
		expression = omittedRoleSQL
	}
	rows, err := b.Query(loginStateSQL + expression + "; SELECT cellshift.identify_backend()")
	switch {
	case err == nil:
		b.admissionLock.backendIdentity = rows[1][0]
	case len(rows) == 0 || !IsStatementError(err):
		return err
	default:
		b.hasEarlierSchema = pg.HasCode(err, pgerrcode.UndefinedFunction)
	}
	b.serverStartTime, b.loginIsolation = rows[0][0], rows[0][1]
	if strings.HasPrefix(rows[0][2], fence.RestrictedRolePrefix) {
		b.RestrictedRole = rows[0][2]
	}
	return nil
}

// RecordRestriction precedes a statement that can assign RestrictedRole for the session.
func (s *sessionState) RecordRestriction() { s.mayHaveRestrictedRole = true }

// releaseRestriction undoes that assignment on an idle backend, so that it does not count as a setting of the client.
func (s *sessionState) releaseRestriction() error {
	if !s.mayHaveRestrictedRole {
		return nil
	}
	if _, err := s.Query("SET LOCAL statement_timeout = 0; SELECT pg_catalog.set_config('role', NULL, false) " +
		"WHERE pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) " + EncodeText(s.RestrictedRole)); err != nil {
		return fmt.Errorf("reset the role after a procedure: %w", err)
	}
	s.mayHaveRestrictedRole = false
	return nil
}
