package controller_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestRestartedCellIsConfirmedAlthoughItsConnectionsAreTaken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithSetting("max_connections", "50"))
	for _, name := range []string{"router-1", "mover-1", "controller-1", "cell-1"} {
		c.Kill(name)
	}
	require.NoError(t, c.Cells[0].Servers[0].Start(t.Context()))
	var pool []*pgx.Conn
	c.WaitUntil(func(ctx context.Context) error {
		for {
			conn, err := pg.Connect(ctx, c.GetAppDSN(1))
			if err != nil {
				if pg.HasCode(err, pgerrcode.TooManyConnections) && len(pool) == 47 {
					return nil
				}
				return err
			}
			t.Cleanup(func() { pg.Close(conn) })
			pool = append(pool, conn)
		}
	})

	c.Restart("controller-1")
	c.WaitUntil(func(ctx context.Context) error {
		pool = slices.DeleteFunc(pool, func(conn *pgx.Conn) bool { return conn.IsClosed() })
		if len(pool) == 0 {
			return errors.New("every session has ended")
		}
		_, err := pool[0].Exec(ctx, `INSERT INTO public.notes (organization_id) VALUES (1)`)
		return err
	})
}
