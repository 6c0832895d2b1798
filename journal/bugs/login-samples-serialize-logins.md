# With a login trigger, logins with different startup settings ran one at a time

**Found by** an independent test of [the fix for startup values](startup-value-overrides-login-trigger.md).

**Symptom.** With a trigger of 100 ms, 76 of 150 clients that each had their own `shop.user_id` timed out after 10 s. So did a client without that setting.

**Cause.** Each value needed a sample connection, although the trigger did not use the setting, and all samples waited for one mutex.

**Fix.** Only the settings that the triggers name or assign select a sample, and those of the cell's code if a trigger calls a function. Eight such samples can run at a time, and the default one never waits for them.

**Cost.** While such clients log in, up to eight short connections beyond the share, for each role and cell.

**Test.** `TestStartupSettingThatNoLoginTriggerUsesNeedsNoSample`, which counts the logins.
