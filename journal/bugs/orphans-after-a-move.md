# A missing parent's key was judged wrongly after a move

**Found by** the independent checks of the documented limits and of replication.

| Symptom | Cause | Fix |
|---|---|---|
| A neighbour inserted a key, and got a row of the old copy that had named it. | An import reserves such keys, but no import has written an old copy's rows. | While the cell has an old copy, the trigger searches the children of each new key for one that a later alternative gives to that copy, and refuses the key. |
| A neighbour could never again delete a parent and write its history row. | On a cell that a tenant has left, every new row with an absent parent was refused. | The trigger keeps the digests of deleted keys in local settings, and the check at commit accepts a row that names only those. |

**Rejected.** Accepting every such row from a session that has named another tenant: its row for a departed tenant's parent would be acknowledged and lost. A table of deleted keys: its cleanup would have to follow the last deferred check.

**Cost and limits.** Each deletion of a parent without foreign keys takes one more query. While an old copy exists, each new key of a table whose children can fall back takes a search of them, which is a scan without an index. Only direct children are searched. A history row in a later transaction, or beyond about 120,000 deleted keys, is still refused.

**Test.** `internal/cell/fence/boundary_test.go`, `test/bugs/references/old-copy-orphan-passes-to-neighbour.sh` and `test/bugs/references/history-row-of-deleted-parent-is-refused-after-move.sh`.
