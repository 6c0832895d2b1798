# A purge fired an ENABLE ALWAYS deletion trigger

**Found by** a tester.

**Symptom.** A trigger from after the cutover queued the removal of files for every project that the tenant still had.

**Cause.** Only preflight and the gates looked for triggers that fire in replica role.

**Fix.** Each deletion from an owned table checks for such a trigger or rule before its commit, while it holds the table's lock.

**Cost.** The purge or abort repeats, with the remedy in its status, until the firing mode is restored.

**Test.** `test/bugs/purge/purge-fires-always-trigger.sh`.
