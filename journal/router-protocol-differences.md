# Where the router's responses differ from a direct connection's

An earlier tester's fuzzer sends random protocol messages through a router and to PostgreSQL 18, and compares the responses and the final rows. It had hidden three error codes. This run printed all of them, with and without changes of tenant and pinning statements, and without moves.

Of 12,196 sessions, 9,691 were equal, 2,352 ended at the router's refusal of a change of tenant, and 153 differed. Those were grouped by their first differing message, and one of each group was minimized.
None began with a different row, and no equal session left different data. A session is not compared after its first difference. Only the second of these is fixed.

| Request | Router | Direct | Cause |
|---|---|---|---|
| `SHOW cellshift.tenant` or `LISTEN`, then an isolation level in the same transaction | 25001 | Succeeds | The guard takes the snapshot. |
| A committing `CALL` after `COMMIT` or `ROLLBACK` in one pipeline | 2D000 or 55000 | Succeeds | The guard makes it the second statement of an implicit block. |
| Such a `CALL` after a query | 55000 | 2D000 | The router refuses first. |
| `DECLARE` without `HOLD`, outside a block | Succeeds without effect, or 42P03 | 25P01 | The guard has begun an implicit block. |
| `DECLARE` or a committing `CALL` after `SET cellshift.tenant` in one pipeline | 25P01; succeeds | Succeeds; 2D000 | The router answers the `SET`, so the server sees no block. |
| A string that ends a failed transaction and then needs another tenant | 25P02 | Succeeds | Documented: a string has one tenant. |
| `SHOW cellshift.tenant` in the extended protocol, on a new backend | 42704 | The key | `Parse` precedes the guard that defines the setting. |

**A wrong lead.** With pinning statements and a pool of 4, the fuzzer reported timeouts and different data. Its five workers each keep a pinned session while they compare the data on another connection, which can exhaust that pool, and after its timeout it read the previous response.
With a pool of 8 there were none; the figures above use that run.

## Every differing session

A later run minimized each differing session, also with standby reads. Of 3,738 sessions, 2,936 were equal, 757 ended at a refused change of tenant, 4 at a 40001, and 41 differed. No row or final data differed.

| Sessions | Difference |
|---|---|
| 22 | `DECLARE` outside a block |
| 7 | A string that ends a failed transaction and needs another tenant |
| 4 | A `CALL` after another statement of its pipeline |
| 3 | A committing `CALL` after `SET cellshift.tenant` |
| 2 | An isolation level after `SHOW cellshift.tenant` or `NOTIFY` |
| 2 | After a failed READ ONLY transaction, `AND CHAIN` lets PostgreSQL write. The standby gives 25006. |
| 1 | An isolation level after a `Parse` succeeds instead of failing, because the request is repeated on the primary. |

A first run with standby reads also showed `transaction_read_only` as `on`, which was then left out of the comparison, and 25006 for `NOTIFY` in a READ ONLY transaction.
`router/guard-changes-implicit-transaction` shows the needless errors. A `CALL` that directly follows `COMMIT` or `ROLLBACK` now gets its guard in a transaction of its own, like one that begins a request, at one more round trip.
Any guard takes the snapshot, so `LISTEN` and `NOTIFY` now have none before them, unless they are a whole transaction. They act only at the commit, which has one. As with `LOCK`, a route that is stale for a few milliseconds then fails the commit with 40001,
and a router without controllers confirms the owner first, in one more round trip. `TestIsolationLevelCanFollowListenAndNotify` covers it.

## The timeout of `TestRandomChangesOfTenantEqualADirectConnection`

It once ended at `RESET ALL` at a load average of 200. All 1,000 trials shared one deadline of 120 s. In 13 runs with the race detector at a similar load, they took 18 to 81 s, and no trial took more than 1.6 s.
So nothing hung in those runs, and the deadline explains the failure. Each trial now has its own, of 60 s.
