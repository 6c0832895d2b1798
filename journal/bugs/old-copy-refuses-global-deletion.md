# The triggers of a global deletion met a tenant's copy

- Found by: the independent check of shared and global tables, and the model in `test/global`.

| Symptom | Cause |
|---|---|
| On a replica, a cascade deleted a `local` row, and its trigger's credit went to a departed tenant's old copy. | The fence admitted every write of the replicator's session. |
| On the home, `DELETE FROM users` failed with 40001 until the purge if a trigger updated a departed tenant's counter. | The fence admitted no trigger's write there. |
| A move never cut over while deletions ran a trigger that wrote the tenant's rows. | Only referential actions skipped the copy, so each deletion voided its verification. |

All three judged a write by its session. What matters is whether the tenant's owner makes the same write, and that depends on the row for which the trigger runs.

- Fix: two triggers enclose the application's, and record that row's tenant for their trigger depth. On every cell, a copy accepts the writes of a deleted global row's triggers and of its own rows' triggers, and no others.
  An exempt copy skips the former. No such write may change a row's tenant. A refusal would stop a replica, and after the purge the write would match no row, so the home refuses the deletion if a trigger's source shows that it writes tenants' rows from local ones.
- Tests: `global-tables/trigger-of-local-cascade-reaches-old-copy-on-replica`, `old-copy-on-home-refuses-global-writes` and `trigger-of-global-deletions-prevents-cutover`; `internal/feature/global/scope_test.go`; the model, which merges users during moves again.
- Cost: with global tables, an owned table with triggers evaluates two or three more `WHEN` clauses. A table that a deletion's trigger writes has a `BEFORE` trigger, so its updates lock the row.
  A replica stops until the purge or abort if a trigger on one tenant's row writes another's copy.

## What failed

| Option | Why not |
|---|---|
| Admit every trigger's write within the client's deleting statement. This was built and undone. | It lost two writes. `statement_timestamp()` is the same for a whole function call, and the owner lacks a cascaded `local` row. `global-tables/write-after-global-deletion-reaches-old-copy` and `trigger-of-local-cascade-reaches-old-copy` show them. |
| Skip the actions on a sealed copy | An unseal makes that copy the owner again. Without reverse replication it would violate its foreign keys until the purge, and a dump would not restore. |
| Read the calling trigger from `PG_CONTEXT` | It names the function, but not the row, so it cannot tell a neighbour's row from the copy's. |

The fence sees no reads. A trigger that reads local or other tenants' rows in dynamic SQL still computes another result on each cell.
