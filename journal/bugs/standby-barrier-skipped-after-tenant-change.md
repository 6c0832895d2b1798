# A second attachment took the first one's standby barrier for its own

**Found by** an independent test.

**Symptom.** With standby reads, a pooled connection named its tenant with `set_config`, and then missed its own write: in 66 of 200 reads with three standbys, one of them 50 ms late.
When the second server was a primary that restarted during the commit, the router repeated the write, and the client got one success for two increments.

**Cause.** `Parse` attached a standby for the previous tenant, and `Bind` attached another server. The flag of the barrier belonged to the attempt.
So a second standby skipped its barrier, and a lost primary counted as a lost standby, on which nothing can have committed.

**Fix.** The barrier belongs to the attachment. `setBackend` clears it, and so does each attempt.

**Cost.** Such a request waits for two barriers instead of one.

**Tests.** `TestStandbyReadAfterTenantChangeSeesOwnWrite` and `TestWriteIsNotRepeatedAfterItsParseOnStandby`.
