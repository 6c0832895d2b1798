# An old copy on the home refused a global deletion

- Found by: the independent check of shared and global tables.
- Symptom: `DELETE FROM users` failed with 40001 until the purge, if its cascade fired a trigger that updated a counter of a tenant that had left the home.
- Cause: the fence admitted a trigger's write to a fenced copy only in a replicator's session.
- Fix: it also admits a trigger's write within the client's statement that deletes a referenced global row. The tenant's owner repeats that deletion with its triggers.
- Rejected: admitting the whole transaction, in which a later write to the old copy would be acknowledged and lost.
- Cost: such a write voids the copy's verification, as it does on a replica.
- Test: `sharing/old-copy-on-home-refuses-global-writes`, and `TestCellsEqualTheModel`.
