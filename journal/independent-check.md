# An independent check of the promises

The workload, its checker and the product were written together, so they can share a wrong
assumption. `test/promises` has its own client and history check, written by a model that had
written none of the product. `test/fieldfailures` has directed cases. The product's code was read
to choose those cases; expected results come from the documents.

## Promises and results

| Promise | Document | Check | Result |
|---|---|---|---|
| An acknowledged write is on the owner exactly once | guarantees 1 | Each write increments a counter and appends an entry with no unique request ID. Entries are matched with requests, and numbered without gaps. | Held |
| A refused write was not applied (any ERROR, 08006, FATAL 40001) | guarantees 2, router | No entry for it | Held |
| One cell at a time accepts writes, also from direct connections | guarantees 2 | Unguarded writers on both cells. Ordered by server time, the cells that wrote a tenant's entries equal its sequence of routes. | Held |
| A write waits up to 5 s, then gets 40001 | guarantees 2 | Source sealed, mover and controller suspended | Refused after 4.96 s and 4.97 s |
| Reads never go back, also on standbys and across clients | guarantees 3, router | Each counter is linearizable in real time | Held |
| A read sees whole, committed transactions | router | The counter equals its entry count, and its value survives | Held |
| Routers return only documented errors | router | Any other SQLSTATE, or a read without its row, is a violation | Held |
| Other tenants are unaffected | guarantees 4 | No error for them while movers and controllers fail. Their latency is not checked. | Held |
| Abort and purge leave the tenant writable, and no copy | guarantees 4 | Rows of each cell after each one | Held |
| Recovery needs no operator | operations | Every operation finishes after its fault. Killed processes are restarted. | Held |
| A cutover follows verification | guarantees 4 | `test/fieldfailures` | **Broken three ways; fixed** |

Three tenants move at once, one in the opposite direction, through abort, move, revert and purge.
Each operation gets a fault while a mover is at a failpoint: a killed or suspended mover, controller
leader or router, a lost quorum, a crashed cell, or a failover of either cell to a synchronous standby.
Partitions, power loss and asynchronous failover under load are left to `test/faults`.

| Code | Runs | Cutovers | Requests | Violations | Longest request |
|---|---|---|---|---|---|
| Commit 6c69689, `-race` | Seed 1 on PostgreSQL 18, seed 8 on 15 | 60 | 101,066 | 0 | 2.7 s |
| Before the last two fixes below | Seeds 2 to 7 | 180 | 254,906 | 0 | 2.9 s |

The faults last 2.5 s. The machine had 32 cores and a load average of 60 to 150. To repeat the check:

```sh
go test -race -v ./test/promises -seed 1 -cycles 1
```

## Defects found

The histories found none. All came from asking what can change a row's meaning without a logged key.

| Defect | Fix |
|---|---|
| Swapping two enum labels, or replacing a composite type's attribute, did not void verification. The move committed with other values than the source's. | A table's fingerprint covers its user-defined types, at any depth. |
| A foreign key to a `shared` table that was added during a move never got its rows, since references were checked only when a row was written. | Such keys are in the fingerprint, and verifying a chunk from an earlier session checks its references. |
| A changed owner rule left rows that no rule selected on the target, as a stale copy of another tenant's data. | `tenancy apply` refuses it while a cell holds a copy. Repair is impossible: the old rule is the only record of which rows were copied. |
| A move that started within a second of a migration failed on the outdated fence. | It waits for the controllers' repair. |

Two limits remain, and are in docs/tenancy.md. A row that passes between two tenants which are both
being copied to one cell can fail a move with a collision; retrying instead would livelock when two
rows are exchanged. A `shared` row that a cell already has is not updated, even by a revert.

## Wrong guesses

- The first enum test ran the migration between ordinary rounds, and passed. Running it just before
  the freeze, where the final round copies a row before the catalog check ends the attempt, made it fail.
- A test waited for `pg_stat_replication.reply_time` to advance. The mover sends no client time, so
  it now waits for the slot's position.

## Differences from the reported fixes

- With its mover dead, a move loses its slot at the WAL budget but is not marked failed. A later mover repairs the gap.
- A difference that verification finds is reported and repaired. It fails the move only if it recurs.
- No minor version is refused for the publication race, because the publication is empty.

A transaction of a million rows gave the mover a peak RSS of 226 MiB if it was the tenant's, and 47 MiB if a neighbour's (one run each).

## Second check: remap, throttling, standby faults and dangling rows

A second model, which had also written none of the product, added two scenarios. Each tenant has 3,200 more rows, in 64 KiB
chunks, and each write also updates one of them and replaces its child. At the end every row must match the history.

| Promise | Scenario | Result |
|---|---|---|
| Remap keeps all four promises and every reference, and shifts only a moved tenant's IDs | Three remaps, one in the opposite direction, with killed movers and controllers, crashes and failovers | Held |
| Throttled moves finish | Three moves, each reporting the throttle for a lagging standby; then a round of 4 s | Held; a raised limit applied late |
| Standby reads never go back | Paused replay, crashed or suspended standbys, a suspended primary | Held |
| A move deletes only the tenant's rows | Directed cases in `test/collisions` | **Broken five ways; fixed** |

