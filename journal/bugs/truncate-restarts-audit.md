# A neighbour's TRUNCATE starved the copy audit

**Found by** an independent test. Another tenant truncated a table without rows of the moved tenant every 0.3 s. Each time the reverse job restarted, so the audit never passed and the purge waited.

**Cause.** A run with an audit counted every table as used, because the audit explains a difference by the catalog that the run began with.

**Fix.** Only a difference needs that. The run now continues through such a `TRUNCATE`, as a forward move does, and restarts before it records a difference.

**Cost.** After such a `TRUNCATE`, each periodic check searches that table for a row of the tenant.

**Remainder.** An audit that finds differences still restarts at the first one after each `TRUNCATE`.

**Test.** `TestNeighbourTruncationDoesNotRestartAnAudit`.
