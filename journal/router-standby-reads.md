# Reads from standbys without a token

**Problem.** The large tenant makes ten reads per write. A standby can serve them only if no client reads anything
older than what it has written or read, through any router and across a cutover. A client can reconnect anywhere and
carries no token, so the router cannot track positions per session.

| Option | Result |
|---|---|
| The last commit position per session | Fails when the client changes connection or router. Not built. |
| Wait for the primary's flush position | Misses commits with `synchronous_commit=off`, which are visible before the flush. Not built. |
| Wait for the primary's insert position | Needed, and it also delivers the seal to the standby's guard. An idle primary may leave its last records unflushed, so after 2 ms the barrier commits an empty message. |
| **That, and a second barrier after the read** | A standby can show a commit that the primary does not show yet, for example while the primary waits for another, synchronous standby. A later read on the primary would go back. |

The second barrier cannot compare snapshots: on a standby, `pg_current_snapshot()` does not list the running
transactions. It takes the primary's snapshot, asks the standby which of the invisible transactions have committed,
and waits until the primary shows those. The first barrier also rejects a standby on another timeline, whose positions mean nothing.

Each barrier is needed. Without the first, three tests in internal/router/standby_test.go fail; without the second,
`TestCommitVisibleOnlyOnStandbyIsNotReturned` does. test/standby passes the history checker with standbys 20 ms behind,
two routers, a move and a revert.

## Cost

`go run ./bench/router -scenario standby -cores 4`: 64 clients, prepared one-row reads beside 2,000 writes/s,
PostgreSQL 18, three alternating runs on 32 cores at a load average of about 125.

| Reads on | Thousand reads/s | Router CPU µs per read | Primary CPU, cores, writes included |
|---|---|---|---|
| Primary | 14.6, 34.8, 34.3 | 49, 45, 51 | 2.8, 4.9, 4.7 |
| Standby | 4.6, 8.3, 7.4 | 120, 124, 117 | 1.0, 1.4, 1.2 |

With a fixed number of clients, the barriers' latency cuts the rate of trivial reads to a quarter or a third. The
primary's work for them depends on the number of batches, not of reads. So the setting is off by default, and suits
expensive queries or many clients.
