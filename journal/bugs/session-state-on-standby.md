# With standby reads, a session lock failed on every attempt

- **Found by** a tester of the clients. `pg_try_advisory_lock` after a read in a `READ ONLY` transaction got 25006, and so did each retry.
- **Cause:** the refusal of pinning statements on a standby preceded that of advisory locks, and did not send the session to the primary.
- **Fix:** both use the second refusal: 40001, and the primary from then on.
- **Test:** `test/bugs/standbys/session-lock-on-standby-is-not-retryable.sh`. **Cost:** such a session stops using standbys.
