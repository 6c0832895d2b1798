# A shared row without a creator stays on the source

Superseded by [declarations](../declarations-for-shared-rows.md), which close the cases that this entry leaves open.

**Found by** the independent check of the documented limits.

**Symptom.** A `shared` or `immutable` row precedes `cell add`, and nothing references it. The tenant's first reference after its move fails on the foreign key.

**Why it is not fixed.** Take two histories that are equal up to the cutover. In one the moved tenant then references the row, and in the other a neighbour does. A plain shared row is writable on one cell, so whichever cell gets it, one history fails.

| Option | Result |
|---|---|
| Move it | The same failure for each of the thousands of neighbours, instead of for one tenant. |
| Refuse the move | Every application with a user who has no membership is refused. Unlike a row without an owner, such a row is what `shared` declares to be normal. |
| Copy it, for an immutable row | A purge leaves a tenant's immutable rows without a reference or a creator, so each later move would copy those of all departed tenants, and nothing may delete them. Keys from before `cell add` can also name another row on the target. |
| Fetch it at the first reference | A read by its key comes first, and fires no trigger. |

**The attempt.** The first and the third were built together, and undone: the scan recorded the moving tenant as the creator of each unreferenced row without one. The script then passed, and two variants of it failed.

| Variant | Result |
|---|---|
| Tenant 2, which stays, references the rows | Its reference to the plain row got 40001. The immutable one worked. |
| The target has another immutable row with that key | The move failed for a row that no tenant used. |

The immutable half alone would also leave other tenants' contents on every target for good, because nothing may delete them.

**Test.** `shared-rows/shared-row-without-creator-stays-behind.sh` is expected to fail.
