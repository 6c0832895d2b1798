# A cancelled direct writer gets an error that is not retryable

**Found by** the independent check of the documented limits. A cutover terminates a long writer's session, whose client gets `57P01` instead of `40001`.

**Cause.** PostgreSQL lets one session end another's idle transaction only by terminating it. On PostgreSQL 18, `pg_cancel_backend` of such a session returned true, and its `COMMIT` succeeded. The server chooses the error's code, and no trigger runs.

**Fixed in the `direct` package,** which returned that error although the manual's recipe retries it. It now runs the transaction again, and `IsRefused` is true after the timeout.
A termination can also hit a commit, whose outcome is then unknown. The package sends `check_owner` and `COMMIT` in one string, so it retries only if the server's error precedes the check's command tag.

**Cost.** A transaction that an administrator terminates within `RetryTimeout` of its start is repeated too.

**Not fixed for other direct clients.** Leaving the session open and refusing its commit would need a cutover that passes a holder of the tenant's write lock, whose row locks would then stop the reverse replication.

**Tests.** `TestClient` in `direct` has the three positions of a termination. `test/bugs/direct-clients/cancelled-direct-writer-is-not-retryable.sh` uses psql, and remains an expected failure.
