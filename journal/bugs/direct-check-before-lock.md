# The `direct` package took the snapshot before the application's `LOCK`

- **Found by** a tester of the clients. A REPEATABLE READ transaction that began with `LOCK TABLE` missed the commit for which it had waited. No move was involved.
- **Cause:** `check_owner` came with `BEGIN`, and a transaction's first query takes its snapshot.
- **Fix:** at REPEATABLE READ and SERIALIZABLE, also as a connection's default, the first check is a transaction of its own in the same query string, and `SET LOCAL` names the tenant. The check before `COMMIT` decides. Both transactions have one start time, so it also sees a return of the tenant between them.
- **What needed care:** such a transaction no longer holds the lock that delays a revert. So an error of the function that is not the server's, such as "no rows", is checked inside the transaction.
- **Rejected:** a `pgx.Tx` that sends the check before its first statement other than `LOCK`. `Conn()` bypasses it, and it costs a round trip.
- **Test:** `test/bugs/direct-clients/direct-check-takes-snapshot-before-lock.sh`.
- **Cost and limit:** no round trip. A server error that the old copy has caused is returned instead of retried if the tenant has left before the transaction's first query and has returned before its end.
