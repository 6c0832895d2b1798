# An index that depended on the clients' time zone missed rows after a cutover

**Found by** the independent check of the documented limits.

**Symptom.** An index called an `IMMUTABLE` function that converts a `timestamptz` to a date. The clients used `Asia/Tokyo`. After the cutover their index scan found no row.

**Cause.** The target computes entries with the table owner's settings. Nothing records the settings of the session that wrote a row, so no move can reproduce them.

**Fix.** Preflight and each cutover evaluate every index with a function of the application for 32 pages of its table, under two values of four parameters. If the results differ, the move is refused, unless a scan of the source's B-tree finds 100 sampled rows by their values under the owner's settings. `ALTER FUNCTION ... SET` removes the dependency.

**A fault of this fix,** found by its independent check. A correct index was refused if the planner preferred another with the same expression (`indexes/overlapping-expression-indexes-refuse-move`). That one now stands for it, since each write fills both. So the check misses two such indexes that were built under different settings.

**Rejected.** Refusing every such function would refuse the common wrapper of `unaccent`. Refusing every dependent one would refuse an application whose role has the right zone, which an existing test moves. Trusting any `ALTER ROLE ... SET` proves nothing about the clients.

**Cost and limits.** Each such index costs eight small queries in preflight and before a cutover. A dependent predicate, or a dependent index of another kind, is refused even if its entries are right. The sample misses a dependency of rare values, and no other parameter is varied.

**Test.** `test/bugs/indexes/index-expression-uses-owner-settings.sh`; `TestIndexesThatDependOnSettings`.
