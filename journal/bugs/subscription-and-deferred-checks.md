# A subscription stopped at the fence's deferred checks

**Found by** a lead from [the same bug in shared tables](shared-row-before-check-owner.md), which the fixer reproduced.

**Symptom.** The worker failed with "cannot fire deferred trigger within security-restricted operation" at a row with an absent parent during an import, and at any row of the root table.

**Cause.** The checks of an orphan and of a sign-up are deferred triggers, which a worker cannot queue.

**Fix.** In a worker both are immediate. They take the same locks, only earlier.

**A regression, fixed.** The first fix applied to every worker. Its tester showed that one of PostgreSQL 15, or with `run_as_owner`, can defer, and now stopped at a child before its parent (`subscription-that-can-defer-stops-at-child-before-parent.sh`). The fence now tests for the restriction itself, in a subtransaction for each such row.

**Cost.** A worker's transaction with such a row delays an import, or the routing of a new tenant, until it ends.

**What remains.** On a cell that a tenant has left, a restricted worker's immediate check refuses a child whose parent follows in the same transaction. It cannot tell that row from one of the departed tenant, and PostgreSQL runs no other code at its commit. So the error prints the statement that sets `run_as_owner`.

**Tests,** in test/bugs/replication: `subscription-stops-at-deferred-check.sh`, and `subscription-stops-at-child-before-parent.sh`.
