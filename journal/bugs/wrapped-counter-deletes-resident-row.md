# After a wraparound, a move deleted a resident's row

**Found by** an independent test.

**Symptom.** On a target whose transaction counter had wrapped, a move deleted a resident's `shared` row and its children, or failed and called a healthy row dangling.

**Cause.** A transfer took every row of its range whose `xmin` was its own 32-bit ID for one that it had inserted. A frozen row keeps its `xmin`.

**Fix.** The transaction first asserts that no row which it selects has its ID, and is otherwise repeated with another. [The decision](../rows-of-own-transaction.md) has the options, and the review of the other uses.

**Cost.** 4 to 16% more CPU on the target for a round that replaces parents without a foreign key, and two columns in format version 6.

**Test.** `test/bugs/shared-rows/wrapped-counter-deletes-resident-shared-row.sh` and `test/bugs/references/wrapped-counter-fails-move-on-resident-child.sh`.
