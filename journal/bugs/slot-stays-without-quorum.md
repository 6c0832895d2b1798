# No slot was dropped without a quorum

**Found by** an independent test. The mover, the coordinator and another controller stopped. The third let the slot grow past its WAL budget.

**Cause.** Only the coordinator enforced budgets, and it gets no successor without a quorum.

**Fix.** Every other controller enforces them after 2 s without a quorum, from the records that it has. Dropping a slot is always safe. A controller that starts without a quorum has no records, and still cannot.

**Cost.** One session per cell and controller, with two queries every 0.2 s, while that controller has no quorum.

**Test.** `operations/slot-stays-without-quorum`.
