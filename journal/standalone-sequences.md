# Sequences that no column uses

## Problem

`cell add` gave shares to every sequence. An application that numbers each tenant's tickets from a sequence of its own
got ticket 67,108,868 after ticket 2, also for a tenant that never moved. A move did not carry such a sequence, and the
remedy that it printed, `allowed_differences`, let the tenant arrive without it. The catalog cannot tell such a counter from
a generator of primary keys that a trigger or a client calls, so the tenancy file has to say: `key`, `tenant` or `local`.

`OWNED BY` does not decide it either. A counter can be owned by a column only so that it is dropped with the table, and both
the shares and the event trigger for new tables had treated that as a use.

## Carrying the position

`nextval` passes no fence and has no change log.

| Option | Result |
|---|---|
| Read it in the drain | Not built. It covers every committed row, but not a number that a client draws in one transaction and stores in the next. |
| Lock the sequence with the freeze | Not built. A BEFORE trigger calls `nextval` and then waits for the freeze, holding the sequence's lock; in the other order, a writer holds the tenant's lock and waits for the sequence. |
| Read it after the seal, with no lock | Built first. The test with `SELECT nextval(...) FROM pg_sleep(0.02)` among its writers failed: a statement that is admitted before the seal can call `nextval` after the read. |
| Exhaust the source's in the seal | Not built. Every path that unseals would have to restore it, and `setval` cannot be rolled back. |
| **Lock and read after the seal, exhaust after the activation** | The waiting writers have been refused by then, so the lock is free. An abort needs only a rollback, and a dead mover nothing. |

The router also treats a `SELECT nextval` outside a transaction block as a locking read, for which a freeze waits 100 ms. So only a longer
statement, or one that hides the call in a function, meets the exhausted sequence.

The position is copied exactly, not only forwards: an application may restart a counter, and the old cell's is at its maximum.
That left the source's sequence usable if the mover stopped between the commit and the activation. It is [now exhausted before the commit](independent-check-resources.md#sequences).

`tenancy infer` only suggests `tenant`. A number in a name can be a project's key that happens to equal a tenant's.

## Showing the jumps

`PlanJumps` runs the allocator on copies of the ledger and the positions. It reads the tables, so `cell add` runs it as the cell's role, which
it creates and drops again. It is a call of its own, not a flag of `AddCell`, which an older controller would ignore.
