package pool

import "fmt"

// TryCancelReader cancels the backend's statement if its transaction has no ID, and so has no commit that can wait for a synchronous standby.
// It uses another connection, and any goroutine may call it.
func (b *Backend) TryCancelReader() bool {
	rows, err := b.pool.runQuery(fmt.Sprintf(`SELECT pg_catalog.pg_cancel_backend(pid) FROM pg_catalog.pg_stat_get_activity(%d) WHERE backend_xid IS NULL`, b.cancel.ProcessID))
	return err == nil && len(rows) == 1 && rows[0][0] == "t"
}
