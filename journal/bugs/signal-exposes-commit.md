# A signal exposed a commit that the synchronous standby lacked

**Found by** the independent check of the core. A client read 2, and after a failover 1.

**Cause.** A cancel request or a termination ends a commit's wait for its standbys, and the commit becomes visible. The router cancelled the request of every client that had disconnected, and `--cancel-writers-after` terminated every old writer.

**Fix.** The router closes the backend's socket instead, and opens backends with `client_connection_check_interval`. PostgreSQL then aborts a running statement, and does not look at the socket during that wait.
Asking `pg_stat_activity` before a cancel request was rejected, because the commit can begin in between. The mover has no socket to close, so it spares a session that waits for WAL or for a standby.

**Cost and limit.** A vanished client costs its backend. The mover's signal can still meet a commit that is between two waits, or begins within microseconds of the check; no function tests and signals atomically.

**Tests.** `test/bugs/standbys/disconnect-exposes-unreplicated-commit.sh`, `cancelled-writer-exposes-unreplicated-commit.sh`.
