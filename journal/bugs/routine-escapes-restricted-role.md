# A routine escaped the restricted role of a routed session

**Found by** an independent test.

**Symptom.** A guarded role without a tenant read an old copy through a router, where a direct connection gets `42501`:

- in a function, after `RESET ROLE`;
- before PostgreSQL 18, in a procedure that followed another statement of its pipeline, after its `COMMIT` or `ROLLBACK`.

**Cause.** A router's backends log in with `role=none`, so the restricted role is only an assignment. A reset undoes it, and so does the end of the transaction that has made it.

**Fix.** The router refuses with `0A000` where it cannot keep the assignment: a statement that names code which resets the role, and a pipelined routine that no committed assignment precedes.
PostgreSQL 18 forbids that routine to end the transaction, so it is not refused there.
Only a backend that logs in with the restricted role would serve both. That needs a second pool, which [a pinned session cannot use](../guarded-roles.md#who-pays-for-the-change-of-role).

**Cost.** No statement is added. Both refusals also affect routines that use no tenant's table.

A reset that the statement's calls do not show needed [a second fix](hidden-role-reset-lifts-guard.md).

**Test.** `TestClientCannotUndoTheRouterGuard`.
