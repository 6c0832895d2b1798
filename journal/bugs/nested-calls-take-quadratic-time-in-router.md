# Nested calls took quadratic time in a router

**Found by** an independent test.

**Symptom.** A statement with 50,000 nested calls of `set_config` occupied a core for over 80 s.

**Cause.** The scanner read the whole arguments of each call, and so each token once for each enclosing call. `current_setting` had the same flaw.

**Fix.** An argument with more than 32 such calls counts as computed, and ends the reading of that call.

**Cost.** Such a `set_config` counts as session-level even if it is local.

**Tests.** `test/bugs/router/nested-calls-take-quadratic-time-in-router.sh`.
