# VACUUM FULL excused a lost row

**Found by** the independent check of the documented limits.

**Symptom.** After `VACUUM FULL` on the owner, a row that the copy had lost counted as `explained`, and the purge ran.

**Cause.** The audit took every new file of a table for a rewrite that can change rows.

**Fix.** The baseline has a second signature without the file: the versions of the columns, and the cell's last `TRUNCATE`, which the fence records. If either signature is unchanged, nothing is explained. The first attempt let every `explained` audit with stored rows block the purge. It was undone, because any migration or failover during an audit under load then needed a waiver, which teaches operators to waive.

**Cost and limits.** A rewrite still explains differences if any fenced table of the cell was truncated, or a column of the table was altered, since the flip. Their old rows survive the purge.

**Test.** `purge/vacuum-full-explains-lost-row.sh` in `test/bugs`; `TestMigrationExplainsOnlyWhatItCanChange`, `TestExplainedDifferencesDestroyNoRow`.
