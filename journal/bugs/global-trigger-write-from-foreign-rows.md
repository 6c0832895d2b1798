# A global deletion's trigger lost a write that it had derived from rows of another cell

- Found by: the independent checks of the scopes of global deletions.
- Symptom: tenant 1 had left a cell. There, the trigger of a deleted user credited it for a row of tenant 2, or of a `local` table with a computed name. The owner lacked that row, so it made no such write, and nothing reported that.
- Cause: the fence took every write of a deleted global row's trigger for one that the owner repeats, unless the trigger's source named a local table.
- Fix, in two parts:
  - The cells that a tenant has left, and its owner, record those writes. The controllers pair them once every replica has the deletion. A write without a partner stays in `cellshift.global_trigger_write`, and is the cell's error until an operator deletes it.
  - The home compares the session's scan counts of the local tables before and after the triggers, and refuses the deletion if one that writes a tenants' table has read one.
- Tests: `global-tables/trigger-that-reads-other-tenant-loses-write`, `global-tables/computed-local-read-loses-write-on-replica` and `internal/feature/global/write_comparison_test.go`.
- Cost: if a global deletion can fire an application's trigger, each write of an owned table evaluates one more `WHEN` clause. While such writes occur, the coordinator opens a session on every cell every 5 s.
  An old copy that lags can cause a conflict that needs no action.

## What failed

| Option | Why not |
|---|---|
| Refuse the write if the trigger has read an owned table | Locks and statistics name the table, not the tenant. An ordinary counter trigger reads `member`, and the refusal would stop a replica. |
| Apply the unmatched write on the owner | A lagging copy also makes writes that the owner rightly omits, such as a decrement for a member who has left since. |
| Compare keys and values | Sequences, clocks and `current_user` differ between cells, so every audit row would be a conflict. |
| Compare an updated value if both cells began with an equal row, and only deterministic triggers name its column | Built and undone. It reported `global-tables/trigger-write-with-other-text-value-is-not-reported`. But the check of that fix showed that the other rows which a trigger reads lag on an old copy. An ordinary recomputed column was then a conflict, whose remedy would store the stale value (`global-tables/lagging-copy-causes-false-trigger-conflict`). |
| Record on a move's target too | The tenant never had those neighbours, so nothing is lost there, and a partial copy would cause false conflicts. |

## Still open

- The write is kept, not applied.
- The comparison has the numbers of inserted and deleted rows, and each updated column with its numeric difference. It misses a write that the owner makes with another value, or to another row of that table.
- After the purge, an `UPDATE` matches no row, so nothing is recorded. That is so for any statement that joins two tenants on different cells.

## Regressions that a tester found

| Symptom | Cause | Fix | Test in `sharing/` |
|---|---|---|---|
| `SET updated_at = now()` for two deleted users was a conflict. | The exempt copy skipped both writes, so both changed the column. On the owner only the first did. | Assignments to one old row count once, and one of a value that the owner's updated row already had is no conflict. | `idempotent-deletion-trigger-reports-conflict` |
| The home blamed a dynamic trigger for another trigger's read of a local setting. | Scans are counted around all triggers. | Tables that a trigger reads by name are not counted. The list of relations is built once per transaction. | `unrelated-local-read-refuses-global-deletion` |
| After that, a trigger that no deletion fires hid a computed read. | Every trigger's names counted. | Only those of global deletions and referential actions do. | `unrelated-trigger-hides-computed-local-read` |
