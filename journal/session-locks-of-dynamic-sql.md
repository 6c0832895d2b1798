# SQL that the router cannot read counts as a session lock

**Problem.** Since hand-overs [stopped reading the lock table](catalog-version.md), one released a session advisory lock without an error if the router had not expected it.
Of the 19 ways to hide a lock in `TestHiddenSessionLockIsKept`, 18 lost it, either with a current analysis or in the seconds before one.

## No exact signal exists

In PostgreSQL's `lock.c`, the only SQL-callable reader of a backend's advisory locks copies the whole lock table. `pg_advisory_unlock_all()` returns nothing, and the other unlock functions need the key.

| Option | Why not |
|---|---|
| Function statistics | They omit built-in functions. |
| Memory contexts: the size of the local lock table, or of `TopMemoryContext` before and after `pg_advisory_unlock_all()` | They need `pg_read_all_stats` and walk every context. Freed entries stay allocated, and the second form has released the lock by then. |
| Count the misses of the `pg_proc` cache, since a first call causes one | A probe fills the cache, and a reset of the cache hides a held lock. |
| `PREPARE TRANSACTION`, which inspects the local lock table | It fails only for a key that the transaction holds too. |
| Keep the lock at a hand-over, and find it by a periodic scan | The next client of the backend would acquire the same lock. |
| Revoke the lock functions, for an error | It needs a superuser, and also affects direct clients. |
| One scan for all backends that are waiting, with its result in an unlogged sequence | Built in SQL and measured below. |

`pgbench` with 400 connections and one `UPDATE` per transaction, on 4 cores of a loaded machine, PostgreSQL 18, three alternating runs:

| After each write | Transactions per second |
|---|---|
| Nothing | 25,600, 24,600, 25,500 |
| Its own scan | 4,200, 4,400, 3,900 |
| A shared scan, whose waiters poll every 2 ms | 7,300, 6,400, 6,000 |
| A shared scan, whose waiters take a shared lock | The run never ended. The waiters' shared locks probably kept every scanner from its exclusive one. |

The shared scan still costs three quarters of the throughput, and would not work on a standby. It was not added.

## The first attempt: follow the origin of spliced text

A data-flow analysis of PL/pgSQL (223 lines) listed the safe operands of `EXECUTE`: constants, quoted values, `TG_` variables, and text in the position of a name.
Each of those was wrong for some function. `format('SELECT %I(7)', name)` quotes a function's name, and two constants can form one. It also made a cell read the lock table at each write for `'WHERE id = ' || NEW.id`, with no remedy but a rewrite.

## Chosen: never guess, and accept a declaration

Any `EXECUTE`, any other language, and a function in C without `PARALLEL SAFE` or `IMMUTABLE` count as a lock, so the transaction asks the lock table. What remains is decidable: which code a statement can reach.
Writing that down from the grammar and from `pg_depend` found holes that had nothing to do with dynamic SQL: `(7).take_job`, a name beyond 63 bytes, DDL, a domain, an operator, an aggregate, and a view whose function fires a trigger.

The declaration is a word in the function's comment, not a line of the tenancy file. It is created in the same transaction as the function, so no write scans in between, and it is dropped with the function.
The default stays correct and is only slow, so nothing is refused. `cell list` named the functions that made every write scan.

`bench/move standin` with 200 routers, 100 tables and 3,500 operations a second, with one trigger that runs dynamic SQL, at a load average of about 90:

| The trigger's function | Cores of the busy cell | Clients |
|---|---|---|
| Declared | 3.0, 2.8 | On schedule in three runs |
| Not declared | 9.6, 8.8 | On schedule in two runs, and **9.7 s behind** in the third |

So that default could overload a busy cell until the comment was added. Knowing the trigger's table would not help much, since an audit trigger is on most tables.

## Later: read it when the backend leaves its client

A lock is safe while its backend stays with its client, so the read after each transaction was needed only to learn the lock's tenant. The session now remembers the tenants of such transactions instead,
and has its backend checked if one of them moves. Two things make the remaining reads rare:

- The pool reserves such a backend for its client while it can open another.
- In a full pool, the router notes the `xmax` of a snapshot after the transaction. Each read publishes its own `xmax` and a 20-bit set of the holders in a sequence, and a later hand-over needs no read if that is higher.
  Unlike the shared scan above, nobody waits: the backend was idle anyway. A transaction ID orders the two without a clock.
  The set omits writers, which would fill it during a move. At first that included the reader itself, whose next check then trusted a set without its own lock. A test's counter, which assigned a transaction ID, showed that.

`bench/router/dynamic_sql.sh` at 1,000 writes a second, with `max_connections` 400, on 4 cores of a machine at a load average of 80. The figures are the primary's µs per write, in one run each:

| Routers | Before | After | With the comment, in the same two runs |
|---|---|---|---|
| One, with 32 clients and a pool of 64 | 1,728 | 487 | 570, 613 |
| 40, each with 4 clients and a pool of 1 | 2,355 | 1,241 | 748, 926 |

The comment stays, because a pool whose every release serves a waiting client has no idle time in which another read could happen. `cell list` no longer asks for it.
A count of `pg_proc` scans was considered again as an exact signal, and fails as above: a lock function that was called and released stays in the cache.

**A regression.** A retry closes a backend that has a session lock, since the replay could take it a second time. That check now also found the unchecked lock of an earlier transaction, so even an aborted cutover attempt ended the session with `08006`.
It now runs only if the refused transaction itself can have taken a lock. Otherwise the lease keeps the lock, and the usual check pins the session when the backend would leave it.
If both can have, as under a trigger with dynamic SQL, the lock table does not show how often a lock is held. That session still ends, with the retryable `40001`.
