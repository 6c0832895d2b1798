# A changed row counted as unchanged since the seal

**Found by** a tester, as a lead from reading the code. Tests of the predicate confirmed it, and another tester showed that `move restore` skipped an old row.

**Symptom.** `move restore` trusts a row of the old copy, and a returning tenant replaces a left-over shared row, if its `xmin` precedes the seal's. That was true of every row once the seal was 2^31 transactions old, and after a restore from `pg_dump` of every row whose table was loaded before `cellshift.seal_counter`. It was false for a row older than 2^31 transactions.

**Cause.** Freezing keeps the 32-bit `xmin`, which `widen_xid` can put into the future. A restore orders the rows by table.

**Fix.** A trigger stores the seal's 64-bit ID, which counts only while the row of `seal_counter` still has it. A row's `xmin` is read as the latest transaction that it can denote, so an error can only make a row count as changed. A new column was rejected: filling it in the upgrade would have replaced the `xmin` that it records.

**Cost and limits.** One more row in each seal. After a restored dump no row counts as unchanged. An earlier release's seal is dated correctly if it is under 2^32 transactions old at the upgrade.

**Test.** `recovery/move-restore-skips-row-with-old-transaction-id.sh`, `TestRowsKeepTheirOrderWithTheSealAcrossWraparound`, `TestRestoredRowDoesNotPrecedeTheSeal`.
