# Connection shares

## Problem

Each router sized its pools alone. In the stand-in, 200 routers held 1,133 and 1,166 of the cells' 1,200 connections, and the mover could not connect.
Beside its pools, a router kept one connection per role for the catalog, one per role and host for the server's role, and four for standby barriers.

## Where the accounts live

| Option | Result |
|---|---|
| One etcd record per cell, which any controller updates | Rejected on paper. It is linearizable and needs no coordinator, but every change of demand rewrites about 12 KB, on the log that also commits cutovers. |
| Advisory locks in the cell as slots | Rejected on paper. Taking one needs the connection, and a hand-over releases them. |
| A stream or a long poll for grants | Rejected on paper. The API client probes a silent call every 100 ms. |
| **The coordinator's memory, a poll twice per second, and an unassigned sixteenth for urgent demand** | Chosen. A successor freezes the shares for 1.5 s, and reads silent routers from a copy in etcd. |

A heartbeat cannot tell a dead router from one that is cut off and keeps its share. The cell can: routers report their backends' process IDs, and a silent router's
shares stay reserved while one of them exists. A cut-off router therefore closes no idle connection. One that had none is taken for dead, and counts as a direct client if it connects later.

## Runs

`bench/move standin` with 200 routers, 400 tables and `max_connections` 600, but 100 MB, 1,800 writes/s and 3,000 reads/s. The machine had a load average of 60 to 190 from other work,
so only the counts mean anything. Each row is one run.

| Version | Most connections: source, target | New sessions on the source, without a move | Catalog digests on the source | Failed requests |
|---|---|---|---|---|
| Demand is the peak of active and waiting requests over 5 s | 486, 498 | 4 per second | Not counted | 0 |
| Waiters count after 10 ms, or 50 ms per second in all; the peak lasts 15 s | 500, 507 | 0.3 per second | 9,354 in about 50 s, of 2.3 ms each: the cell's most expensive statement | 0 |
| The coordinator reads the digest, and routers compare its hash | | | | The clients' first logins exceeded 3 s, at a load average of 110 |
| The first read of the catalog keeps its backend | 504, 483 | Not steady; the first 203 backends took 243 sessions instead of two each | Not among the seven most expensive | 179 timeouts, at a load average of 190 |

In the second run the routers had a proportional set size of 15 MB each, and the backends of 14 MB.

In the last run the tenant's hot rows queued on the starved source. Their waiters held whole shares, so the source's neighbours fell 19 s behind too, while 320 backends of
other routers were idle. All 470 connections were assigned, presumably because every router's long use of the last 30 s still had priority. It now lasts 2 to 4 s; that change was not measured.
A share of two or three cannot isolate tenants from each other. Only more connections can, and the controllers move them within a round trip while some are unassigned.

## A saturated cell

In an overloaded stand-in the source opened 27 backends a second, by `pg_stat_database.sessions`. Every request was long, so every router's minimum demand exceeded its share, and as a peak of 2 to 4 s it
fluctuated between 2 and 4. Each dip moved a connection to another router. A new backend fills its caches for every table again, so the churn added load where there was none to spare.

Taking a connection that its router has a demand for now has an allowance per cell: half of the budget at once, then one a second. A router's first connection and a reduced budget are exempt.
Hysteresis on each router's minimum demand was rejected on paper: any window still allows one move per router and window, so the rate grows with the routers.
`TestSaturatedCellKeepsItsBackends` bounds the new backends in a simulation, and fails without the allowance.

## Wrong guesses

- The first allocation let unused shares keep the half of the spare part that is meant for warm backends. A unit test showed idle routers with two connections beside a busy one with unmet demand.
- A login check within the share would replace a prepared backend just before the cutover. It stays outside, and the routers spread it over up to 1 s.

## Recovery and the mover

- A recovery tries a new connection first, and the controller's standing session only after 53300. The other order would wait for a primary that hangs.
- The standing session cancels a statement at a timeout instead of closing, because a client would take its slot.
- With 20 free connections of 100, one move with the smallest pools peaked at 21 and 20 sessions, mostly idle ones of eight separate pools. One session per kind of check, and none
  reserved for sequences, gives 16 on the source and 18 on the target.
