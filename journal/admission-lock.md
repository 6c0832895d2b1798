# One guard per transaction: the admission lock

**Problem.** Every statement of a transaction and its `COMMIT` had a guard of 22,000 instructions, although almost no tenant is moving. That was 96,000 of a write transaction's 602,000.
The plan was to register each router's backends with the cell, and to terminate those of a router that does not acknowledge a move.

| Option | Result |
|---|---|
| Register backends, and acknowledge per router ([built once](router-read-guard.md#two-designs)) | A paused router loses its neighbours' transactions too, because the cell does not know whose they are. It also removes the first guard, but only while a backend keeps its tenant: otherwise a Bind must assign the tenant anyway, and the test in it costs 3,700 instructions. |
| The same for later guards only | Needs no wait for requests in flight, and still terminates neighbours. |
| A lock on one of 16 empty tables, chosen by the tenant's hash | Cheaper than an advisory lock, but a sixteenth of the neighbours share it. |
| A lock per transaction and tenant, whose holders a seal terminates | Rejected earlier, because a reader that is open across the flip can commit today. |
| **That lock, only while the tenant is active, and a record that exempts a backend** | Chosen. Only transactions from before the export can hold it at a cutover, so there is usually nothing to do. No router polls or registers, and no neighbour is affected. |

The router writes the record on another connection, because a running statement can take no further lock. A record names a backend for good, by process ID and start time.
One that named a transaction or a generation could arrive late, and exempt a later transaction. The price is that the backend keeps its guards until the next hand-over replaces it.

## What the model and the reading of the code found

- An advisory lock processes no invalidations, so the guard's plan could be older than its lock. A relation in the guard's text does not suffice, since `Parse` can already have locked it in the same transaction.
  The domain therefore calls `pg_relation_is_updatable`, as later guards do.
- A forced seal revokes the admissions in its own transaction, so it must hold the lock exclusively until its commit. It therefore terminates recorded backends too.
- A prepared transaction keeps the lock, even across a restart. A forced seal proceeds without the exclusive lock then, and searches again after its commit.

## Cost

`bench/fence/guard_forms.py` on PostgreSQL 18, in instructions added to a read of 40,100:

| First guard | Without the lock | With it |
|---|---|---|
| The backend keeps its tenant | 7,700 | 22,500 |
| A new tenant | 20,800 | 32,200 with one domain for both; the router uses two, which was not counted |

Each later statement and `COMMIT` saves 22,300, so a block with one statement still gains. `test/budgets` counts a prepared transaction of a read and two writes: 354,000 before and 300,000 after.

Most of a domain's cost is the compilation of its check for each Bind, about 1,500 instructions per function. One setting instead of two would save 4,600, and an empty statement 3,700, but that cannot test the generation.
An autocommit statement has no later guard, and is unchanged.

## End to end

`go run ./bench/fence -scenario drivers -states idle -rounds 5 -transactions 3000`, with 400 tables, on 4 cores of a machine at a load average of about 70. The figures are the primary's CPU time
divided by that of an unfenced server behind PgBouncer, as median and range. The noise exceeds this change's gain, so they show only that **the goals are missed**.

| Prepared statements | 10 reads per write (goal 1.05) | Writes only (goal 1.15) |
|---|---|---|
| One tenant | 1.09 (0.83–1.21) | 1.28 (0.77–1.50) |
| A new tenant for each request | 1.32 (1.21–1.68) | 1.40 (0.98–1.65) |

What remains is the first guard of each autocommit statement, the tenant's assignment, the write fence, and 0.033 cores for the controllers' checks.
A comparison of the commits before and after this change on an idle 32-core machine had too short a timeout. Only one of its 24 runs ended: 1.05 (1.01–1.12) for one tenant at 10 reads per write, with the lock.
