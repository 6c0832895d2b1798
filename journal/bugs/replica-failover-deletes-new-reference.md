# After a replica's failover, a repeated deletion removed a new reference

- Found by: a tester.
- Symptom: the home deleted a global row, and inserted another with its key. The replica then failed over to a standby that lacked both. A tenant referenced the key, and the repeated deletion's cascade removed that acknowledged row.
- Cause: the home admits such an insertion once every replica has reported the deletion, and a failover or a restore takes that report back.
- Fix: the value that clears the replica's reinsertion flag depends on the server's start time and the flag's OID. So the flag is set after each start, promotion and restore, and references wait for the first synchronization.
- Test: `global-tables/replica-failover-deletes-reference-to-reinserted-key`.
- Cost: after a plain restart too, new references to global rows fail with 40001 while the home or all movers are down, or a conflict stops the replica.
- Rejected: the timeline instead of the start time. It spares a restart, but misses files that are restored in place.
- Regression, found by a tester: a foreign key without an action paid that cost too, although no deletion can remove its row. Only `CASCADE` and `SET NULL` now wait (`global-tables/restart-of-stopped-replica-refuses-references`).
- Open: those two still wait after a plain restart (`global-tables/restarted-replica-refuses-cascading-references`, an expected failure). By reasoning, a restart equals a restore of the files, so only the home can clear the flag. A controller could compare the replica with the home's record when only the movers are down. That was not built: an error in it would lose rows, to spare a refusal.
