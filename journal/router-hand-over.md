# Keeping the clients of a pooled connection apart

**Problem.** The router found session state by the keywords of a statement. Whatever that missed stayed on the pooled connection:
a function that set a row security parameter let one tenant read another's rows, and `currval` returned another tenant's ID.
Each fix of the scanner would have left the next spelling.

There are two duties. No state may reach another client, and a client's own state may not vanish without an error.

## What the parts cost

PostgreSQL 18, 20 prepared statements per pipeline with `pgbench`, one run each on a shared machine. The times include the client's.

| Statement | µs |
|---|---|
| `SELECT 1`, `RESET ALL`, `DISCARD SEQUENCES`, `DISCARD TEMP` | 6 to 7 each |
| Reset of the role and the session's user, and `pg_advisory_unlock_all()` | 13 |
| Listeners and cursors; temporary objects | 14; 12 |
| `pg_prepared_statement()` with one statement | 18 |
| The session's advisory locks, from `pg_lock_status()` | 49 |
| A hash of `current_setting` for every assignable name | 65 |
| `pg_settings WHERE source = 'session'` | 549 |

## Options

| Option | Result |
|---|---|
| `DISCARD ALL` after each transaction | Drops prepared statements and plans, and loses the client's state silently. Not built. |
| Read the state after each transaction | 549 µs for the settings alone, against about 110 µs for a guarded read. Not built. |
| A connection per startup profile, so that `RESET` is native | A `search_path` per tenant would fork a server process per transaction. The router instead assigns the startup value after a `RESET`. |
| Read the state in each hand-over, and send it to the previous client | The same 549 µs, and the previous client always waits for another's round trip. Not built. |
| **Reset in each hand-over; check only whether anything has changed** | A failed check returns the connection to its client, which reads its state as it does after `SET`. |

The check raises an error, because only an error makes the server skip the next client's pipelined statement.
The same return path serves an idle timeout, a change of cell, a change of the role's defaults and a notification on an idle connection.

**The catalog selects the checks.** With all checks, a hand-over would cost more than the read that follows it. The previous client must
also wait for the result before it uses another connection, and that needs a Flush, or it would wait for the next client's statement. So the router
scans the cell's functions, views, policies and defaults. If none can create state, the hand-over has only the cheap checks and no Flush, and the
previous client does not wait. A wrong prediction cannot leak settings, locks, temporary objects, listeners or cursors. It can lose a setting or a lock;
docs/router.md lists when.

`go run ./bench/router -protocols prepared -cores 1 -pool-size 16`, 64 clients, so that nearly every query needs a hand-over. Four alternating
runs on 32 cores at a load average of about 100, without stateful functions:

| | Primary CPU µs per query | Router CPU µs per query |
|---|---|---|
| 0e62bd1, no reset | 106, 123, 119, 117 | 51, 65, 56, 60 |
| With hand-overs | 166, 145, 143, 133 | 65, 52, 51, 45 |

A hand-over with all checks was not measured as a whole.

**Names of custom settings** are in no catalog. They come from statements, from code, from the arguments of a function that computes a
name, and from `--custom-settings`. A statement that computes a name itself pins its session, since nothing can list what it has set.
`set_config(name, NULL, true)` reveals the default of such a setting, and so tells an assignment from `ALTER DATABASE ... SET`.

## What failed

- The server sends ParameterStatus only before ReadyForQuery, so a hand-over's own changes arrive at the end of the next client's request.
  Treating each such message as a change would have read `pg_settings` after every hand-over. The router compares with what the client knows.
- The first read of the catalog failed while a cell's primary was still unknown, and the failure was cached for a second. Every session then
  counted as possibly stateful, and a promotion ended it. `TestRouterFollowsPromotion` found that.
- The lock-based test for a connection without a tenant ran after the query, so an error message or a handled exception returned data.
  The query's names are now looked up before it runs.

## Evidence

`TestRandomSessionsEqualDirectConnections` passed with 32 seeds, with explicit errors for 0.7% to 1.5% of the statements. Of its 4 seeds, all fail without
`RESET ALL`, all without `DISCARD SEQUENCES`, and the 3 with functions if the catalog reports no risk.

## Cached sequence values

`DISCARD SEQUENCES` also drops preallocated values. With `CACHE 1000` and more clients than connections, 10,000 inserts used 9,999,000 IDs. No statement resets `currval` alone:
`setval` changes the sequence and drops the cache too. Only the last option was built.

| Option | Result |
|---|---|
| Reset only just before a statement that reads the state | Also drops the reader's own value, which its INSERT has just drawn. |
| Record every sequence's `currval` at the hand-over, and compare later | An undefined one raises an error, so it needs a subtransaction per sequence. |
| Reset before every explicit transaction | Exact, but an ORM begins one for each insert. |
| Replace the calls by a function that tests the transaction's lock on the sequence | Exact inside a transaction, but the router would rewrite clients' statements, and not the cell's code. |
| **Learn which applications read the state, and reset only for them** | One 40001 for a transaction that is open at an application's first read. A cell without a cached sequence behaves as before. |

## The pool's shares

A fixed limit per tenant lets two tenants take a whole pool. A tenant may now hold a multiple of the *unused* capacity, which is the dynamic
threshold of shared-memory switches. With the default of three, one tenant gets 3/4 of the pool as before, and each further one 3/4 of the rest.

## Memory

Sessions borrow their buffers for one request. 9,990 clients each sent a 30 kB statement and read 60 kB, at once: the router peaked at 1,412 MB,
and had 171 MB less than 25 s later. That needs an explicit collection, since an idle Go process starts one only every two minutes.

## Throughput

`perf` on one core: 85% kernel, 73% in `sendto`, and 36% in waking the receiver. Yielding once more before a send to a client, also after it, or never gave means
of 17.8, 18.1 and 17.9 thousand queries/s against 16.6, and PgBouncer 22.1, in six runs at a load average of 140. The runs of each overlap, so nothing was changed.

## A cheaper hand-over

With [few backends](pool-size.md), most requests follow a hand-over. Thousands of instructions on PostgreSQL 15, from callgrind:

| Part | Before | Now |
|---|---|---|
| `BEGIN` and `COMMIT` | 28 | 28 |
| The check, with the seed | 136 | 59, with the reset of the role and the locks |
| That reset, as a statement of its own | 33 | |
| `RESET ALL`, `DISCARD SEQUENCES` | 20 | 20 |
| `CLOSE ALL`, in place of the check's `pg_cursor()` | | 8 |
| **Total** | **216** | **114** |
| Each setting of the client, beside 14 for their statement | 15 | 8, if it is ASCII |

The check's cost was the initialization of subplans that never ran. They are now in a function, which a cheap test calls. In `test/budgets` on PostgreSQL 18, a prepared read with a
hand-over fell from 384 to 214, against 95 without one. Only code that names `PREPARE` or `HOLD`, or that cannot be read, now causes the list of prepared statements; before, any advisory lock or temporary table did.

Skipping the reset after statements that seem harmless was rejected. New code can precede its analysis by 3 s, so a skip needs a version check in a transaction of its own. That costs about 60, and makes the separation of clients depend on a prediction.

**`SET`** was followed by a scan of `pg_settings`, 5.4 million instructions, of which preparing it would save a tenth. A transaction of only `SET` statements now reads those names, for 25,000 each, and nothing for a setting that the server reports.
Comparing all values with their defaults would cover `set_config` too, but cannot tell an assignment of the default from a reset.
