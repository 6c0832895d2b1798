# The copy audit misses a defect in a row that the tenant has changed (open)

**Found by** the independent check of the documented limits.

**Symptom.** An administrator's session with a mover's settings cleared a verified value in the copy. The tenant updated another column after the flip, the audit passed, and the purge deleted the only correct value.

**Cause.** The reverse round overwrites the old row before the audit reads it.

**Why the audit cannot find it.** The log has only keys. So both cells and the log are exactly as if the copy had been correct and the tenant's `UPDATE` had cleared the value. Keeping the old row would not tell the two apart.

**Built, and not kept.** The mover exported a snapshot of the target beside the authority's commit, and stored its name on the source. Before its first round, the reverse job compared the whole old copy under that snapshot. The script passed. With a kill of the mover after the flip, the value was lost as before, because a snapshot ends with its connection. Failing the audit in that case would refuse a purge after an ordinary restart, with no difference to show. The design also holds back the owner's vacuum and all reverse rounds, and so a revert, for a throttled read of the whole tenant.

**Considered, and not built.**
- The complete remedy: until the audit ends, the fence logs a hash of the old row with each key, and the first round of a key compares that with the old copy. It survives any restart, but changes the trigger, the log's and the spool's formats, and needs a hash that depends on neither a writer's settings nor a remap.
- Storing each row that a round replaces before the audit ends, as [after a loss of commits](bug-round-replaces-lost-write.md). There a missing marker is evidence. Here there is none, so every move of a busy tenant would leave rows behind its purge, and the owner would still lack the value.
- Verifying a small tenant again before the cutover would pass the script, but not cover a later write or a large tenant. `move verify` already does that on request.

**Test.** `test/bugs/documented/audit-misses-lost-write-in-changed-row.sh`, an expected failure.
