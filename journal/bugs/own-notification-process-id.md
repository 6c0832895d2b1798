# A listener did not recognize its own notifications

**Found by** a tester of the clients, with psycopg2's own tests.

**Cause.** A notification has the server's process ID, and the login has the router's, because a session has no fixed server process then.

**Fix.** A listener is pinned, so a notification with its backend's ID is its own. The router gives that the login's ID, as PostgreSQL's manual expects.
Other clients compare the ID with `pg_backend_pid()`, so a session that can have called that keeps the server's.

**A mistake of the first version.** It used the backend's `IsProcessChanged` for that, which a cutover also sets.

**What that left.** It guessed that a session which has called `pg_backend_pid()` compares with that. One that calls it for a lock query and compares with its login took its own notification for another's.
So did one that called it after the notification had arrived. And every router numbered its logins from 2^30, so two sessions on different routers had equal IDs.

| Option | Result |
|---|---|
| Pin every login | Exact, and the end of pooling. |
| Replace the result of `pg_backend_pid()` | Needs an edit of the client's text and of functions, and breaks every join with `pg_locks` and `pg_stat_activity`. |
| Announce the sender's login in a second notification | A router knows only that a transaction *can* notify. With one opaque trigger, every write would take the server's notification lock at its commit. |
| Refuse `LISTEN` together with `pg_backend_pid()` | Refuses listeners that never notify, whose comparisons are all right. A function can also hide the `LISTEN`. |
| **Refuse the second of two events: an own notification, and a call of `pg_backend_pid()`** | Exact, because the router sees each notification. Chosen. |

A session can ask "is it mine" with either of its IDs. Another's notification has neither. Its own can have only one, so it is delivered only while the session can know no other.
The startup option `cellshift.pinned_login` lifts the refusal: the login then reports the ID of a backend that the session keeps. That also serves a listener that compares the ID of *another* session's login. A router starts its IDs at a random value.

**Cost.** No statement is added. A pinned login holds a connection, which a listener does anyway. A client that calls `pg_backend_pid()`, listens and notifies worked before if it compared with that result, and now needs the option.
If the notification comes second, its transaction has committed, so the refusal must end the session after the response.

**Still different.** Another listener sees the server's ID for a pooled sender. The expected failure `sessions/pooled-sender-has-other-process-id-for-other-listener` shows it, and docs/guarantees.md has the assumption.

**Tests.** `internal/router/notification_test.go`, `sessions/own-notification-has-other-process-id`, `sessions/notification-has-other-process-id-for-other-listener`.
