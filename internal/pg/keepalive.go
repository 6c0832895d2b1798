package pg

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// KeepaliveInterval is below the idle timeout of a server or a proxy.
const KeepaliveInterval = time.Second

// Ping sends an empty query on each of conns.
func Ping(ctx context.Context, conns ...*pgx.Conn) error {
	for _, conn := range conns {
		if err := conn.Ping(ctx); err != nil {
			return err
		}
	}
	return nil
}

// RunWithKeepalive keeps conns from an idle timeout while work, which must not use them, runs.
func RunWithKeepalive(ctx context.Context, work func() error, conns ...*pgx.Conn) error {
	result := make(chan error, 1)
	go func() { result <- errgroup.RunRecovering(work) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(KeepaliveInterval):
			if err := Ping(ctx, conns...); err != nil {
				return errors.Join(err, <-result)
			}
		}
	}
}
