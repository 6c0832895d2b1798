# The cutover's barrier for global tables hung, or missed a change

- Found by: the independent check of client histories.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| No cutover during 1,000 deletions per second | The barrier released both locks if the cells differed, so the replica never caught up | It keeps the lock of the cell that is ahead | Deletions on that cell wait up to 1 s more |
| A suspended mover stopped the replicas for 10 s | The barrier's idle timeout had to exceed an attempt | It is 3 s, and a running mover pings both sessions | A mover that stalls for 3 s loses its attempt |
| A delayed message exempted a copy during an attempt, so the owner kept a deleted user's membership | The exemption committed in one message, after its revocation | It commits in a second message. The revocation waits for an uncommitted one, by inserting the same key | Two round trips |
| A read after `wait_for_global_tables()` was stale | The wait ran on the old cell, after the seal | The wait ends with `check_owner`, so it is repeated on the owner | None |

- Tests: `global-tables/global-deletions-prevent-cutover`, `paused-mover-stops-global-replicas`, `late-exemption-skips-global-deletion`, `wait-for-global-tables-is-undone-by-cutover`.
