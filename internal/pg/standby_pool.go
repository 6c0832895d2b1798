package pg

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
)

// anyIdentity disables a pool's check of the server's identity, which only a primary can compute.
const anyIdentity Identity = ""

// ErrNotStandby means that a pool of NewStandbyPool has reached a primary.
var ErrNotStandby = errors.New("the server is not a standby")

// NewStandbyPool is NewPool for host, one of the results of SplitHosts for dsn. It connects only while host
// is in recovery, and does not check which primary it follows.
func NewStandbyPool(dsn domain.DSN, host *pgx.ConnConfig, size int32, setUp func(context.Context, *pgx.Conn) error) (*Pool, error) {
	return NewPool(dsn, anyIdentity, size, setUp, func(config *pgx.ConnConfig) {
		setTargets(&config.Config, ListTargets(&host.Config))
		config.ValidateConnect = requireStandby
	})
}

func requireStandby(ctx context.Context, conn *pgconn.PgConn) error {
	results, err := conn.Exec(ctx, "SELECT pg_catalog.pg_is_in_recovery()").ReadAll()
	if err == nil && string(results[0].Rows[0][0]) != "t" {
		return ErrNotStandby
	}
	return err
}
