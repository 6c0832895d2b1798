# A router refused every login if the application could not read pg_proc

**Found by** an independent test of [the fix for login triggers](router-resets-state-of-login-trigger.md), which caused it. No trigger was needed.

**Cause.** The router's periodic read of the session defaults joined `pg_proc` as the application's role. After its failure the router had to assume a trigger, and the read of that trigger's text failed too.

**Fix.** The periodic read uses only `pg_event_trigger`. Without the text, the router reads the custom settings that the coordinator's analysis names.

**Cost.** A replaced trigger function reaches new clients after up to 5 s.

**Test.** `access/revoked-pg-proc-prevents-router-logins`.
