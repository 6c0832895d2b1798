# A replica stayed stopped long after a conflict's remedy

**Found by** the independent check of the operator's tools.

**Symptom.** A replica whose session was 25 s old was still stopped 30 s after the remedy. A restored home that was not confirmed yet caused the same wait, reported as a conflict.

**Cause.** The delay after a conflict was four times the session's age, instead of the failed comparison's duration. And every error of a merge counted as a conflict.

**Fix.** The delay follows the failed synchronization alone, and is a minute at most. A rollback, a lock timeout, a cancellation or a lost connection is an ordinary failure.

**Cost.** A comparison of more than 15 s now takes more than a fifth of the time while a conflict lasts.

**Test.** `sessions/conflict-delay-grows-with-session-age.sh` and `global-tables/restored-home-delays-replica-as-conflict.sh`.
