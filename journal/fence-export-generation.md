# An exported write without a state query

This continues [fence-cpu.md](fence-cpu.md), and [fence-trigger-size.md](fence-trigger-size.md) continues it.

## Problem

At peak load the move's CPU time is the stall. The goals for write transactions are 1.2 times an unfenced server's CPU time without a move, 1.45 for a
neighbour and 1.7 for the moving tenant. **The second is missed, and by its instructions so is the third.** The moving tenant read its row of `ownership` for every written row, and nobody had
measured the new rule for links, the check for restored cells or global tables.

## Measuring

`go run ./bench/fence -scenario instructions` now does what fence-cpu.md did manually. It copies each subject's data directory in each state of a real move, and runs
callgrind on `postgres --single`, PostgreSQL 18: 500 transactions minus 100, as the application's role, with `cellshift.tenant` set as by a router.

Its counts are higher than the earlier ones, for 915fde8 too. Those ran as a superuser, and the fence now runs as the cell's role, so each function node that
an expression initializes has a privilege check of about 900 instructions. The moving tenant's count now also includes the reservation of its new parent keys.
The unfenced server's count varied from 465 to 469 thousand.

| Thousand instructions per transaction | No move | Neighbour | Moving tenant |
|---|---|---|---|
| 915fde8 | 522 | 780 | 1,019 |
| With the new rule for links, restored cells and global tables | 522 | 781 | 1,021 |
| With the generation, and no sampling of routed writes | 522 | 781 | 934 |
| With one admission function for the usual tables | 525 | 762 | 910 |

So the three features cost a common write nothing: their checks are constants of the plan, or are in other paths.

The record of writes in replica role came later, and does cost: 531, 794 and 1,034 without the changes here, and 534, 776 and 923 with them. During reverse
replication it is 1,045 and 928. Each trigger initializes the call of `record_replica_write`. A separate statement would avoid that, but would run for each row of a bulk statement; it was not built.

Each change by itself was measured by patching one copy of a cell, whose counts are 6 to 13 thousand higher than the scenario's.

| Change | Thousand instructions |
|---|---|
| The generation instead of the query | 1,005 to 950 |
| A write that names its tenant does not initialize `record_unguarded_write` | 950 to 918 |
| One admission function | 792 to 775 for a neighbour, 941 to 918 moving. Without a move it costs 3, for one more argument of a table without foreign keys. |
| The first two, for a direct connection that names no tenant | 1,015 to 968 |
| The first two, under REPEATABLE READ, which keeps the query | 1,156 to 1,149 |

A session that has written 400 tables has 2,032 cached plans and 99.3 MB during a move, and had 2,036 and 99.4 MB. So a vacuum's invalidations visit no more plans than before.

### CPU time

`bench/fence -states idle,neighbour,moving -workloads writes -rounds 5`, through the router, on an idle 32-core machine. The builds alternated, and each figure is the
median of one run's five rounds, as a multiple of the unfenced server's CPU time.

| Writer | Before (3c54de8) | After (6cb251a) | Goal |
|---|---|---|---|
| No move | 1.23, 1.16, 1.20 | 1.21, 1.19, 1.17 | 1.2 |
| Neighbour | 1.57, 1.53, 1.56 | 1.51, 1.52, 1.57 | 1.45 |
| Moving tenant | Not measured | Not measured | 1.7 |

The ranges overlap, so this shows no gain for a neighbour; its 2% of instructions are below the noise. A limit of 75 s per run was too short, and ended all six
runs in the state `moving`. That tenant's gain is therefore known only in instructions, and its 1.98 times the unfenced count makes the goal unlikely to be met.

## The generation

`is_exporting_at(tenant, generation)` is a constant in one cached plan per session. It has a timeline T, a value G of the sequence `export_generation`, and the
tenants that were `exporting` and confirmed on T at that value. A trigger on `ownership` advances the sequence after any update or deletion of an `exporting` row.
A write takes the tenant's lock, then reads the sequence. If the predicate is false, it runs the old query.

**Invariant.** If any version of the predicate lists a tenant, and the sequence still has its G, then no change of that tenant's row has committed since the row was listed.

A change sets the row's xmax, advances the sequence and commits, in that order. A refresh reads G, and then lists the rows whose xmax is 0. If the change advanced
the sequence before G was read, the list omits the old row. Otherwise the sequence has left G before the commit, and never returns to it.

