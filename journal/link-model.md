# A model and a random test for links that change

[The rule](ended-edges.md) replaced five kinds of message, each of which had lost rows. The model and the test were written beside it, without reading its code.

## The model

`spec/links.pml` has no special operations: a write gives any row any link, and "absent" is a link. Insert, delete, transfer and reparenting are cases of that.

The first version had the five parts as designed, and **failed with three writes**. A parent leaves the tenant while a writer of its child is open. The child's own message then deletes
the child on the target, and by the time of the listing after the wait the parent is the tenant's on neither cell, so the grandchild stays. The round that takes the change
must therefore list the subtree at once (`LIST_AT_ONCE`). The design had also left open that an absent parent which a target row names counts as the tenant's there.

| Keys | Writes | States | Time of the search |
|---|---|---|---|
| 3 | 3 | 3.3 million | In the tests |
| 3 | 4 | 25 million | 235 s in the test harness, on a loaded machine |
| 4 | 3 | 77 million | 209 s |

All 13 guards have a counterexample within three writes, so the tests search only those.

## What the model missed

The first version had no foreign keys, no `any_of` fallback, no unique values and no prepared transactions. Every later loss was in one of those
([the independent check](independent-check-links.md)): a deletion under a foreign key logs no edge, yet removes the target's path to a row whose deletion was not logged, and so does an eviction.
It logged every deletion, and so proved a rule that was stronger than the code's.

## The second version

It adds foreign keys per parent, cascades, fallbacks, rows without a tenant, evictions, rounds that commit in part, and a chunk in flight. Its pending keys follow the code: a key blocks the flip only if it is the tenant's on the source.
All options together are too large, so each search has a few; spec/README.md has the sizes. There are 26 guards. `LIST_AT_ONCE` is no longer one, because [a removed edge is recorded](removed-edges.md).

Three guards were not in the code. I had suspected each while reading the code for the model, and the model confirmed it.

| Guard | Counterexample | Test that failed before |
|---|---|---|
| `LOG_ENFORCED_FALLBACK` | An open insert below a neighbour's parent names the tenant in a later alternative. The parent's tenant becomes NULL, which no foreign key's lock prevents. The row commits after the flip. | `TestRowThatCanFallBackFromAParentWithoutTenantIsLockedAndLogged` |
| `LIST_BELOW_DELETED` after a crash | A round deletes a departed parent, and the mover dies before it deletes the child. The key returns under a foreign key before the sweep, and adopts the child. | `TestOrphanOfAnIncompleteRoundIsNotAdopted` |
| `LIST_BELOW_ABSENT` | The same, with an arriving child that was written before its parent | The same |

It also refuted a draft of the fix, in which a record of an absent parent was dropped whenever that parent was present: after two crashes the parent had returned, and the child was still stale.
The fix of the first applies only if a parent can lack a tenant. Without such rows, the search with three writes finds no error when that guard is removed.

Three first counterexamples were errors of the model: a record that verification overwrote, a foreign key check that passed a deleted and reinserted parent, and a neighbour's deletion after the seal.
The last makes a row fall back to a tenant that has left. It is equivalent to a deletion after the move, so the model stops checking there.

Still not modelled: holds, prepared transactions, replica role, `ON DELETE SET NULL` as one statement, and the spool's pages.

## The test

`test/links` does not simulate a history to choose valid operations. It sends any statement, and skips those that fail; 72% to 96% were accepted.
Two biases suffice: operations mostly descend one chain, and each transaction mostly writes before the previous one commits.
With eight families, the test from start to revert passed on 915fde8, because a fallback family's messages repair other histories. Half of the batches now omit those families,
and three of four clusters fail there, with 7 of 640, 19 of 384 and 37 of 384 wrong histories.
With the first five families, all four clusters failed on 915fde8, with 5 to 12 wrong histories among 384 or 640.

Three families with fallback rules came after the first version of the rule had lost such rows. Rows whose fallback was NULL made the reference check block the cutover, correctly,
because a row that has fallen back to the tenant then references a parent without one. So every fallback names a tenant.

## Test clusters per core

One cluster for two cores instead of three took the suite's pass with the race detector from 13 to 11 minutes (one run each; the first had other load). It doubled the load average,
and a test lost a lock that ends after 2 s. It was reverted.
