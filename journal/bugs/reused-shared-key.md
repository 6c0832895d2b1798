# A move took a neighbour's shared row that reused a key

**Found by** a tester of shared rows.

**Symptom.** An exporting tenant deleted a shared row, or changed its key. A neighbour then created a row with that key. The move, or a revert, took it along, and the purge deleted it from the neighbour's cell.

**Cause.** Assignments, requests and creator records name a key, and outlive their row.

**The first fix, replaced.** The trigger only asked the mover to release the key. Until then the stale assignment spread, to a row that the new one referenced and to its next key. It also missed sessions without a tenant, and the time before the export.

**Fix.** Each kind of record now ends when another row gets its key.

| Record | End |
|---|---|
| An assignment | The trigger of the new row deletes it, in any session, and requests the key for the former assignee. A change of key assigns the new key at once; two in a row had left the tenant's own row behind. |
| A request | The mover keeps a new assignment only if the row is the tenant's creation, or tied to a confirmed row. It checks that when it assigns the key, and again after its wait. |
| An assignment of preflight | It has the `xmin` of its snapshot. The export's first scan drops it if the row was written later, and requests what the tenant needs. |
| A creator record, as after `TRUNCATE` | A row without a creator gets a newer record without a tenant. |

**Rejected.** Deleting the assignment with its row: the key of an absent row is assigned too, and `TRUNCATE` has no row trigger. A check by the mover alone: two new rows that reference each other confirm each other.

**Wrong guess.** I took the tenant's write lock as proof that a transaction without a tenant had written its rows. An orphan or a reference takes it too, and so gave a neighbour's row to the moving tenant. Writes now take a lock of their own. A SERIALIZABLE predicate lock also counted as DDL there, which left the row without a creator.

**Cost.** A lookup for each insert without a tenant, and one more search of the referrers for each new assignment, in the same round trip. Rows that change between preflight and the export are assigned twice. An unreferenced row that a session without a tenant truncates and loads again has no creator, and stays.

**Test.** `sharing/reused-*.sh`, and `internal/cell/fence/reused_keys_test.go`.

**Two more symptoms,** found by a tester of the earlier code. If the tenant that reused the key was moving too, its row stayed behind, or its move failed, until the other move's next round (`reused-shared-key-of-paused-move-*.sh`).

**A regression, fixed.** Only a write without a tenant took the new lock, so `check_owner`, a write and `RESET ALL` left an earlier row without a creator. Every write of a moving tenant takes it now (`reset-all-loses-creator-of-shared-row.sh`).
