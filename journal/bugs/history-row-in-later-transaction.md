# A history row was refused in the transaction after its parent's deletion

**Found by** the independent check of replication.

**Symptom.** Once any tenant had left a cell, a neighbour's job could never write a row for a deleted parent.

**Cause.** An absent parent can be a departed tenant's, and only the deleting transaction knew better.

**Fix.** `cellshift.deleted_key` keeps the digest and the tenant of each such deletion for a day. A row that names it is accepted from that tenant's sessions, while it is on the cell.

**Wrong guess.** The first version accepted the row from any session, because it would also have been accepted without the deletion. A tester of the fix lost a write that way: another tenant took the key, moved and was purged, and its stale connection then passed.

**Rejected.** Recording the departed tenants' keys instead: a stale connection can name a parent that the new owner has created.

**Cost and limits.** On such a cell, each deletion of a parent whose children have no foreign key looks its tenant up, and writes a row with two index entries. A deletion that is older than a day is unknown. Since `child-before-its-parent.md`, every cell records deletions.

**Test.** `references/history-row-in-later-transaction-is-refused-after-move.sh`, `reused-parent-key-admits-stale-write.sh`, `TestRowMayNameADeletedParentUntilItsTenantLeaves`, `history-row-of-parent-deleted-before-move-is-refused.sh`.

**Still open** for a session without a tenant, and after a day. Such a write cannot be told from a departed tenant's stale one, as the wrong guess shows. `history-row-without-tenant-is-refused-after-move.sh` is expected to fail.
