# A `CALL` that was delayed after its guard read a purged copy

- **Found by** the fixer of [the procedure that commits](procedure-reads-purged-copy.md), by reading. A proxy that holds back the `CALL` across the cutover and the purge then gave a count of 0 instead of 2.
- **Cause:** the guard's lock outlasted the call, so the movers could wait only for holders that were `active`. Between the guard and the `CALL` the backend is idle. By reading, there were two more gaps: the check preceded the lock, and the movers knew a statement by its `query_start`, which changes between `Bind` and `Execute`.
- **Fix:** the lock itself is now the interval. The guard takes it before its check, the router releases it when the request has ended or is abandoned, and the movers wait for every holder.
- **Rejected:** sending the guard and the `CALL` in one write, which TCP can still split; waiting for idle backends whose last query is the guard, which leaves the other two gaps.
- **Tests:** `test/bugs/router/delayed-call-reads-purged-copy.sh`, `TestProcedureLockEndsWithItsRequest`.
- **Cost:** one more round trip to the cell for each `CALL`, `VACUUM` or `DO` that can commit. A router that is suspended in one delays reverse replication and the purge, as with an open transaction; `move status` names the backend.
