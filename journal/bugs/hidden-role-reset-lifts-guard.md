# A reset of the role in a trigger, a view or dynamic SQL lifted a router's guard

**Found by** two independent tests.

**Symptom.** A guarded role without a tenant read an old copy through a router, where a direct connection gets `42501`.

**Cause.** A router's backends log in with `role=none`, so `RESET ROLE` leads to the login's own role. [The first fix](routine-escapes-restricted-role.md) examined only the functions that a statement names.

**Fix.** If such a statement can reach code that resets or assigns a setting, or that the router cannot read, the router asks the server afterwards whether the role is still assigned. Otherwise the statement fails with `0A000`, and is rolled back unless it has committed by itself.
A query string that could commit after a reset which the cell's code shows is refused before it runs. On a cell with such code and a deferrable trigger, the router runs the deferred triggers before the commit, and checks again.

**Rejected.** Refusing by the analysis alone would fail the writes to every table for one trigger. A backend that logs in with the restricted role is exact, but a client that alternates between work with and without a tenant would reconnect each time, and a pinned one cannot.

**Cost.** One prepared statement with two calls of `current_setting`, in the same round trip, and only without a tenant. A tenant's requests are unchanged.

**Open.** The check sees only the role after the statement. It misses code that assigns the earlier role again, and dynamic SQL in a deferred trigger or in a query string that continues with `COMMIT` or `SET`.

**Tests.** `TestRouterFindsHiddenRoleReset`, `TestRouterFindsRoleResetOfDeferredTrigger`, and `test/bugs/access/reset-role-in-*.sh`. `undone-role-reset-lifts-guard.sh` is an expected failure.