| Case | Why the write is still fenced |
|---|---|
| An outdated plan | The invariant holds for every version of the predicate, so nothing relies on invalidations, and the models need no change. An old version only selects the query. |
| Freeze | The lock is unchanged, and is taken for each row. A write that cannot get it at once waits on the old path. A released freeze changes no row. |
| Seal | It advances the sequence while it holds the lock exclusively. A write that gets the lock later reads the sequence later, and a sequence has no snapshot. |
| Forced seal, revoked duplicate | They take no freeze. A row that is written after their commit sees the new value, as the query saw the new state. |
| Old snapshots | The sequence cannot tell that a snapshot precedes a seal and an unseal, or an activation. REPEATABLE READ and SERIALIZABLE therefore keep the query. |
| Savepoints, prepared transactions | A transaction caches nothing. After a rollback has released the lock, the next row takes it and reads the sequence again. |
| A change that rolls back | The sequence stays advanced, which only selects the query. |
| Crash | The log record that covers a value precedes the commit of the change, and of any predicate with that value. Recovery can only skip values. |
| Failover | The timeline differs from T, so the query decides, and refuses an unconfirmed tenant. A refresh lists only the tenants that the query accepts. |
| Restore | A physical copy has the predicate, the sequence and the rows of one moment. `pg_dump` reads the sequence after its snapshot. `require_confirmed_server` precedes all of this. |

Each of the first six has a test in `export_generation_test.go` or among the older tests of the fence, and so has failover. The crash is an argument only.

The start of an export refreshes the predicate, also of a reverse one, since an activation must not replace a function. The monitor does it every 5 s,
which covers an unseal, a restart and another tenant's seal. The sequence's buffer lock is exclusive, so a tenant's writers meet there briefly for each row.

| Option | Why not |
|---|---|
| A `nextval` in each transition, as in the prototype | Over a dozen statements update that table, and a forgotten one loses writes. It also ended the generation in `warm_cutover_plans`, just before the freeze. |
| A seal that replaces the predicate | An advisory lock processes no invalidations, so an open transaction would keep its plan. |
| Caching the state for a transaction | See fence-cpu.md: a forced seal would go unnoticed. |

## Branches that a write does not take

Of a neighbour's 300 thousand added instructions, about 150 build and check expression states. The shared `admit_write` had one variant for tables with
children and one for those without, and most transactions initialized both. The link columns are now an argument for a table with one key column.

These were measured by deleting code from the generated functions, as upper bounds, and were not built:

| Deleted | Thousand instructions | Why it stays |
|---|---|---|
| The trigger's branches for old snapshots, bulk statements and DELETE | 775 to 730 | Their conditions must still run, so by estimate a third of that is attainable. The prototype put a small statement before them, which added 45% more cached plans. It also looked parents up without the handler for an ancestor's concurrent DDL. |
| The reservation of new parent keys | 775 to 716 | See below. |
| The loop over key columns, and the conversion of the message's kind | 918 to 902 | It needs a second way to build the message, for under 2%. |

## Key zones: a first design

[key-zones.md](key-zones.md) has the one that was built.

While a cell has or expects an import, each insert into a table with children reserves its key, for about 200 thousand instructions. In a prototype, omitting that took a neighbour's
COPY into a parent table from 15.7 times the unfenced duration to 1.5. What follows has no model and no test.

A *zone* is a range of an integer link column in which no import has or may claim a key: the unused part of the cell's own [sequence share](sequence-shares.md).
It is stored in a table, and is a constant in cached plans. A trigger reserves only the keys outside it.

1. **Opening.** Under the lock that a mover takes for its claims, a controller checks that the range has no claim and no row of a fenced tenant, and records the zone. An outdated plan then only reserves too much.
2. **A mover's claim.** Each claiming transaction reads the zone from the table, under that lock. It must not claim a key inside it.
3. **Shrinking.** A mover that meets such a key rolls back, raises the zone's lower bound above it and commits. It then waits for the transactions that have a write lock on
   the table, since only those can keep the old plan, and repeats the claim. The usual collision check now sees every key that was inserted without a reservation.
4. **A restarted mover** cannot know that the wait has ended. So the table has two bounds: the one that triggers use, and the one below which movers may claim, which advances only after the wait.
5. **Reverse replication.** The new owner draws keys from its own share, so the old cell's zone is rarely hit. Keys that the tenant drew on the old cell until the seal are in that
   zone, though. The source must shrink it past them before reverse replication claims one, outside the pause, and with a margin so that it does not shrink for each key.
6. **No skipped lookup.** An exporting tenant draws from the zone too, so a parent key in it says nothing about the owner.

The model needs a writer with an outdated plan, a mover that stops between steps 3 and 4, and a failover that loses the shrink. A neighbour's long transaction delays
step 3, so a final round that meets a key in the zone must abort its attempt. UUID and text keys have no zone.
