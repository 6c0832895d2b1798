# A cell that is restored to a time before a move

## Problem

The restored fence row says `active`. Direct clients, and routers that had missed the move, then read and wrote the old rows until a controller sealed the tenant.
Everything that the cell knows was restored with it, so it can only notice that it *is* a copy, and then wait.

## Options

| Option | Outcome |
|---|---|
| Every start waits for a controller | Not built. It closes everything but a restore with memory, and a power failure then keeps every tenant down until the quorum is back. |
| A token in an unlogged table | Not built. A crash empties it too, and a copy of a stopped server keeps it. |
| A lease that the controllers renew | Not built. It needs clocks, and every tenant would depend on the controllers. |
| A login event trigger | Not built. It needs PostgreSQL 17 and a superuser, and would lock the administrator out. |
| **Wait only if the server is recognizably a copy** | Chosen. |

A controller records the primary in `cellshift.confirmed_server` once it owns no tenant that has left. Any other server is compared with that row:

| Event | Evidence | Waits |
|---|---|---|
| Restart, crash | Nothing differs but the start time | No |
| Failover | A new timeline, and `pg_last_xact_replay_timestamp()` is later than the server's start | No |
| Recovery from an archive; a standby that starts after its primary has died | A new timeline without such a commit | Yes |
| Files copied back, or a base backup that starts as a primary | The inode change time of `PG_VERSION`, which no tool can set | Yes |
| Dump, `pg_upgrade` | The system identifier or the database's OID | Yes |

The check is an IMMUTABLE function that returns true or raises. The planner evaluates it, so a write runs no further instruction, and a failed plan is not cached,
so the confirmation needs no invalidation. Waiting inside it was rejected: a statement that already holds its table's lock can miss the filter of the seal that it has waited for.

False alarms cost one pass of a controller, or last until one is back: a `chown -R` between two starts, a failover to a standby that has replayed no commit since its start,
and a restart after a failover that no controller has seen. The comparison of two servers' clocks can only add or remove this check, on which no other guard relies.

## What cannot be closed

A snapshot of the volume keeps the inodes, and its start is a crash recovery on the same timeline. Its disk is, bit for bit, one that a power failure could have left,
so no function of the cell can tell the two apart. A snapshot with memory does not even restart. A role that may not call `pg_stat_file` sees a file copy in the same way.

Only a client can know more. Routers and the `direct` package treat every restart as a possible restore, and refresh their routes. A router without controllers asks the other cells,
and now repeats that until each has answered. It does not wait for them, because one cell's outage would then extend every other cell's restart.

## A void that is lost with the target's memory

After such a restore the target has the drain record, its start time, and no void. Only the source has a trace: it is unsealed. Recovery now asks it for 400 ms, and repeats the void.
The model has this restore as `RESTORES_MEMORY`, with a counterexample without the question.

If the source does not answer, the two histories, with and without a void, are equal on every machine that does. Waiting for it would make the loss of the source after a commit
strand a tenant whose complete copy is on the target. A record on the source before every activation has the same price, and adds a durable round trip to the pause.
The remaining fault needs a lost quorum, a restore with memory into the second between the drain and the void, and a silent source. The source's later writes stay in its old copy, where the audit finds them.
