# A cutover exhausts the connections of a small cell

**Found by** a review that ran `TestRoutersShareTheConnectionsOfACell` under random pauses: the source refused one login, 0.6 s after the cutover's gates. No client failed.

**Cause.** With `max_connections` 60, the routers' budget was 35 of 57 connections until a sample showed more than the 20 that are reserved for controllers and movers. In three runs with pauses and `log_connections`, those peaked at
21, 22 and 24, and the cell at 54, 56 and 57. In a run without pauses they held 16 before the cutover. The others open faster than the next sample can lower the budget. The refusal itself did not recur.

**Fix.** The budget leaves 10 connections, or the headroom if that is more, above what controllers and movers hold. A larger reserve was rejected, since it would also cost the routers connections without a move.

**Cost.** During a move, the routers have up to 8 connections fewer at `max_connections` 60, 6 at 100, and as many as before from 203. The mover still opens as many, so `intermittent/cutover-exceeds-connection-reserve` is unaffected.

**Test.** `TestBudgetLeavesConnectionsForACutover`.
