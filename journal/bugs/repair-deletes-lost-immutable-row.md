# The repair of an old copy deleted the only copy of an immutable row

**Found by** an independent test. After a move, the tenant inserted an `immutable` row and a reference to it, and the owner was restored to an earlier time. The referencing row was preserved, the immutable one was on no cell, and `move restore` refused the reference.

**Cause.** The comparison that follows lost commits covered only owned tables. The job's refresh of copied rows then deleted the row that the owner lacked.

**Fix.** That comparison also covers the immutable rows that replication has copied, and `move restore` inserts them. It never updates one.

**Cost.** One lookup of each copied immutable row, only after an owner has lost commits.

**Test.** `test/bugs/recovery/repair-deletes-lost-immutable-row.sh`.
