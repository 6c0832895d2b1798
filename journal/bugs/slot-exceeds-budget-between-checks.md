# A slot exceeds its WAL budget between two checks (open for sudden bursts)

**Found by** the independent check of the documented limits.

**Symptom.** A slot retained more than its budget if the cell wrote a tenth of it within 200 ms. The timed fault test, which writes 5 MiB/s, had therefore been given 32 MiB instead of 8, and reached 30.

**Cause.** The coordinator dropped the slot at 90%, whatever the rate. The margin was in bytes, and the delay of a check is a time.

**Fix.** It adds the slot's growth of the last 2 s before it compares. The test has 8 MiB again, and its peak was 4.3 to 5.2 MiB in six runs on an overloaded machine. An extrapolation of the last 200 ms was rejected, because a small spike would then drop the slot.

**Cost.** A slot that grows by 45% of its budget within 2 s is dropped, and its moves compare their copies again.

**Why the rest has no fix.** One WAL record can be larger than the budget, and no check can run within it. The server's own limit applies only at a checkpoint. Preventing it would mean refusing or delaying other tenants' writes, also in other databases.

**Test.** `TestSourceStaysWithinTheWALBudgetWhileTheTargetIsDown` with `-time-limits`; `TestPredictedRetentionIncludesOnlyRecentGrowth`. `test/bugs/operations/write-burst-exceeds-wal-budget.sh`, an expected failure, now ends with such a record.
