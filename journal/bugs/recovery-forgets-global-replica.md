# A recovery of the authority made the home forget a replica

- Found by: the independent check of the operator's tools.
- Symptom: between `cell add` of the home and of a replica, a global key was deleted and inserted again without a wait. A tenant of the replica referenced the old row, and the late deletion's cascade removed that acknowledged reference.
- Cause: the home's monitor deleted the record of every replica that the authority did not list, and a new authority lists only some.
- Fix: it keeps a replica that is in `cellshift.known_cell`, which only `cell remove` deletes.
- Cost: a deleted key cannot be inserted again until the missing cell is added. For one that is gone for good, `cell list` prints the statement that ends the wait.
- Regression, found by the independent check of this fix: a home that was stopped during `cell remove`, or restored to an earlier time, waited for the removed cell forever. That had wrongly been accepted as a cost. The authority now records each removal, and the home's monitor repeats it (`global-tables/removed-cell-blocks-reinsertion-of-global-key`).
- Test: `global-tables/recovery-without-backup-loses-reference-to-reinserted-key`.
