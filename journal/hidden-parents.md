# Parents that row security hides from the fence

## Problem

Trigger functions run as Cellshift's role. Preflight refuses a move if a policy applies to that role, but an application can add one after the seal.
`TestPolicyThatHidesParentsDoesNotAdmitFencedChildren` does that under a role without `BYPASSRLS`. Before the fix, 6 of its 8 writes to a sealed tenant's
rows were accepted: updates, a delete, an insert and a `TRUNCATE`. A hidden parent looked absent, and a row that already has no parent may be changed.

## Options

Only the last was built. The others were rejected from reading.

| Option | Result |
|---|---|
| `SET row_security = off` on trigger functions | Every lookup in such a table fails, so all neighbours' writes fail too. |
| Refuse in `guard_change` if the tenant is unknown | Free, but incomplete: under `any_of`, a hidden parent yields the next alternative's tenant, and the shortcut accepts the write. |
| A generated guard that refuses a row with an absent ancestor while row security applies to an ancestor's table | Chosen. Writes whose parents are visible continue. |

The guard is generated only for a role without `BYPASSRLS`, so the golden files of other cells are unchanged. A role that loses the attribute makes
its trigger functions defective, and reconciliation replaces them. `TRUNCATE` and the deferred check of orphans read the table itself, and run with `row_security = off`.

`has_fenced_rows` alone is not a sufficient condition: it cannot be cleared while a policy applies to the root table, so it would refuse cascades on a cell without any move.

## Remaining limits

- A neighbour's cascade has an absent parent too, and is refused while the guard applies.
- A role that loses `BYPASSRLS` is unprotected until the next reconciliation.
