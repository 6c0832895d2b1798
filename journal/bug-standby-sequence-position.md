# A standby read returned a sequence's future position

**Found by** a tester of the clients.

**Symptom.** `SELECT last_value` gave 33, and later 1.

**Cause.** PostgreSQL logs 32 values ahead, and a standby shows the logged position.

**Fix.** Such a read runs on the primary. **Cost:** in a transaction that has already read from a standby, it fails once with 40001.

**Not fixed.** The router does not recognize `SELECT *` from a sequence, or a view of one: `clients/standby-view-returns-future-sequence-position` is open.

**Test.** `clients/standby-read-returns-future-sequence-position`.
