# A router refused every login if the application could not read pg_proc

**Found by** an independent test of [the fix for login triggers](router-resets-state-of-login-trigger.md), which caused it. No trigger was needed.

**Cause.** The router's periodic read of the session defaults joined `pg_proc` as the application's role. After its failure the router had to assume a trigger, and the read of that trigger's text failed too.

**Fix.** The router continues without the trigger's text.

My first version also took `pg_proc` out of the periodic read. An independent test showed that a replaced function then no longer retired the open connections (`sessions/replaced-login-function-keeps-old-backends`), and that the read needs `pg_proc` elsewhere. I undid that part.

**Open.** Such a router gets no analysis of the cell's code, so it loses a trigger's custom settings (`sessions/hidden-login-function-loses-custom-setting`).

**Test.** `access/revoked-pg-proc-prevents-router-logins`.
