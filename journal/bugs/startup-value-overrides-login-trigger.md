# A startup option overrode a login trigger's assignment

**Found by** an independent test.

**Symptom.** A login trigger assigned a custom setting its default value, or ran `SET ROLE NONE`. A routed client kept its startup value, and a direct one got the trigger's.

**Cause.** The server does not list these settings, so the router finds an assignment by comparing the value with the one that `RESET` gives. Its sample connection had none of the client's startup values.

**Fix.** The sample connection logs in with the client's role and the custom settings that the triggers can use, and is cached by those. A trigger that assigns a setting only if the client has not now works too, which a marker value would have broken.

**Cost.** None without a login trigger. With one, each combination of those startup values costs one connection in 5 s, and a router opens up to eight at a time for each role and cell.

**Tests.** `test/bugs/sessions/startup-value-overrides-login-trigger.sh` and `TestLoginTriggerSeesStartupValues`.
