# The copy audit misses a defect in a row that the tenant has changed (open)

**Found by** the independent check of the documented limits.

**Symptom.** An administrator's session with a mover's settings cleared a verified value in the copy. The tenant updated another column after the flip, the audit passed, and the purge deleted the only correct value.

**Cause.** The reverse round overwrites the old row before the audit reads it.

**Why the audit cannot find it.** The log has only keys. So both cells and the log are exactly as if the copy had been correct and the tenant's `UPDATE` had cleared the value. Keeping the old row would not tell the two apart.

**Built, and not kept.** The mover exported a snapshot of the target beside the authority's commit, and stored its name on the source. Before its first round, the reverse job compared the whole old copy under that snapshot. The script passed. With a kill of the mover after the flip, the value was lost as before, because a snapshot ends with its connection. Failing the audit in that case would refuse a purge after an ordinary restart, with no difference to show. The design also holds back the owner's vacuum and all reverse rounds, and so a revert, for a throttled read of the whole tenant.

**A second design, built and not kept.** The activation recorded its transaction ID. Until the audit ended, the fence stored the text of each older row that the tenant updated or deleted. Each reverse round first compared those images with the old copy, and recorded a mismatch as an unexplained difference.

| Run | Result |
|---|---|
| The script, its control, and the script with a kill of the mover after the flip | Passed |
| The copy loses the whole row, and the tenant's upsert inserts its key again | The value was lost as before, since an insert has no image |
| One `UPDATE` of 5,000 rows of 10 kB after the flip, one run on a loaded machine | 488 ms instead of 77 ms |
| An `UPDATE` of another column in a row with a `bytea` of 550 MB | The application's statement failed, since the image exceeded 1 GB |

These failures do not prove the design impossible: inserts could be recorded too, and a hash of each column would avoid the size limit. The prototype also lacked remaps, tables without a key, migrations between an image and its round, and the cleanup after a waived audit. It was not completed, because it adds work and new failures to every write right after a flip, and could not have been tested enough. The known trigger of the bug is a privileged session that poses as a mover.

**Considered, and not built.**
- Storing each row that a round replaces before the audit ends, as [after a loss of commits](round-replaces-lost-write.md). There a missing marker is evidence. Here there is none, so every move of a busy tenant would leave rows behind its purge, and the owner would still lack the value.
- Verifying a small tenant again before the cutover would pass the script, but not cover a later write or a large tenant. `move verify` already does that on request.

**Test.** `test/bugs/purge/audit-misses-lost-write-in-changed-row.sh`, an expected failure.
