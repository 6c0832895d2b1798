# Standby reads were sent to the primary without need

**Found by** an independent test of [the fix for the primary's state](standby-read-misses-primary-state.md).

**Symptom.** A function with an exception handler failed a standby's transaction with `40001` on every cell. One unused monitoring view sent all reads to the primary, and a comment with `pg_stat_` did so for its statement.

**Cause.** The TOAST tables of the fence's unlogged tables counted as the application's. The effects of a view's function applied to every read, and the pattern ignored the tokens.

**Fix.** Only tables and sequences count, a view that calls such a function is listed by name, and only the names of a statement match.

**Open.** A view does not need the primary for a handler in its function, or for a function that reaches the server's state through another.

**Cost.** None.

**Tests.** `test/bugs/standbys/handler-function-fails-standby-transaction.sh` and `monitoring-view-disables-standby-reads.sh`.
