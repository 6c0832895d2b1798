# A setting that needs another role made a session unusable

**Found by** an independent test.

**Symptom.** After `SET ROLE operator; SET log_min_duration_statement = '5s'` and a cutover, every statement got `42501`.

**Cause.** A hand-over assigned all settings before the role.

**Fix.** The router records which role may assign each setting. One that needs the session's role is assigned after it. One that neither that role nor the login may assign, as from a `SECURITY DEFINER` function, pins the session until `RESET ALL`.

**Cost.** After `SET ROLE`, the first `SET` of each name reads `pg_settings`, as `SET ROLE` itself does.

**Tests.** `TestSettingOfSecurityDefinerFunctionPinsTheSession` and `test/bugs/sessions/setting-made-under-other-role-fails-hand-over.sh`.
