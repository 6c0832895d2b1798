# Independent check of the router's sessions and replay

The checker, a model, did not write the router. The standard: a client sees what it would see on a direct connection, or gets an error; it never
sees another client's state; no read is stale and no write is lost across a cutover.

## Promises of docs/router.md

| # | Promise | Result at the start |
|---|---|---|
| 1 | Five ways name the tenant; a rollback or reset undoes them like any setting | Broken |
| 2 | No state of a client reaches another | Broken |
| 3 | Settings follow their client, also those of functions; `RESET` gives the startup value | Broken |
| 4 | Locks, listeners and temporary objects pin the connection, and a cutover ends that session | Broken in two cases |
| 5 | A replayed transaction continues only with the results that the client saw | Broken |
| 6 | `COMMIT` after the flip fails if the transaction holds locks | Held, by reading and by the existing tests |
| 7 | Each round trip is guarded, so no read is stale and no write is lost | Held |
| 8 | Memory is bounded, and one tenant cannot starve another | Broken for memory and by one setting name; the pool's shares held, by reading |
| 9 | Logins use SCRAM; a reload is atomic | No defect found, by reading only |

## Findings

Each was predicted from the code or found by the random test below, and has a test on real PostgreSQL that failed before its fix.
Some tests cover several spellings and stopped at the first that failed.

| Promise | What a client did | What happened | Fix |
|---|---|---|---|
| 1 | `SET LOCAL` of the tenant, then `ROLLBACK TO`, `COMMIT AND CHAIN` or `COMMIT; SELECT`; `RESET ALL` in a transaction; `Parse` of a commented statement | The next query ran as the wrong tenant | The value of the setting is tracked apart from the tenant that the backend serves. A query moves to it or fails. |
| 1 | `RESET ALL; SET cellshift.tenant = '3'` in one string; an error after `COMMIT` and before `RESET ALL` | The session continued as the startup tenant | One pass over the string, and the tenant of each `COMMIT` is kept until it completes |
| 1 | A comment with an empty key; a function that assigns the tenant | Ignored | An error |
| 1 | Session-level `set_config` of the tenant, then `RESET` | SQL still read the old key | The backend is reset too |
| 1 | `RESET ALL` or `ROLLBACK TO` in the middle of a string | Later statements read an empty key | Another guard |
| 2 | An `IMMUTABLE` function that reads a setting | **Tenant 2 got tenant 1's row**, from a cached plan | `DISCARD PLANS` in the hand-over, if the cell has such a function |
| 2 | A statement prepared again under another time zone; `'now'` | Another client got its constant | A private name |
| 2 | `setseed` | Another client got the seeded sequence | The hand-over closes that backend |
| 3 | `SET session.user_id`, `SET local.x`, `EXECUTE format('SET shop.%I ...')`, a wrapper of such a function, `UPDATE ONLY pg_settings` | Lost at the hand-over | Scanner; effects pass along the call graph |
| 3 | `SET work_mem`, then `SET cellshift.tenant`, in one pipeline | Acknowledged and rolled back | `Sync` repeats and commits the prelude |
| 3 | `RESET` in a function or `DO` | The cell's default instead of the startup value | A conditional assignment after the calling statement |
| 4 | A lock through `EXECUTE 'SELECT ' \|\| text` | Released at the hand-over | Unquoted text makes a command unknown |
| 4 | `LISTEN` with the tenant in a comment | Stayed on the old cell with no error | The session remembers which tenants pinned it |
| 5 | An advisory lock across the flip | Another client held it in between, and both succeeded | Not replayed |
| 5 | `SELECT now()`, or a function that assigns a local setting | The transaction continued with another value than the client had seen | Those results must be equal |
| 8 | `SET shop.größe` on a LATIN1 database | The name was learned, and **another tenant's session ended at its next `SET`** | Only plain names are learned, and any other pins its session |
| 8 | Prepared statements that are never closed; large ones of past clients; a string of many short statements | Outside every limit | Limits for each |
| 8 | One large request that waits for a lock | It held the whole memory budget, and another tenant's request waited | A tenant gets 3/4 |

The first fix of the LATIN1 name was incomplete, and its test failed before it for another reason: it used a UTF8 database, which accepts the U+FFFD that
the scanner puts in place of such bytes.

`TestRandomChangesOfTenantEqualADirectConnection` was written to check the fix of promise 1. It found the pipeline's lost `SET`, the error
after `COMMIT`, and one defect of the fix itself: a `COMMIT` that the server had skipped still counted. 12,000 trials then showed no difference; 40% ended with a refusal.

On a cluster of real processes, 160 `pgbench` clients of four tenants shared pools of 64 for 45 s, through two moves and a revert. Each checked its counter,
its tenant through an immutable function, and a setting made by a function. All 228,305 transactions were right, and the counters added up. That was one run, after the fixes, with no failed node.

## Does the differential test see a missing reset?

| Removed | Seeds of 4 that fail |
|---|---|
| `RESET ALL`; `DISCARD SEQUENCES`; the reset of both the role and the session's user | 4 each |
| The check for listeners; cursors; temporary objects; `PREPARE`; advisory locks | 4 each |
| The fingerprint of settings | 3, all that have functions |
| `pg_advisory_unlock_all()` | 0, since the check returns the backend first. `TestUnpredictedStateReachesNoOtherClient` fails. |
| The reset of the session's user alone | 0. `TestSessionAuthorizationReachesNoOtherClient` is new. |

## Left as it is

| Limit | Why |
|---|---|
| A custom setting reads `''` or NULL | Silently different, and not fixed. PostgreSQL cannot remove such a name. A client would need a backend that has seen only its own names, so a mix of clients would fork a server process per hand-over. Not measured. |
| State made by C code, or by a cell's first stateful function within a second | Silently lost, and not fixed. Only the full checks at every hand-over would find it: 114 µs more, by router-hand-over.md. |
| `RESET` in a trigger, and the rest of a function after its `RESET` | Silently different, and not fixed. It needs backends that are opened with the client's startup values. |
| The seed of `random()` after a hand-over | Lost with no error. Pinning would exhaust the pool of an application that seeds each request. |
| Row and table locks are taken again by a replay | With equal results, the database is as if the transaction had started later. |
| `--default-cell` reads old copies | The flag is off by default. The router cannot tell whose rows a query reads, and a refusal would stop the neighbours' logins until the purge. |
| A move and its revert during one transaction with an advisory lock | By reading, its `COMMIT` passes, because the guard compares no epoch. Not tried. |
| `pg_terminate_backend` with the login's process ID | It would need the router to interpret the statement, and to find the session on any router. |
