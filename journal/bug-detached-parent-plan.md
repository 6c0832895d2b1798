# Bulk changes of parents stopped the rounds

**Found by** the independent check of replication.

**Symptom.** One statement of a round ran for 290 s after 40,000 rows had changed their parent.

**Cause.** Probably, without statistics, each probe of `detached_parent` used the index on `(tenant, relation)`. No plan was taken; the scripts pass after the fix.

**Fix.** That index includes the key, in format version 5.

**Tests,** in test/bugs: `replication/bulk-reparenting-stops-rounds-for-minutes`, `transfer-of-large-subtree-stops-rounds`.

**Cost and remainder.** A larger index, which the upgrade builds.
