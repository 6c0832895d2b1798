# Frozen rows counted as recent writes

**Found by** the independent check of the operator's tools.

**Symptom.** An idle tenant showed 321 writes/s, and `rebalance --by writes` proposed it.

**Cause.** A frozen row keeps its `xmin`, whose `age` is negative after 2^31 transactions.

**Fix.** Only ages from 0 count. Once every 2^32 transactions, an old row still looks new for a minute.

**Test.** `test/bugs/operations/rebalance-counts-frozen-rows-as-writes.sh`.

**Cost.** None.
