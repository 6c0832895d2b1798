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

## Not built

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
