package pg

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// pausePollInterval replaces receiptPollInterval while a tenant's writes wait.
const pausePollInterval = time.Millisecond

// StandbySessions has a session on each running standby of a cell's DSN, by address.
type StandbySessions map[string]*pgx.Conn

// WaitForCommits returns when each standby has received all that primary has flushed. The primary's own view
// lacks a cascading standby, and one whose connection only the primary has lost.
func (sessions StandbySessions) WaitForCommits(ctx context.Context, primary Querier, standbyTimeout time.Duration) error {
	if len(sessions) == 0 {
		return nil
	}
	position, err := ReadFlushPosition(ctx, primary)
	if err != nil {
		return err
	}
	// The timeout closes the session that it interrupts, which must not be that of primary.
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	for address, conn := range sessions {
		if err := waitForReceipt(ctx, conn, position, pausePollInterval); err != nil {
			return fmt.Errorf("wait until standby %s has received position %s: %w", address, position, err)
		}
	}
	return nil
}

// Close closes the sessions.
func (sessions StandbySessions) Close() {
	for _, conn := range sessions {
		Close(conn)
	}
}