| Commit, with `-race` | Seeds on PostgreSQL 15 | On 18 | Cutovers | Requests | Violations | Longest request |
|---|---|---|---|---|---|---|
| c2f082b | 8, 9 | 10, 12 | 252 | 437,199 | 0 | 3.9 s |
| 01b16a3 | 1 to 4 | 1, 5 to 7 | 504 | 859,241 | 0 | 10.8 s |

The load average was about 100 on 32 cores. The longest request is recorded, not checked, and the faults include cell failovers.
At 01b16a3, a write during an undecided cutover was refused after 4.97 to 5.10 s, as its client timed it (8 runs).
At 8788cd1, seed 11 also passed with `GOMAXPROCS=1`, where the router yields before each send.

### Dangling rows

Under a `parent` rule without a foreign key, a row on the target can name a missing parent. If the moving tenant has that key,
the row becomes the tenant's, and a repair or an abort deletes it. Only preflight looked for such rows. Every case below lost
the row: both one with no owner, and one that a fallback column gave to a neighbour.

| Case | Now |
|---|---|
| The row is inserted after preflight, before its parent is copied | A transfer looks up each parent key that it first inserts or records, and fails the move. |
| The row is older, and the tenant creates the parent during the move | The same. |
| The row is inserted after the tenant has deleted the parent, whose key stays in `detached_parent` | The fence resolves a recorded key to the importing tenant, and refuses the write. |
| The row is uncommitted while the mover brings its parent | Neither transaction sees the other. Fixed later: [key claims](key-claims.md). |
| The neighbour reuses a key that the tenant has deleted, then deletes that parent and keeps the child | No trigger fires for the child. The same. |

Two designs for the open cases were considered and not built. A lock on the key, taken by both sides, lets a neighbour's long
transaction block rounds and misses old snapshots. A marker that the fence commits with each dangling row has no race, but every
delete would have to exclude the marked rows and their descendants. The cost of the two new lookups was not measured. Links with a
validated, non-deferrable foreign key run neither.

### A raised rate limit

The throttled scenario first took 178 s. Its limit of 1 kB/s had been lifted, but streams still waited 100 s for the bytes that they
had reserved at that rate. A wait now covers at most one second's bytes, and the scenario takes 46 s.

## Third check: shared plans, the event loop, the shorter pause and batches

| Check | Commit | Extent | Result |
|---|---|---|---|
| `test/promises -race`, odd seeds on PostgreSQL 18 and even ones on 15 | 8eb8028 | Seeds 21 to 26: 378 cutovers, 724,979 requests, the longest 3.2 s | Held |
| The same | 13110b3 | Seeds 27 and 28: 126 cutovers, 234,200 requests, the longest 2.9 s | Held |
| `TestRandomKeyRaces -race-seeds 40` | 8eb8028 | 80 moves, of which 77 failed and 3 were aborted; 2,590 commits of neighbours | No row lost or left |
| Old and new row images: locked, logged, and refused after the seal | 8eb8028 | 144 statements, 5 sequences of column types, with and without event triggers. The test keeps 2 sequences. | Held |
| Upgrade from c815d45 under direct writes | 8eb8028 | 6,681 attempts, with and without superuser | Held |
| A mover killed after a batch's copy, and around its verification | 8eb8028 | 31 tables, 3 failpoints | Equal rows, no mismatch |
| Unlogged changes to similar values, after Prepare | 8eb8028 | 20 pairs of values | The attempt aborted, and all were repaired |
| Blocked clients on one worker; a suspended cell with 160 clients | 8eb8028 | 9 kinds of client | A neighbour's longest query took 69 ms; 469 ms, on a busy machine |
| A tenant registered as foreign while the upgrade replaces the functions | 13110b3 | 5 runs | **Its write was accepted in 3; fixed** |

In the last case the old `add_to_filter` waits for the filter's lock, and then sets a bit of the old layout in the new filter.
The tenant is unfenced until the next installation. Dropping the old `get_filter_index` makes that call fail, and all 5 runs passed.
`begin_export` was the first guess, but passed: the upgrade retries instead of committing ahead of it.

## Fourth check: after the last fixes

At ca14e63, each run once on its own 8-core virtual machine, with even seeds on PostgreSQL 15 and odd ones on 18:

- `test/promises -race`, seeds 140 and 141: 126 cutovers, 282,838 requests, the longest 2.7 s. No violation or data race.
- `test/faults -run Random -long -cutovers=60 -clusters=2`, seeds 142 and 143: 120 steps, 148 faults, 136 cutovers, 1,321,337 operations. No violation.
- `taskset -c 0,1 cellshift demo` passed three times on 18, with write pauses of 26, 29 and 36 ms and slowest writes of 245, 271 and 230 ms.
