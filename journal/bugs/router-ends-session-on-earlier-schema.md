# A router ends sessions on a cell with an earlier release's schema (open)

**Found by** CI. `recovery/controller-interrupts-restore-of-earlier-dump` got FATAL `08006` for its last query, and again in 3 of 30 runs under pauses.

**Cause.** After the restore of an earlier dump, a current router can reach the cell before a controller has upgraded it. The router's own statements then name missing objects, such as `cellshift.has_pinning_state`, and it treats that error as a lost connection.
5283d7e7 fails too. The upgrade tests had met the same fault, as `42704`, when they replaced the routers too early.

**No fix was tried.** A router should treat such a cell as unavailable, and answer `57P03`. That changes every login to a cell, and was found too late to test.

**Tests.** `intermittent/router-ends-session-on-cell-with-earlier-schema` holds the upgrade with a lock, and is an expected failure.
The first script is about the restore. It now requires the upgrade before its queries, and passed 40 of 40 runs under pauses.
