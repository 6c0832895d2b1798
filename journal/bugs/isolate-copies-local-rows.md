# An isolated cell got the wrong rows of `local` tables

**Found by** the independent checks of the documented limits and of the core.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| A resident's pending job existed twice. | Every `local` row of the target was copied. | A row stays only if the source has an equal one. Migration tools' tables stay whole, since their rows have each cell's own times. | `isolation/isolate-duplicates-pending-local-jobs` |
| The new database violated a foreign key. | An omitted row's children were copied. | Orphans are deleted until none is left. | `isolation/isolate-copies-orphans-of-local-tables` |
| A sequence began at 1 again. | `pg_sequences` shows NULL after `RESTART` or `setval(..., false)`. | The sequence itself is read. | `isolation/isolate-resets-restarted-sequence` |
| The command failed on an old row. | A `NOT VALID` check applies to a COPY. | It is added after the rows. | `isolation/isolate-fails-on-not-valid-constraint` |

**Rejected.** Comparing keys alone keeps a job whose ID both cells have issued. Copying no `local` row loses the seeds.

**Cost.** The source's `local` tables are read once. A seed that differs between the cells, as by a timestamp, is absent from the new one.

**That first fix was a guess, and the independent check of recovery broke it four ways** (`operator/isolate-*`). It emptied the history of a migration tool that was not on the list, whose next run multiplied
prices by 100. It dropped seeds with their own timestamps, and the `reference` rows below them. Its DELETE reached a foreign partition, and so emptied the target's remote archive. `to_jsonb` failed on `\u0000`.
Rows that differ now refuse the move until `on_isolate` decides, only stored partitions are touched, and the digest is of the row's text. The cost is one edit of the tenancy file.
