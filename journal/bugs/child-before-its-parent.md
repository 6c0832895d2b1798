# A child that the tenant wrote before its parent stayed behind

**Found by** a tester of references.

**Symptom.** Under a `parent` rule without a foreign key, the tenant inserted a child, and its parent in a later transaction. A cutover between them left the child on the source.

**Cause.** A cutover waits for the tenant's rows without an owner, but rows with an absent parent were exempt, since a history row of a deleted parent would never get one.

**Fix.** The fence records such a row of the tenant's session too. The cutover waits while its parent is absent and not in `cellshift.deleted_key`. Every cell now fills that table, not only one that a tenant has left. That also admits a history row whose parent was deleted before the cell's first move.

**What failed.** With the existing guard on every deletion, a session cached six plans for each such table instead of two. The usual tables now share one function. A tester of the fix found that it also waited for a link with `dangling: true`, which is now exempt (`declared-dangling-parent-prevents-cutover.sh`).

**Cost and limits.** In three runs that deleted 5,000 such parents on a loaded machine, with the unshared guard, a row took 32 to 49 µs, against 18 to 19 µs. A row whose parent never arrives, or was deleted on another cell or over a day ago, delays the cutover or revert until the operator deletes or declares it. A history row still stays.

**Test.** `references/child-written-before-its-parent-stays-behind.sh` and `references/history-row-of-parent-deleted-before-move-is-refused.sh`.

**A child from before the move,** found by a later tester, had no record. The fence now records it for an active tenant too. That record expires after a day, since no mover deletes it; such a row then counts as an orphan. The test is `child-written-before-move-and-parent-stays-behind.sh`.
