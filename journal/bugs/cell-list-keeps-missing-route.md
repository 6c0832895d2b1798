# `cell list` kept reporting a missing route

**Found** as a lead, without a script: "has a copy here, and no route" stayed after its remedy.

**Cause.** The check ran only with the reconciliation, every 5 to 30 s. No way was found in which it stays longer.

**Fix.** While the check fails, it is repeated after 0.2 to 1.2 s. That costs one query each time.

**Test.** `TestMissingRouteErrorEndsBeforeTheNextReconciliation`.
