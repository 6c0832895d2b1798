# A purge preserved only a part of the values that a migration had moved into an old copy

**Found by** a review, and reproduced by an independent test. A migration moved 100 MB from a `local` table into the rows of an old copy. The purge succeeded, and 8,000 of 10,000 rows were preserved.
The test for the fix found a worse form: if the purge came a second later, none was.

**Cause.** A row that the owner has with other values counted as outdated. The audit stored 64 MiB of such rows, and a repair none. A migration left the audit `interrupted` until the purge, so the reverse job repaired the copy first.

**Fix.** After a migration's write, a row with other values counts like a missing one.

| Path | Now |
|---|---|
| A reverse job replicates to the copy | The audit restarts at the end of the migration, and precedes the repair. Beyond 256 MiB it fails, and the purge needs `move audit --waive`. |
| A repair precedes the report of the write | It stores every differing row. |
| A purge without an audit, or an owner has lost commits | It stores every differing row. |

A copy that its cell has never served keeps the limit of 64 MiB, so that an abort cannot fill the target.

**Rejected.** Storing without a limit in every repair: a new column with `DEFAULT now()` differs in every row, and would duplicate the table on a crowded cell.

**Cost.** One audit for each migration that writes an old copy under reverse replication. If that migration also gives over 256 MiB of rows different values, a revert or purge needs the waiver.
A purge without an audit can need disk space for all differing rows before it deletes them.

**A regression.** The audit first restarted for a forward job too. An independent test found that a return to an outdated copy then failed, because 500 MB of ordinary updates counted as differences.
Restarting it only in a reverse job was not enough: its test failed 2 of 10 times under random pauses, because a move that starts after the migration resumes the audit itself.
An audit with a gap in the log now keeps the limit of 64 MiB.

**Limit.** A round still replaces a migrated row whose key the owner writes before the audit has compared it, and so does a return to a copy whose replication has ended.

**Test.** `test/bugs/purge/purge-preserves-part-of-migrated-rows.sh`, and `test/bugs/migrations/migration-of-outdated-copy-fails-return.sh`.
