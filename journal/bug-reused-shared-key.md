# A move took a neighbour's shared row that reused a key

**Found by** a tester of shared rows.

**Symptom.** An exporting tenant deleted a shared row, or changed its key. A neighbour then created a row with that key. The move, or a revert, took it along, and the purge deleted it from the neighbour's cell.

**Cause.** An assignment names a key, and outlives its row. Only a purged tenant's keys were released.

**Fix.** A session that names another tenant, and gives a row such a key, adds a request of the stage `reused` under the assignee's lock, so the seal fails until it is handled. The mover releases the key, unless its tenant references it or has created it again.

**Rejected.** Deleting the assignment in the trigger: without a foreign key, the tenant can still reference the key, and only the mover searches for that. Deleting it with the row: a stale connection could then create the row again on the old cell.

**Cost and limits.** One more round trip for a batch of created rows, which a pause has only if a session without a tenant has created one. A key that is reused between preflight and the start of the export is not noticed, since no trigger reads assignments then.

**Test.** `sharing/reused-shared-key-takes-neighbours-row.sh` and `reused-shared-key-takes-residents-row-in-revert.sh`.

**Still open.** A tester of the fix found that the stale assignment spreads before its release: to a shared row that the new row references, and to its next key. Those requests do not record their origin, so the mover keeps them. No fix has been tried. `reused-shared-key-takes-neighbours-connected-row.sh` and `reused-then-changed-shared-key-takes-neighbours-row.sh` are expected to fail.
