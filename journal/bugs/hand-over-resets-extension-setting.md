# A hand-over reset an extension's setting that a function had made

**Found by** an independent test.

**Symptom.** A function ran `SET pg_trgm.similarity_threshold = 0.9`. After a hand-over its client was back at 0.3 without an error, and a `DELETE` removed two rows instead of one.

**Cause.** The fingerprint covered the settings that the analysing session lists, and custom names that the backend does not list.
The analysing session had not loaded the library and the backend had, so the name was in neither set.

**Fix.** If the backend lists a known custom name that the analysing session did not, the fingerprint also covers each extension's setting that the session has assigned.
Reading the name directly would be cheaper, but fails for a setting that only a superuser may read, and that would fail every hand-over.

**Cost.** Only a cell whose code can change settings has a fingerprint. In a PL/pgSQL loop on PostgreSQL 18, the query took 100 to 110 µs before.
It now takes 90 to 108 µs, or 519 to 680 µs on a backend that lists such a name (three runs of 3,000).

**Test.** `test/bugs/sessions/hand-over-resets-extension-setting.sh`.
