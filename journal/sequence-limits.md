# A share is the sequence's MINVALUE and MAXVALUE

## Problem

A share was only a position, which two triggers compared with a copy of the shares. `nextval` has no hook, so five known issues stayed open: a `key` sequence passed its share,
the application's own `nextval` returned another cell's ID after a reset, and so did a running insert, a new sequence without `OWNED BY`, and one that started in the newest share.
The two checks also cost an `INSERT` more than the fence itself.

[An earlier attempt](bugs/exhausted-share.md#what-nextval-leaves-open) with the limits was discarded, because its grants failed with `55P03`. That was a wrong conclusion: the lock timeout was 20 ms.

## Options for the lock

`ALTER SEQUENCE` waits for every open transaction that has called `nextval`, and later calls wait behind it.

| Option | Result |
|---|---|
| One request of 20 ms | 0 of 15 grants beside 16 overlapping transactions of 100 ms on average. |
| One request of 500 ms | 15 of 15, the longest in 197 ms. By reasoning, it mostly misses the gap between one client's transactions of 3 s, and behind a batch job every attempt stalls all inserts for nothing. |
| `UPDATE pg_sequence` and `setval`, without the lock | Not built. It needs a superuser, and the limits would span other cells' shares until every open transaction has seen the new `MAXVALUE`. |
| Interleaved residues | One `setval(max(id))` switches to another cell's residue. |
| **Observe first, then requests in a row with a growing timeout** | Chosen. |

The observation reads the age of each sequence's oldest user from `pg_locks` and `pg_stat_activity`. While that exceeds 500 ms, no request is made, and the ledger grants no range, which would be wasted.
The requests then start at 20 ms, and each timeout is an eighth of the time since the first. When one times out, the calls behind it proceed, so a call waits for one timeout at most.

`go test ./internal/feature/idrange -run '^$' -bench GrantUnderLoad -benchtime 10x`, PostgreSQL 18, three cores of a machine with a load average near 100, one run.
Each transaction inserts a row and then lasts a uniform random time of up to twice the mean. Another client calls `nextval` every millisecond.

| Clients | Mean transaction | `sequence_lock_timeout` | Grants | Mean time of `PrepareMove` | Longest `nextval` |
|---|---|---|---|---|---|
| 16 | 5 ms | 500 ms | 10 of 10 | 0.05 s | 20 ms |
| 16 | 100 ms | 500 ms | 10 of 10 | 1.8 s | 204 ms |
| 16 | 250 ms | 500 ms | 10 of 10 | 4.5 s | 508 ms |
| 1 | 1.5 s | 500 ms | 10 of 10 | 2.4 s | 258 ms |
| 8 | 1.5 s | 500 ms | 0 of 10 | 4.0 s | 14 ms |
| 8 | 1.5 s | 3 s | 10 of 10 | 19 s | 2,909 ms |

Each grant was its own transaction, [until they shared one](sequences-and-purge-searches.md). A `PrepareMove` that replaces 400 idle shares took 680 ms (mean of 3, load average 90), against 227 ms with `setval` on an idle machine.

The fifth row is the price. Such a load used to delay a cutover only with `CACHE`, and now delays a cutover to that cell, and a purge on it, with any sequence. No stall is both short and sufficient there,
so the wait names the transaction, and the tenancy file can accept a longer stall. A share that is nearly used up, or invalid after a failover, gets ten times the timeout without a declaration, since the alternative is an error or a repeated ID.

## What the design has to handle

- **The original limits.** `cellshift.sequence_limit` has the declared and the applied options by `regclass`, which follows a renaming. An option that differs from the applied one is the application's new declaration.
  A declared limit that is the type's is stored as NULL, because `ALTER SEQUENCE ... AS bigint` only widens a limit that is the old type's.
- **A schema dump** has some cell's share as its limits, and no row in that table. The ledger therefore keeps the declared limits too, and recognises limits that lie between its lowest and highest share.
- **A purge** removes the rows that kept `max(id)` above the departed tenant's IDs. It first raises `MINVALUE` above the issued values, so it needs the same lock.
- **A new sequence** gets its part of the range below the shares as its limits. Equal parts for 256 cells gave an `integer` only 262,000 values, too few for a backfill, so the first eight cells get 4 million.
- **Order.** A move whose target cannot get a higher share used to proceed silently, and moves alone could pass 2^31 beside an undeclared `integer` column. Both now need `unordered_sequences`.

## Gain

`go test -v ./test/budgets` counts a backend's instructions for a routed transaction with a read, an `UPDATE` and an `INSERT`. These are thousands, on PostgreSQL 18, with prepared statements.

| | No move | The moving tenant |
|---|---|---|
| With both checks | 507 | 716 |
| With the limits, and checks that find no share | 399 | 613 |
| Without the checks | 354 | 567 |

## What got worse

| Case | Before | Now |
|---|---|---|
| `setval` to `max(id)` outside the share, as in Django's `loaddata` and `pg_restore --data-only` | Repaired at the next insert, with a window for other cells' IDs | `22003`. The guide has an overload of `setval` that skips the call. |
| `RESTART` with rows in the table | Advanced to the share's last fifth | Returns to the share's start, and can give `23505` as without Cellshift. |
| `TRUNCATE ... RESTART IDENTITY` and a reload of more than a share | The next share doubled. | It fails at each attempt, since the rollback hides the consumption. Omit `RESTART IDENTITY`. |
| A migration that draws more than a new sequence's part | Entered the next cell's part | `2200H` |

A cell that is restored without the controllers can still repeat IDs; [no fix is possible](bugs/exhausted-share.md#what-nextval-leaves-open).

## A wrong guess

I expected `cell add` to respect an undeclared `integer` column up to 2^31. It does so only while 1/16 of that range is ungranted, and the first share of a cell at 2 billion takes an eighth of the rest. The second cell then jumped past 2^33. That is unchanged.

## Gaps that an independent test found

**A cell without a superuser's DSN limited no new sequence.** A second event trigger did that, and `cellshift.create_event_triggers()` did not create it. Creating it there would have kept two paths, so `update_fence`
now calls `offset_sequences`, as the one of `cellshift_admin` did already. An error in it is now a warning, like any other of the fence's update, and no longer fails the migration.

**`CREATE SEQUENCE`, `setval(max(id))`, `SET DEFAULT` got no limits**, since only an unused sequence did. Each cell has another `max(id)`, and an empty cell has none, so the ranges cannot be relative to the position.

| Option | Result |
|---|---|
| Refuse the migration | It is an ordinary one. |
| Keep the position if it is in the cell's first range | The first cell continues at its own `max(id)`, below rows of other cells. A position above the range gets no limits. |
| Repeat all 256 ranges | The period of a `bigint` sequence is 2^32, so a table with 20 million rows overflows an `integer` reference. |
| Repeat the first eight cells' ranges after 16 ranges, with the other cells' between them (chosen) | The period is 268 million `bigint` or 67 million `integer` values. The jump is at least half a range. |

[A declared bound](sequence-for-existing-column.md) has since replaced these ranges. The jump was omitted where it would break inserts that work without it: past the column's type, past 2^31, or under `lpad` or `to_char`. It needs a default of the current transaction, or each `ALTER TABLE` would advance an exhausted sequence.

**A cell accepted a tenant key of any lower share.** The test was `base_value` to the position, to admit a key that was drawn before a grant and inserted after it. The current share alone would refuse that key, and all earlier
shares would grow with each move for each sequence. `cellshift.issued_range` keeps the latest eight ranges from which values were issued. An older key is refused with `55000`.

## Two outages that the limits had left

**A reload after `TRUNCATE ... RESTART IDENTITY` failed at each attempt** if it needed more than a share, since the rollback restores the old position.

| Option | Result |
|---|---|
| Size a share by the table's row count | By reasoning, each move then takes an eighth of a large `integer` table's range, and the first load into an empty table still fails. |
| Double the share after each rolled back `TRUNCATE` | It needs a non-transactional marker in the fence, and any other error would use up the range. |
| The table's `n_tup_ins` | As I recall PostgreSQL's source, an abort discards the inserts that follow a truncation. Not tried. |
| **The sequence's count of page reads** | It survives the rollback. A share doubles if the calls between two polls would fill it. |

Reloads that succeed in quick succession look the same, so a grant follows only if the share can still grow. They can take a quarter of the range once. The poll takes 0.9 ms for 400 `integer` sequences, twice a second for each cell.

**A `bigint` sequence jumped past 2^31 with 1/16 of that range unused,** beside an undeclared `integer` column. Stopping at 2^31 would be an outage for every application whose column is unrelated.
Shares now shrink as an `integer`'s do, until 1/1024 is left. The early jump had been a cure for such sequences counting as exhausted; exhaustion now ignores the guessed limit instead.
