# One lock, large rows or a second mover stopped a global replica

- Found by: the independent checks of shared and global tables, and of the documented limits.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| 500 rows of 1.1 MB never arrived | Pages were bounded by rows | They are also bounded to 8 MiB, and are streamed | None |
| Two movers interrupted each other's long batch forever | The takeover's timeout was a constant 2 s | It doubles with each termination until a cycle ends | Such a batch takes up to four times as long |
| A suspended mover kept its row locks | No idle timeout | About 5 s, from the batch's first write | None |
| A transaction and the replicator waited for each other for 5 s | The deadlock detector cannot see a sleep | After 0.3 s the waiter fails with 40001 if it blocks the replicator | It reads `pg_locks` every 50 ms from then on |
| One tenant's row lock failed other tenants' references | A replica shows one instant, so it cannot skip the row | A waiter terminates the sessions that have blocked the replicator for 2 s, except during a migration | Such a session loses its transaction, about 5 s after it began to block |

- Tests: `global-tables/large-global-rows-stop-replica`, `cut-off-mover-livelocks-global-replica`, `hung-mover-blocks-tenants-on-replica`, `reference-wait-deadlocks-with-global-replicator`, `global-tables/global-row-lock-stops-whole-replica`.
