# No slot was dropped without a quorum

**Found by** an independent test. The mover, the coordinator and another controller stopped. The third let the slot grow past its WAL budget.

**Cause.** Only the coordinator enforced budgets, and it gets no successor without a quorum.

**Fix.** Every other controller enforces them after 2 s without a quorum, from the records that it has. Dropping a slot is always safe. A controller that starts without a quorum has no records, and still cannot.

**Cost.** One session per cell and controller, with two queries every 0.2 s, while that controller has no quorum.

**Test.** `operations/slot-stays-without-quorum`.

**A regression of the first fix,** found by an independent test. One isolated follower dropped the slot of a healthy move, whose larger budget it had not learned.
It now acts only after 5 s in which `pg_stat_activity` has shown no other controller's check of the slot, so the first drop comes 7 s after the loss of the quorum. The test is `TestOtherControllersSlotCheckIsObserved`.
