# Whatever removes a parent from the target lists its children

## Problem

A listing finds a stale row on the target through its ancestors there. Four mechanisms each covered one way in which that path breaks: a comparison of edges before a round with a pending subtree,
a flag that made evictions spool their edges, marks on chunks in flight, and a sweep of orphans after verification. None covered a round that commits in part.
[The model](link-model.md) showed that the sweep then comes too late: a parent that returns under a foreign key adopts the orphan, and the cutover commits a deleted row.

## Options

| Option | Result |
|---|---|
| Log every deleted parent on the source | Not built. An unlogged deletion followed by an eviction has no message. |
| Return the removed edges to the mover | Not built. A crash loses them, and the repeated round deletes nothing. |
| Spool them | Not built. The round is then incomplete, so a tenant that deletes a parent in every round is never verified. |
| Add the edge to `detached_parent`, and sweep that | Not built. It has every parent that was ever updated, so each sweep reads all of those, or each round deletes and inserts their claims. |
| Record every deleted row, and filter after the round | Not built. A hot parent leaves a dead tuple per round. |
| **Save the deleted edges in the transaction, and record those that it has not inserted again** | Chosen: `cellshift.removed_edge`. An update writes nothing. |

A child that is written without its parent adds a *tentative* record, because that is normal for concurrent transfers and for the chunks of a tree.
It is confirmed if the parent is still absent after a round, once the parent's table is copied.

After each round that is not final, the mover lists the target's rows below the records. It keeps them in memory for the next round, so no round becomes incomplete, and deletes the records after that one.
A final round lists every pending subtree before its writes, and needs none of its own records.

A chunk can check a parent, lose it to a round, and then commit. Instead of marking chunks, confirmed records wait for the end of the copy. That is safe because their listing does not depend on whether the parent has returned.

## Cascades

A foreign key's action on a `reference` row or a neighbour's row can also delete a parent of the copy. Its children without a foreign key then had no tenant: an abort left them, and a resident that took the key read them.
The fence now records and claims that key, as a mover's deletion does. A first version did so at commit, because an earlier record made the same cascade's children fenced, and so refused.
It missed a deeper parent, whose trigger finds no ancestor and so no tenant. Now the record is immediate, and the transaction's later cascades are admitted if their referenced row is gone.
Refusing the cascade would have been two lines, but would fail valid deletions for as long as an old copy exists.

On a sealed copy without an import, the claim applies only once a controller has refreshed `has_import`, within 5 s. A row whose own link a cascade sets to NULL has no tenant, and stays.

## Cost

None of this was timed.

- A transfer has one more statement per changed parent table, in the round trip of its commit.
- A round that has written a linked table ends with two round trips to the target, and one per level if it has removed an edge. A final round has none.
- A deleted parent costs one index search per link on the target. The source's foreign keys have made the same searches.
- The subtree of a reparented row is copied once more, unless that coincides with its second listing.

With a limit of 7 instead of 100,000 on the records and descendants of one listing, `test/links` passed on one seed.
