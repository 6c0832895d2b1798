package pg

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

// UseStandbys calls work with a session, of the same role, on each standby in the DSN of primary. It skips a host that does not answer, and ctx ends after 1 s.
func UseStandbys(ctx context.Context, primary *pgx.Conn, work func(ctx context.Context, address string, standby *pgx.Conn)) error {
	_, err := findHostConfig(domain.DSN(primary.Config().ConnString()), func(address string, host *pgx.ConnConfig) bool {
		return checkHost(ctx, host, func(ctx context.Context, conn *pgx.Conn) bool {
			if isStandby(ctx, conn) {
				work(ctx, address, conn)
			}
			return false
		})
	})
	return err
}
