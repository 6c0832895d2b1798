# Without access to pg_proc, a login trigger's custom setting was lost

**Found by** an independent test.

**Symptom.** After `REVOKE SELECT ON pg_proc FROM PUBLIC`, a routed write stored an empty value where a login trigger had assigned one.

**Cause.** The router reads a custom setting by name. It could read neither the trigger's text nor the coordinator's analysis, because the query for the catalog's version read `pg_proc` too.

**Fix.** The trigger's text comes from `pg_get_functiondef`, which needs no privilege. If the version's query is refused, the router repeats it with the one fact from `pg_proc` taken from the stored analysis, and so can adopt that.

**Cost.** One more query for each refresh of the catalog, only for such a role.

**Test.** `test/bugs/sessions/hidden-login-function-loses-custom-setting.sh`.
