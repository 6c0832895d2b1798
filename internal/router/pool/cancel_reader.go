package pool

import (
	"fmt"
	"time"
)

// TryCancelReader cancels the backend's statement if its transaction has no ID, and so has no commit that can wait for a synchronous standby.
// It uses another connection, and any goroutine may call it.
func (b *Backend) TryCancelReader() bool {
	rows, err := b.pool.runQuery(fmt.Sprintf(`SELECT pg_catalog.pg_cancel_backend(pid) FROM pg_catalog.pg_stat_get_activity(%d) WHERE backend_xid IS NULL`, b.cancel.ProcessID))
	return err == nil && len(rows) == 1 && rows[0][0] == "t"
}

// HasMessageStartedBefore reports whether the server certainly began the backend's latest Query, Parse, Bind or Execute before limit.
// It uses another connection, and any goroutine may call it.
func (b *Backend) HasMessageStartedBefore(limit time.Time) bool {
	rows, err := b.pool.runQuery(fmt.Sprintf(`SELECT pg_catalog.date_part('epoch', pg_catalog.statement_timestamp() OPERATOR(pg_catalog.-) query_start)::pg_catalog.numeric
		FROM pg_catalog.pg_stat_get_activity(%d)`, b.cancel.ProcessID))
	if err != nil || len(rows) != 1 {
		return false
	}
	// The age is NULL if track_activities is off.
	age, err := time.ParseDuration(rows[0][0] + "s")
	return err == nil && age > time.Since(limit)
}
