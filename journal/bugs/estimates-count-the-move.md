# `rebalance` measured its own moves

**Found by** the independent check of the operator's tools. After four of eight equal tenants were moved and purged, it proposed a fifth. It also moved an idle tenant onto the only busy cell.

**Cause.** A tenant got a share of the table's whole file, free space included, and rows that the mover had written counted as its writes.

**Fix.** The size is that of the sampled rows, times the table's ratio with and without indexes. A row that is older than the tenant's arrival is no tenant's write.

**Cost.** Sizes omit page overhead, so they are lower than before.

**Tests.** `test/bugs/operator/rebalance-*.sh`.
