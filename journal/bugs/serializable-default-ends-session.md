# A default of SERIALIZABLE ended a routed session

**Found by** an independent test.

**Symptom.** A standby read got FATAL `08006`. With `READ ONLY DEFERRABLE`, a `SET` got it after 5 s while a serializable writer was open.

**Cause.** The router's own queries ran at the client's default isolation level.

**Fix.** They run at READ COMMITTED: a query string begins with `SET TRANSACTION`, and a prepared query gets a transaction block if the default is SERIALIZABLE.

**Cost.** One utility statement in each of the router's own query strings, with no further round trip. No plain request has one.

**Tests.** `TestDeferrableDefaultDelaysNoQueryOfTheRouter` and `test/bugs/sessions/serializable-default-ends-session.sh`.
