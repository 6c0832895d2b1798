# Keeping imported rows attributable

## Problem

A row that is owned through its parent has no tenant while that parent is absent from the target.
That happens all the time: chunks have different snapshots, a round writes on several
connections, and a crash can fall between two commits. A delete that carries the tenant predicate
then misses the row, verification cannot see it, and an abort leaves it behind.

## Options

| Option | Why not |
|---|---|
| Order all writes: children first for deletes, parents first for inserts | Needs one transaction per round or one wave per depth, and a lock against chunks in flight. A chunk that is newer than the last round still breaks it. |
| Treat every dangling row as the move's own | Schemas without foreign keys have dangling rows of neighbours. They would be deleted. |
| Remember the mover's transaction IDs and test `xmin` | After a wraparound, a frozen row of a neighbour can have one of those IDs. |
| Record the absent parent's key, in the transaction that makes it absent or needed | Chosen. Any order, any parallelism and any batch size are correct. It costs one more statement per parent rule and transfer. |

## What the random-schema test found

None of these was predicted. All of them need `any_of`, trees or undeclared references.

1. The first predicate asked for the plain owner and used the recorded keys only if that was NULL.
   With `any_of: [parent, column]`, a missing parent made the column decide, the row looked like
   another tenant's, and the move failed with a false collision. The recorded keys now apply at each
   lookup, in rule order. Only keys of the tenant's own parents are recorded, so that is safe.
2. In a tree, a chunk holds a row and its parent, and the parent's own parent was being recorded by
   the same script. The check for foreign parents now runs again before it fails.
3. Deleting a *neighbour's* parent can make its children fall back to a column that names the moving
   tenant. Nothing was logged. Verification repaired it in the test, but after verification it would
   have been lost. Such tables now log their parent keys for every exporting tenant.
4. Cyclic data with a fallback column has no consistent owner: each row of the cycle takes the
   column of the other. The move fails verification, which is right. The generator now avoids cycles.

Reading the code afterwards found one more: `ON DELETE SET NULL` takes a row's descendants from the
tenant, although the trigger sees no owner before or after. It now logs the subtree.

## Waiting for concurrent writers

A transaction that was open when a parent changed tenant can add a child that the fence attributes to
the old owner. The first version applied a transfer only after those transactions had ended, and let
nothing be verified until then. On GitLab's schema, with a transfer in every round, verification never
got a snapshot. Now a subtree is applied at once and again after the wait, and only the cutover waits.

A new GitLab project made a round list about 450 links on both cells, which took more than 2 s one after
another, and 0.7 s on eight connections (both on an overloaded machine). An insert now lists only the
links without a foreign key, with prepared statements in one pipeline per cell. After that change the
unpaced GitLab test passed for the first time.

## A transfer in the final round

`TestMoveNamespaceUnderContinuousTransfers` still fails: ten attempts in three minutes each ended at the drain's
timeout. The final round finds a transfer and starts its wait, which includes the test's own writer, blocked at the
freeze. Routers roll such a write back, so only direct connections cause this. The tenant stays on the source.

The blocked transaction cannot simply be ignored: it may hold a misattributed child, catch the refusal in a savepoint,
and commit. A sound rule would exclude a transaction whose xid was assigned after the freeze and whose snapshot contains the
transfer. It was not built, because two rounds of 260 to 470 ms on this schema exceed the drain's 500 ms anyway.
