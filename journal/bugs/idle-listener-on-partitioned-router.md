# An idle listener missed notifications while its router had no controllers

**Found by** an independent test.

**Symptom.** After a move, the listener got neither the new cell's notifications nor an error.

**Cause.** An idle pinned session consulted only the cached route.

**Fix.** While the routes are not current, such a session asks its own backend every 2 s whether the cell still owns its tenants, and otherwise ends with FATAL `40001`. A shared query would need a connection that a share of one does not have.
A move and its revert between two queries remain unnoticed until the controllers return.

**Cost.** One call of `cellshift.is_owned` in 2 s for each idle pinned session, only without controllers. The interval starts after each answer.

**Tests.** `test/bugs/sessions/idle-listener-on-partitioned-router.sh`.
