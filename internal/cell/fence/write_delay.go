package fence

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	// MaxWriteDelay is the most that a WriteDelay adds to a transaction.
	MaxWriteDelay = time.Second
	// RouterDelaySetting is on in a session for which the fence announces a delay in a notice instead of waiting. See ParseDelayNotice.
	RouterDelaySetting = "cellshift.router_delays_writes"
	codeWriteDelay     = "CS060"
)

// WriteDelay slows the transactions of an exporting tenant that write Tables, to one row per RowDelay. The zero value delays nothing.
type WriteDelay struct {
	Tables   []uint32
	RowDelay time.Duration
}

// SetWriteDelay puts delay into effect for 2 s, and returns how long the export's writes have been delayed so far.
func SetWriteDelay(ctx context.Context, conn *pgx.Conn, lease Lease, delay WriteDelay) (total time.Duration, err error) {
	err = conn.QueryRow(ctx, "SELECT cellshift.set_write_delay($1, $2, $3, coalesce($4::oid[], '{}'), $5)", lease.Tenant, lease.Epoch, lease.Generation, delay.Tables, delay.RowDelay).Scan(&total)
	return total, wrapError("set write delay", lease.Tenant, err)
}

// GetWriteDelay returns the argument and the result of the latest SetWriteDelay, also if that delay has expired.
func GetWriteDelay(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) (delay WriteDelay, total time.Duration, err error) {
	err = conn.QueryRow(ctx, "SELECT roots, row_delay, total_duration FROM cellshift.write_delay WHERE tenant = $1", tenant).Scan(&delay.Tables, &delay.RowDelay, &total)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return delay, total, wrapError("read write delay", tenant, err)
}

// WatchBlockingWriters returns after duration. Meanwhile it ends the delay of each transaction for which another session waits.
func WatchBlockingWriters(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, duration time.Duration) error {
	_, err := conn.Exec(ctx, "SELECT cellshift.watch_blocking_writers($1)", duration)
	return wrapError("watch delayed writers", tenant, err)
}

// ParseDelayNotice returns the time from notice until the client may learn that its transaction has ended.
func ParseDelayNotice(notice *pgconn.PgError) (delay time.Duration, isDelay bool) {
	if notice.Code != codeWriteDelay {
		return 0, false
	}
	microseconds, err := strconv.ParseInt(notice.Message, 10, 64)
	return time.Duration(min(microseconds, MaxWriteDelay.Microseconds())) * time.Microsecond, err == nil
}
