# A listener did not recognize its own notifications

**Found by** a tester of the clients, with psycopg2's own tests.

**Cause.** A notification has the server's process ID, and the login has the router's, because a session has no fixed server process then.

**Fix.** A listener is pinned, so a notification with its backend's ID is its own. The router gives that the login's ID, as PostgreSQL's manual expects.
Other clients compare the ID with `pg_backend_pid()`, so a session that can have called that keeps the server's.

**A mistake of the first version.** It used the backend's `IsProcessChanged` for that, which a cutover also sets.

**Cost.** A client that first calls `pg_backend_pid()` after it has received its own notification no longer recognizes that one.

**Not fixed.** Another listener sees the server's ID, since its router cannot know the sender's login. The expected failure `clients/notification-has-other-process-id-for-other-listener` shows it.

**Tests.** `clients/own-notification-has-other-process-id`, `TestOwnNotificationHasTheProcessIDThatTheClientKnows`.
