# A standby read returned a sequence's future position

**Found by** a tester of the clients.

**Symptom.** `SELECT last_value` gave 33, and later 1.

**Cause.** PostgreSQL logs 32 values ahead, and a standby shows the logged position.

**Fix.** Such a read runs on the primary. **Cost:** in a transaction that has already read from a standby, it fails once with 40001.

**`SELECT *` and views** escaped that fix. The router now reads the names of the sequences, and of the views that reach one, with the cell's code. It searches functions for them once, and a statement only if it is about to run on a standby.
The names are in the code's digest, except on a cell with `tenant` sequences, where each sign-up would make every router reread the code. A pattern covers those sequences; another new one is missed there until the code or the tenancy file's pattern changes (`sequences/standby-read-of-new-sequence-returns-future-position`, open).
Asking the standby's `pg_locks` after each read would be exact, and was rejected by reasoning, because it locks the whole lock table. **Cost,** not measured: the digest reads the sequences' names, and `check_owner` follows a function that reads any sequence as a relation.

**Tests.** `sequences/standby-read-returns-future-sequence-position`, `sequences/standby-view-returns-future-sequence-position`, `TestSequencePositionIsReadOnThePrimary`.
