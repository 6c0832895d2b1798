# Rows that had evaded a foreign key unseen were left behind

**Found by** the independent check of the documented limits.

**Symptom.** A load in replica role before `cell add` had left a child without its parent. The tenant inserted that parent during a move, and the child was not copied. On a target, a new parent could likewise adopt a resident's orphan.

**Cause.** The fence and the transfers skip their searches under a validated foreign key. Only a write in replica role that the fence had seen disabled that, and transfers ignored even this.

**Fix.** A job first searches both cells for orphans under each enforced link, and an orphan sets `cellshift.replica_write`, which transfers now obey. The result is stored for each partition with the versions of the key's triggers, so `DISABLE TRIGGER ALL` repeats the search. Listing the children of every new parent was rejected: it lengthens the pause, and the fence's locks rely on the key too.

**Cost and limits.** The first move from or to a cell reads each child table once, throttled, before it copies. The search uses one snapshot per 32 MiB, and can miss an orphan that an update moves to an earlier page meanwhile.

**Test.** `references/orphan-from-before-cell-add-is-not-copied.sh` in `test/bugs`; `TestOrphanThatFollowsACheckOfItsTableTravels`, `TestNewParentDoesNotAdoptAResidentsOrphan`.
