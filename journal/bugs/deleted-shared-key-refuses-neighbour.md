# A shared key that a moved tenant had deleted stayed refused on its old cell

**Found by** a tester of shared rows.

**Symptom.** A neighbour's insert of that key got `40001` until the purge, although no cell had the row.

**Cause.** The assignment outlived the copy's row, and was released only for an exporting or purged tenant.

**Fix.** A session that names another tenant also takes the key from a sealed or importing one. The insert proves that the copy has no such row, so a deferrable key is excluded. So is an adopted row, which an abort restores.

**Cost.** If the moved tenant uses the key again, its replication fails with a collision, as for any other key.

**Test.** `shared-rows/deleted-shared-key-refuses-neighbour.sh`.
