# With `track_activities = off`, a long writer prevented the cutover unnamed

**Found by** a review.

**Symptom.** Every attempt was aborted, and `--cancel-writers-after` cancelled nothing.

**Cause.** `pg_stat_activity.xact_start` is then NULL. The search for the sessions of paused movers needs it too.

**Fix.** Preflight refuses a move if either cell has the setting off, and prints the statements that enable it without a restart. A revert is not refused.

**Rejected.** Timing a transaction from when its lock was first seen. The check before a termination needs the start time to tell one transaction from the session's next.

**Limit.** Preflight sees the setting of the server and of the database, and not that of one application role.

**Test.** `TestDisabledActivityTrackingBlocksMove` in `internal/preflight`.
