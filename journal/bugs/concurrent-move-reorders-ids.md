# A move into the source made a departing tenant's `integer` IDs go back

**Found by** the independent check of histories, with three moving tenants: the next ID was 75,235,330 after 83,330,050.

**Cause.** When `integer` sequences got ordered shares, the comparison inside the pause kept its old list of `bigint` ones. A move into the source lifts its share after the target's was prepared, and only that comparison notices.

**Fix.** One condition decides both. A sequence that cannot get a share is not compared, since no preparation could satisfy the comparison.

**Cost.** Opposite moves can need another attempt, which leaves another share unused.

**Test.** `test/bugs/sequences/concurrent-move-makes-ids-go-back.sh`.
