# The package `direct` did not wait for a global row

**Found by** the independent check of histories, as a regression of [the shared limit of a write's waits](waits-of-a-write-exceed-the-limit.md).

**Symptom.** Without a move or a fault, 30 of 30 references to a new global row failed at once, with the message that the replica had not caught up within 5 s.

**Cause.** The package limits its wait for a freeze with `cellshift.max_wait_ms = 100`. `get_wait_deadline` took every positive value for what a router has left of the 5 s.

**Fix.** It does so only in a router's session, which has `cellshift.checks_routes`. That also restores the waits for a deleted global key and for an absent parent, and those after `check_owner(tenant, max_wait_ms)`.

**Tests.** `global-tables/direct-client-does-not-wait-for-global-row`, `TestFreezeLimitOfADirectClientLeavesTheWaitForAGlobalRow`. `TestWaitForAGlobalRowSharesTheLimitOfARouter` now marks its session as a router's.
