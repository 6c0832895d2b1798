# The copy audit misses a defect in a row that the tenant has changed (open)

**Found by** the independent check of the documented limits.

**Symptom.** An administrator's session with a mover's settings cleared a verified value in the copy. The tenant updated another column after the flip, the audit passed, and the purge deleted the only correct value.

**Cause.** The reverse round overwrites the old row before the audit reads it.

**Why the audit cannot find it.** The log has only keys. So both cells and the log are exactly as if the copy had been correct and the tenant's `UPDATE` had cleared the value. Keeping the old row would not tell the two apart.

**Considered, and not built.**
- An audit under a snapshot from before the activation would tell them apart. It must hold back the owner's vacuum for the whole throttled audit, and is lost with its connection, after which the gap is the same.
- Verifying a small tenant again before the cutover would pass the script, but not cover a later write or a large tenant. `move verify` already does that on request.

**Test.** `test/bugs/documented/audit-misses-lost-write-in-changed-row.sh`, an expected failure.
