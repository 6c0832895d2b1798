# A transaction's earlier `RESET` undid the guard of its query string

**Found by** an independent test.

**Symptom.** After `BEGIN` and `RESET ALL`, a query string with a leading `LOCK` ran with an empty `cellshift.tenant`. After `RESET ROLE`, a guarded role without a tenant read an old copy.

**Cause.** Such a string needs a committed, session-level guard. The router rolled the transaction back, committed the guard and repeated the prelude, whose reset undid the guard.

**Fix.** The router repeats the guard's assignments directly after each reset of the prelude, so they also precede later savepoints.
It uses `SET`, which takes no snapshot. As for a startup value, a key that is not printable ASCII needs a query, which does.

**Cost.** Three statements after `RESET ALL`, or one after a reset of the role, in the same round trip and only before such a string.

**Test.** `TestClientCannotUndoTheRouterGuard`.
