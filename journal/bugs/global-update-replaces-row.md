# A replica applied an update as DELETE and INSERT, and deletions first

- Found by: the independent check of shared and global tables.
- Symptoms: a locking read missed a row that was being updated. A column that only the replica had during a migration returned to its default. A `BEFORE DELETE` trigger read an outdated `OLD`, so a cascade deleted rows that the trigger had to reassign. Two rows that exchanged a unique generated value, and a deletion across two owners' tables, stopped the replica.
- Cause: the replicator avoided ordering problems by deleting every changed row before it inserted any, and knew only the deleted row's key.
- Fix: rows are updated in place. A page that violates a unique index is bisected, and its refused rows are retried. Only a cycle is replaced, with all of the replica's columns and under an `EXCLUSIVE` table lock.
  If a table has a deletion trigger, or the tables have several owners, the replica first writes the deleted rows' last versions and the batch's other rows, and then repeats the home's statements in order, each as its table's owner.
- Cost: a savepoint for each page. An exchange of unique values waits for the transactions that have locked a row of the table, and delays new ones by up to 3 s at a time. Tables with deletion triggers apply one statement for each of the home's.
- Limit: a trigger sees other global rows as of the batch's end, not as of the deletion.
- Tests: `global-tables/locking-read-misses-global-row`, `migration-resets-replica-column-to-default`, `delete-trigger-sees-outdated-global-row`, `generated-unique-column-stops-global-replica`, `deletion-across-table-owners-stops-global-replica`.
