# The package `direct` failed under another `DateStyle`

**Found by** the independent check of histories.

**Symptom.** With `DateStyle = 'SQL, DMY'`, every transaction failed after 5 s.

**Cause.** Each new connection read the server's start time as text.

**Fix.** It reads microseconds since the epoch.

**Test.** `test/bugs/direct-clients/direct-client-fails-under-other-datestyle.sh`.

**Cost.** None.
