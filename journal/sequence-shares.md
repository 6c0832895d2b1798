# Sequence shares

The shares have since become [the limits of their sequences](sequence-limits.md).

## Problem

New IDs must not collide on any two cells, a tenant's `int8` IDs must keep increasing after a move, `int4` columns
must not overflow, and no cell may run out while the authority is down. `ALTER SEQUENCE` waits for, and blocks,
every transaction that calls `nextval`.

## Options

Only the last option was built. The first two were rejected by reasoning, not by measurement.

| Option | Why not, or why |
|---|---|
| Interleaved residues (`INCREMENT BY 1024`, one residue per cell) | One `ALTER SEQUENCE` per sequence at `cell add`. It divides the `int4` range by the stride, breaks clients that read the increment as an allocation size, and an application's `setval(max(id))` silently changes the residue. A move still needs a jump that outruns the source. |
| Ranges enforced by `MINVALUE` and `MAXVALUE` | A lock per sequence and move. A seeding script's `setval` fails, and a cell that reaches the end without the authority refuses inserts for all tenants. |
| **Ranges applied by `setval`, with no enforced end** | No lock, no schema change, one mechanism for all integer widths. Running past the end costs a collision that a later move reports, not an outage. |

The authority keeps one high-water mark per sequence, and each cell keeps its own shares. One share per sequence and
cell in the authority would be about 1.6 MB for 400 sequences on 100 cells, above etcd's default request limit.

## What the design has to handle

- **`setval` against concurrent `nextval`.** The jump is conditional in one statement and at least 65,536 values
  long; for `int8` it is about 2^32. Shorter jumps and cached sequences take the sequence's lock with a 20 ms timeout.
- **A delayed call.** The cell accepts only a share that ends above its current one. Each change is a single
  simple-protocol message, so a paused controller holds no lock.
- **Order.** `PrepareMove` puts the target's share above the source's whole share, which covers the IDs that the source
  issues until the flip. That is not enough: a concurrent move *into* the source lifts the source again, and no
  allocation can satisfy A to B and B to A at once. `CheckOrder` therefore compares the positions inside the pause.
- **`int4` columns that reference an `int8` key** would overflow at the first share. They are found through foreign
  keys, tenancy rules and column names. A reference that shows in none of these is the design's remaining risk.
- **Reference tables** must get equal IDs from equal migrations, so their sequences get no share.
- **A new table** takes rows before any controller has seen it. An event trigger starts its sequence at an offset per cell.
- **A default such as `nextval('s') * 1000`.** Treating the column's maximum as an explicit ID would raise the share
  on every pass until it overflows, so only plain defaults are probed.

## Cost

400 sequences, PostgreSQL 18, 32 cores with a load average of 3.5, mean of 5 runs
(`go test ./internal/preflight -run '^$' -bench 'MoveSetup/rows=20000$'`).

| Call | Time |
|---|---|
| `PrepareMove` that replaces every share of the target | 227 ms |
| `AssignShares` with nothing to do | 162 ms |
| `CheckOrder` | 6 ms |

The aim for `PrepareMove` was a few milliseconds, and it is missed. The 400 `setval` calls take 13 ms. The rest is
reading on a new connection: 36 ms for the catalog, 23 ms for the positions, and 120 ms for `max(id)` on 400 tables.
The probes stay, because only they notice IDs that were loaded explicitly after `cell add`. Nothing waits on them but
the move, which overlaps the call with its copy.
