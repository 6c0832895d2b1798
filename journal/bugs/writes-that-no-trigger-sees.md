# A cutover overtook `nextval` and `REFRESH`

**Found by** the independent checks of the core and of histories.

| How it showed | Cause | Script |
|---|---|---|
| 390 calls succeeded, and 386 rows existed. | The sealed sequence raised 2200H before any trigger, and `WHEN OTHERS` discarded it. | `sequences/exception-handler-hides-sealed-sequence` |
| The same with `nextval` in a column's default, found by the check of recovery. | The function's text did not show the call. Any handler that can catch 2200H now counts as one, unless its function is `IMMUTABLE`. | `sequences/exception-handler-hides-sealed-sequence-of-default` |
| Nine attempts were aborted after the seal. | A transaction that had only called `nextval` was no writer, so nothing held or cancelled it. | `sequences/early-nextval-prevents-cutover` |
| A client's refresh succeeded, and its next read had the old content. | The refresh committed on the old cell. | `materialized-views/view-refresh-commits-on-old-cell` |

**Fix.** While the tenant moves, a router takes its write lock before such a statement, and before a call of a function that has one.
My first version used the transaction's recorded effects, which the extended protocol records after the guard, and the first script still failed.

Two more gaps of the views' check had the same finder. A view that was unpopulated at the gate had no expected version (`materialized-views/view-populated-after-gates-is-unreadable`), and the target's
own refresh under `hide_unowned` removed the tenant (`materialized-views/resident-refresh-removes-tenant-from-view`). The step after the seal now compares both.

**Cost,** not measured. A moving tenant's statements are scanned for calls twice, and the freeze waits for a long refresh.

**Remainder.** A procedure, and SQL that a function builds at run time, are not covered. A refresh that begins on the target between that step and the activation can still omit the tenant.
Frequent refreshes on the source prevent a cutover. `LOCK` does not accept a materialized view, so I found no lock that holds refreshes back without queuing the view's readers.
