# A direct client with a short RetryTimeout never followed a move

**Found by** an independent test.

**Symptom.** With `RetryTimeout` at 1 ms, 51 of 51 transactions after a move went to the old cell.

**Cause.** `RunTransaction` returned at its deadline before it refreshed the route.

**Fix.** A refused call refreshes the route at least once, and makes one more attempt if the route has changed.

**Cost.** Such a call can exceed `RetryTimeout` by one lookup, of at most 1 s, and one attempt.

**Tests.** `test/bugs/direct-clients/direct-client-with-short-retry-timeout-keeps-old-route.sh`.
