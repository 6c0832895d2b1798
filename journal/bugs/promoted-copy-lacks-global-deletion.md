# A promoted old copy references deleted global rows

**Found by** the independent check of the operator's tools.

**Symptom.** The owner was lost, the home deleted a user, and `move revert --accept-lost-writes` served the old copy. It still had that user's memberships, against their foreign key.

**Cause.** A referential action skips an exempt copy, which expects the owner's result in a later round.

**Fix.** The promotion [refuses such a copy](../global-deletion-rule.md#a-promoted-copy-is-checked). These options were rejected:

| Option | Objection |
|---|---|
| Run the action for every reference whose parent is absent, at the promotion | Reverse replication checks no foreign key. On a replica that lags, or whose home was the lost cell, the parent is absent without a deletion, and the tenant's last copy of those rows would be deleted. |
| The same, only for a key with a tombstone | It is safe for 30 days. But the fence admits the cascade only after the activation, so it needs a step that the reconciliation repeats after a crash, with the application's triggers and settings. |

**Test.** `global-tables/promoted-copy-lacks-global-deletion.sh`.
