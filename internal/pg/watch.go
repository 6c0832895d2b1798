package pg

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	watchInterval = time.Second
	watchTimeout  = 10 * time.Second
)

// RunOnPrimary runs work, which uses conn and can wait without a limit. It cancels work
// when the cell stops answering or has another primary, because a connection to a dead
// or hung host reports no error.
func RunOnPrimary(ctx context.Context, dsn domain.DSN, conn *pgx.Conn, work func(context.Context, Identity) error) error {
	identityContext, cancelIdentity := context.WithTimeout(ctx, watchTimeout)
	defer cancelIdentity()
	identity, err := GetIdentity(identityContext, conn)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for Sleep(ctx, watchInterval) == nil {
			if err := checkPrimary(ctx, dsn, identity); err != nil {
				cancel(err)
			}
		}
	}()
	err = work(ctx, identity)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func checkPrimary(ctx context.Context, dsn domain.DSN, expected Identity) error {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer Close(conn)
	return checkIdentity(ctx, conn, expected)
}

func checkIdentity(ctx context.Context, conn *pgx.Conn, expected Identity) error {
	if expected == anyIdentity {
		return nil
	}
	actual, err := GetIdentity(ctx, conn)
	if err == nil && actual != expected {
		return fmt.Errorf("the primary changed from timeline %s to %s", expected, actual)
	}
	return err
}
