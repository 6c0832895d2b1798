# The cutover's pause

## Where the time goes

`bench/move cutovers` at 2,000 writes/s and 5,000 reads/s, PostgreSQL 18, 32 cores, loopback. Medians of 8 to 12 cutovers, in ms,
while other work used up to eight cores.

| Step | Before | With warm plans | What it is |
|---|---|---|---|
| Prepare | 4.5 | 5.3 | An etcd commit, before the pause |
| Freeze | 8.3 | 7.7 | 5 ms for admitted transactions to reach their first write, then the lock |
| Drain | 19.3 | 19.0 | The longest of: a round of about 60 keys (8 to 19, of which 3 for the snapshot and the marker), the catalog digests (10 to 18), the sequence check (3 to 8). Then a commit. |
| Seal | 4.1 | 2.6 | A commit |
| Commit | 3.2 | 6.6 | An etcd commit; the difference is noise |
| Activate | 4.1 | 3.2 | A commit |

Clients see 15 ms more than the pause. Each of 26 connections has two or three transactions queued, and runs them on backends that
have not yet planned them.

The limit is about 15 round trips, 5 durable commits and the 5 ms wait, or about 12 ms on this machine.

## What helped

- **Plans before the pause.** A new connection compiled and planned each step's PL/pgSQL inside the pause. `warm_cutover_plans` now runs
  the steps for a random key and rolls back.
- **One plan per search path in the fence.** The profile of an idle cell showed `pg_base64_decode`, which only the planning of the bitmap calls.
  journal/fence-cost.md has that defect and its figures.

## Not built at first

| Idea | Why not |
|---|---|
| A DDL counter in an event trigger, instead of the digest | It would make the pause independent of the table count: the digest takes 6.5 ms for 400 tables on an idle cell. But the round is as slow, and cells without a superuser would still need the digest. |
| Sealing while the target's drain record commits | Saves 3 ms. With a lagging target standby, reads would stall for up to 500 ms in each attempt. |
| A round during Prepare and the 5 ms wait | The final round would have a fifth of the keys, but would have to wait for that one. |
| Sending the standby barrier with the seal and the drain record | Saves two to four round trips, which matters from about 2 ms per round trip. |
| No 5 ms wait | A transaction that has only read when the freeze begins cannot be replayed, so its client would get an error. |

## The full stand-in load

With 20,000 reads/s and 15,800 writes/s, the cells, routers and clients use 23 of the 32 cores before any move, and the tenant's write p99 is 21 ms.
In 20 cutovers the median pause was 64 ms and the median write stall 121 ms. After 37 s the machine saturated, and every client,
neighbours included, fell seconds behind. The published figures therefore use a lower load.

## From 30 ms to 20

Three of the ideas above had been rejected one by one, each because another part was as slow. Together they pay. Commit c815d45 against 8eb8028,
alternating on an idle machine, with the first command under "Earlier releases" in figures.md. The later commit also has the fence's shared plans and the router's event loop.

| Median of 15 cutovers, ms | Before | After |
|---|---|---|
| Write stall | 40, 37, 39 | 26, 27, 28 |
| Its maximum | 83, 52, 58 | 43, 40, 44 |
| Read stall | 12, 10, 12 | 10, 12, 11 |
| Pause | 30, 29, 30 | 20, 20, 19 |
| Drain | 14.7, 14.2, 14.7 | 6.6, 7.0, 6.3 |

The parts were timed only with traces in single runs on a busy machine:

| Change | Effect |
|---|---|
| The catalog check reads columns, triggers and constraints only after a plan invalidation. A prepared statement names every table as a `regclass` constant, and its `'now'` changes when it is analyzed again. This needs no superuser. | From 10 to 18 ms, to 2.5 to 3.5 |
| One `to_regclass` per sequence instead of two | From 3 to 8 ms, to 3 to 3.8 |
| A round during Prepare, while routers hold autocommit writes too | The final round has about 11 keys instead of 60, and takes 6 ms |
| Rounds in a loop until the freeze, instead of that one | Dropped. The drain waited 5 ms for the round in flight, and the final round ended after 9.4 ms against 7.6. |
| The final round's marker beside its snapshot; one connection per table | Not timed alone |
| One probe per router waits for the activation | Activate: 2.4, 2.1, 1.8 ms before and 1.5, 1.6, 1.9 after |
| The standby barrier in a pipeline with the drain record and the seal | Two round trips fewer. At 25 ms the freeze took three more, unexplained (separate-machines.md). |

What remains is 5 ms of grace, a final round of cold statements, and four durable commits in a row. Half of the peer's stall would be 13 ms,
and the longest write in a second without any cutover is 9.

## Autovacuum

With one cached plan per table in the fence, the longest write stall in 100 cutovers at the lower load fell from 825 to 91 ms (one run each). On 20 cores a pass
still saturated the machine for 3 s, with 5 to 7 cores in `PlanCacheRelCallback` and its callees: the application's own prepared statements remain.
`autovacuum_naptime = 1s` spread that work, and took the maximum from 577 to 80 ms and the median from 40 to 49 (one run each, on slightly different code).
The published runs use the default. A smaller statement cache in the router was not tried.

Two runs on a host that took 30% of the CPU time had stalls of 3 and 5 s. The benchmark now reports that share, and a control without cutovers.

## A quadratic catch-up

A backlog of more than one spool page is applied in parts, so swapped unique values conflict. The collision check ended in `LIMIT 1`, for which the planner chose
a nested loop without an index: up to 16 s per table, and 41 s for one page. An aggregate gets a join that scales. The benchmark's backlogs had all been below one page.

A hot-key catch-up of 61,000 keys took 1.25 s: 0.38 to resume the session, 0.20 to read the spool, 0.48 to apply and 0.14 to settle. Reusing the catalog and a cheaper parser
took the rate from 59,000 to 70,000 writes/s (on different machines), which is still twice the peer's and not four times. The workload's inserts do not coalesce.
