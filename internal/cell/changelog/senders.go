package changelog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// freeSendersSQL yields the unused WAL senders, and how many of them absent standbys need. Those are known by an inactive physical
// slot, or by the $1 further hosts of the DSN. Unlike an archiver or a backup, a standby reports a replay position.
const freeSendersSQL = `
	SELECT current_setting('max_wal_senders')::int - count(*), greatest(
		(SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active),
		$1::int - count(*) FILTER (WHERE replay_lsn IS NOT NULL AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')))
	FROM pg_stat_replication`

// checkFreeSender fails with pg.ErrSessionLimit unless a WAL sender is free that no standby needs when it reconnects.
func checkFreeSender(ctx context.Context, conn *pgx.Conn) error {
	hosts, _ := pg.SplitHosts(conn.Config())
	var freeCount, reservedCount int
	if err := conn.QueryRow(ctx, freeSendersSQL, len(hosts)-1).Scan(&freeCount, &reservedCount); err != nil {
		return fmt.Errorf("count the free WAL senders: %w", err)
	}
	if freeCount <= reservedCount {
		return fmt.Errorf("%w: %d WAL senders are free, and disconnected standbys or inactive physical slots need %d; raise max_wal_senders", pg.ErrSessionLimit, freeCount, reservedCount)
	}
	return nil
}
