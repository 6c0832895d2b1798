# A router discarded what a login trigger had set

**Found by** a review, and by an independent test.

**Symptom.** A login trigger set `TimeZone`, and routed writes stored instants nine hours off. With a trigger that created a temporary table, each login opened about 1,000 connections and failed after 30 s.

**Cause.** The hand-over assumed that a new backend has no state. It reset the settings, and took the table for a previous client's.

**Fix.** A router reads a new connection's state, and a client begins with those settings as if it had assigned them. They then follow it like any other, and `RESET` gives the startup value, as on a direct connection.
A default for each backend was rejected: it would undo the client's `RESET`, and change at a cutover. If the trigger creates state that cannot follow, the login is pinned to a new backend, whose first hand-over has no check.

The trigger still sees the router's connection. Running it for each client would take a connection for each login.

**Cost.** A cell without a login trigger of the application adds one subquery on `pg_event_trigger` to the read of its defaults, and nothing to a login or a request.
With one, a router opens at most one more connection in 5 s for each role and cell, while clients log in.

**Tests.** `TestSettingsOfLoginTriggerFollowTheClient`, `TestTemporaryTableOfLoginTriggerPinsTheSession` and `TestPrivilegedSettingOfLoginTriggerPreventsNoLogin`.
