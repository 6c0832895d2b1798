# Two cells issued the same IDs after a recovery

**Found by** the independent check of the operator's commands. In both cases 100 of 100 new IDs existed on the other cell, and moves failed.

| Trigger | Cause | Fix |
|---|---|---|
| A lost authority, and a failover in the same outage | The new ledger knew only the first cell, and granted it the second one's share. The second then kept that share. | A cell that the ledger does not know keeps only a share above all that it has recorded. Otherwise its IDs count as explicit ones, which replaces the shares below them. |
| A restore of a cell's files after a tenant has left | The timeline stayed, so the share seemed valid at its old position. | The ledger records a move's source with its server's start time. The next start gets new shares, before the seal that lets routers use it. |

**Rejected by reasoning.** New shares at every restart would cost an `integer` sequence 1/256 of its range each time. The forced seal alone misses a tenant that arrived and left after the snapshot.

**Cost.** One share per sequence at the first restart after a move from the cell, and for each cell that a recovery adds out of order.

**Remainder.** The new shares need a controller. A direct insert that waits for the confirmation has already drawn its ID, and routers do not wait if the restored cell shows no tenant that has left.

**Tests,** under test/bugs/operator: `recovery-without-backup-grants-share-twice.sh`, `restored-files-reissue-ids-of-departed-tenant.sh`.
