# A listener does not recognize its own notifications (open)

**Found by** a tester of the clients, with psycopg2's own tests.

**Cause.** A notification has the server's process ID, and the login has the router's, because a session has no fixed server process then.

**Why it is open.** Clients compare the ID either with that of the login or with `pg_backend_pid()`. The second works today, and rewriting the notification would break it. Nothing was built.

**Test.** `clients/own-notification-has-other-process-id`, an expected failure.
