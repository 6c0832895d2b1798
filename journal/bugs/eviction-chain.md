# A chain of evictions starved verification

**Found by** the independent check of replication.

**Symptom.** The repair of a list with 30,000 shifted unique positions advanced by one row per round, about 25 minutes in all.

**Cause.** Each round evicted one stale row and spooled its key. That made the round incomplete, so the verifier, which would have listed all rows at once, got no snapshots.

**Fix.** A round does not spool an evicted key whose chunk still awaits its first comparison. The chunk remembers the time, so that no older snapshot of the target can verify it.

**Cost and limits.** None measured. The script now ends in 18 s, with its set-up.

**Test.** `replication/eviction-chain-starves-verification.sh` in `test/bugs`.
