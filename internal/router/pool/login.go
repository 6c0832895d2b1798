package pool

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/routes"
)

// CheckLogin opens and closes a new connection to the primary of a cell. A pooled
// connection would not show that the role's password or pg_hba.conf has changed.
func (m *Manager) CheckLogin(ctx context.Context, address *routes.Cell, user *auth.User) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(address.Hosts))
	for _, host := range address.Hosts {
		go func() {
			results <- logInToPrimary(ctx, endpoint{host: host, cell: address, user: user, tls: m.tls})
		}()
	}
	failure := fmt.Errorf("no host is a primary: %w", ErrUnavailable)
	for range address.Hosts {
		err := <-results
		// The router's own pool can hold the last free connections.
		if err == nil || pg.HasCode(err, pgerrcode.TooManyConnections) && m.GetGroup(address, user).CountBackends() > 0 {
			return nil
		}
		// A server's refusal says more than a standby that is down.
		if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
			failure = serverError
		} else if errors.Is(failure, ErrUnavailable) && !errors.Is(err, ErrUnavailable) {
			failure = err
		}
	}
	return failure
}

func logInToPrimary(ctx context.Context, target endpoint) error {
	backend, err := openBackend(ctx, target)
	if err != nil {
		return err
	}
	_ = backend.Close() // The login has succeeded in any case.
	if backend.IsStandby {
		return ErrUnavailable
	}
	return nil
}
