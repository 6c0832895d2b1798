# A restored home made a replica repeat a deletion whose token an earlier release had pruned

**Found by** a review, and reproduced by an independent test. After the upgrade, and a dump and restore of the home, the replica repeated the deletion, and its cascade removed a tenant's 100 rows.

**Cause.** On a new server, the home gave every entry of its log a new transaction ID. The tombstones from before its oldest checkpoint thus looked new, and only their tokens showed that a replica had applied them.

**Fix.** Those tombstones get the ID 0, which every snapshot contains. Only a replica whose position precedes the oldest checkpoint still compares their tokens.
A first version tested only the checkpoint's snapshot, and so also hid a deletion that the new server had logged under one of its own low IDs. `TestLogStartsAgainOnAnotherServer` caught that.

**Limit.** Such a replica, which has been behind for an hour or a million changes, can still repeat a deletion whose token an earlier release has pruned.

**Cost.** None.

**Test.** `test/bugs/global-tables/restored-home-repeats-deletion-without-token.sh`.
