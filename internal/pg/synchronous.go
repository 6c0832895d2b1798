package pg

import (
	"context"
	"log/slog"

	"github.com/jackc/pgx/v5/pgconn"
)

// FlushLogSQL makes its transaction's commit wait until every earlier commit is on disk and on the synchronous standbys.
// A transaction that writes no WAL would not wait. It also runs in a read-only transaction.
const FlushLogSQL = "SET LOCAL synchronous_commit = on; SELECT pg_logical_emit_message(true, 'cellshift_barrier', '')"

// standbyWaitRoutine is the server's function in which a commit waits for the synchronous standbys. Unlike a message, its name is not translated.
const standbyWaitRoutine = "SyncRepWaitForLSN"

// closeAfterCancelledStandbyWait fails a commit that a failover can lose. After a cancel request, the server stops waiting for
// the synchronous standbys, sends a warning, and reports success. The caller gets a lost connection instead, whose outcome is unknown.
func closeAfterCancelledStandbyWait(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.Routine != standbyWaitRoutine {
		return
	}
	slog.Warn("the wait of a commit for the synchronous standbys was cancelled, so the commit counts as failed", "server", conn.Conn().RemoteAddr(), "pid", conn.PID())
	_ = conn.Close(context.Background()) // The socket is closed in every case.
}

// The server takes any replication connection whose name matches synchronous_standby_names
// for a standby, also the one through which a mover reads the log.
const (
	// IsSynchronousCandidateSQL is true if the server counts a mover's acknowledgements for its commits.
	IsSynchronousCandidateSQL = `(current_setting('synchronous_standby_names') ~* '[*]|(^|[\s,("])cellshift($|[\s,)"])')`
	// CanDisplaceStandbySQL is true if the server can also wait for a mover instead of a real standby.
	CanDisplaceStandbySQL = `(` + IsSynchronousCandidateSQL + ` AND current_setting('synchronous_standby_names') !~* '^\s*ANY\s')`
)
