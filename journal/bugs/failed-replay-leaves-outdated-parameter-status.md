# A failed replay left the client with an outdated ParameterStatus

**Found by** an independent test.

**Symptom.** After `SET LOCAL TimeZone`, a cutover, `40001` and `ROLLBACK`, psycopg kept the transaction's time zone, and gave timestamps another date than the server.

**Cause.** The router recorded the parameters of the replay as reported, although it discards a replay's output.

**Fix.** After any replay, it restores what the client has been told. After a failed one, it reports the values that the rollback has restored, as the server does.

**Cost.** Three copies of a small map for each replay.

**Tests.** `test/bugs/router/failed-replay-leaves-outdated-parameter-status.sh`.
