# A repeated request read the `currval` of its refused attempt

**Found by** an independent test.

**Symptom.** A client stored each row's predecessor with `currval`. After each aborted cutover attempt, one acknowledged row named an ID that no row had.

**Cause.** The fence refused the write after its default had called `nextval`. The router repeated the request on the same backend, and a rollback does not restore `currval`.

**Fix.** A backend on which an abandoned attempt has passed its guard counts as having another client's sequence state, which the router discards before anything can read it.
The earlier value cannot be restored, since `setval` would move the sequence. So the repeated `currval` fails with `55000`, as it does after a finished cutover.

**Cost.** One `DISCARD SEQUENCES` when a refused write returns to the same backend. Such a request now also fails if it reads `currval` of a sequence that its refused attempt had not advanced.

**Test.** `TestRepeatedRequestDoesNotReadCurrvalOfRefusedAttempt`.
