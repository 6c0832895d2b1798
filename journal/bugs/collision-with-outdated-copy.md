# A move failed on another move's outdated row

- **Found by** the independent check of ownership, after an asynchronous failover. It also takes no fault: one moving tenant gives up a unique value, and another takes it.
- **Cause:** every conflicting row of another tenant counted as a permanent collision.
- **Fix:** two tenants of one source cannot collide, because the source has the same constraint. Preflight omits the copies of the other tenants that it exports without a remap, and the copy retries on their rows.
- **What failed:** the first version waited without a timeout, so two tenants that exchange rows waited for each other (`TestRowChangesOwnerBetweenTwoMovingTenants`).
- **Tests,** under test/bugs/ownership: `async-failover-fails-move-with-false-collision.sh`, `unique-value-passes-between-moving-tenants.sh`.
