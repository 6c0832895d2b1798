# Declarations replace the tracking of creators

**Problem.** Three known losses and one needless error had one cause: the fence tried to learn which tenant would need an unreferenced `shared` or `immutable` row.
It searched at commit for the rows that `ON CONFLICT` had skipped, deferred the creator of a row that preceded `check_owner`, guessed it from the locks of a transaction without a tenant,
and followed a row between partitions. Each fix had a corner, and one history defeats all of them: the tenant finds a neighbour's row with a `SELECT`, which fires no trigger.

| Option | Result |
|---|---|
| More tracking | It cannot see a read. |
| Copy every immutable row | Right for every history. It costs disk and time, puts other tenants' rows on the target, and fails if the cells have one unique value under two keys. Chosen as the default. |
| Copy only referenced immutable rows | A miss is silent without a foreign key. Chosen as `copy: referenced`, which requires one. |
| Move an unreferenced shared row that has no creator | The same loss, for each neighbour. |
| Refuse such a row | Rejected earlier, because most applications have one. Chosen now, with `unreferenced: stay` to lift it. |

A creator is now only the tenant that a transaction has named before the insertion. The deferred checks, their two unlogged tables, two `BEFORE` triggers and a branch of `check_owner` are gone.
So is the advisory lock that each write of an exporting tenant took, only so that a creator could be guessed.

**The window after the final snapshot.** The tenant reads on the source until the seal. A neighbour's immutable row that commits after the final round's snapshot could be read there, and be absent on the target.
So an insertion into a table with `copy: all` takes the write lock of every exporting tenant. A neighbour's insertion then waits for the pause, and its open transaction delays a cutover.
Taking the lock only at commit would avoid the second cost, but needs a deferred trigger again. That was not built.

**Which shared rows count as unreferenced.** "No referrer" is too narrow: a user whom only its own profile references is in nobody's hands either. "No tenant's referrer" is too wide: an icon that only a neighbour's user references is that neighbour's.
The predicate follows referrers through shared tables until it finds another kind of table, a creator or an assignment. It skips a row that references an owned row, because that row decides, except in a cycle of tables, where it errs towards the refusal.

**Measured,** before and after, with 10,000 rows in one statement, three runs each, PostgreSQL 18 on a loaded machine:

| Insertion | WAL for each row | Time for each row |
|---|---|---|
| Immutable, with a second unique index, no move | 454 to 472 B, then 219 to 221 B | 374 to 435 µs, then 4 to 5 µs |
| The same by the exporting tenant | 616 to 619 B, then 299 to 300 B | 411 to 647 µs, then 43 to 56 µs |
| Shared, without a tenant, no move | 131 B in both | 31 to 36 µs, then 14 to 16 µs |

**What the tests showed.** The scripts about collisions in reverse replication stopped reaching their case: the forward move now gives the target the neighbour's row, so the tenant's own insertion conflicts at once. They now insert it after the seal.

**Not done.** The copy of a whole table is no chunk. It has one stream, no record of its progress and no estimate, and each run compares the table again.
