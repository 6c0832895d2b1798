# A move stayed at `ready` without a reason

**Found by** a tester under overload, as a lead. The fixer reproduced an empty `waiting_for` with one slow round, not with that overload.

**Cause.** A mover reports its reason after a round, and none during a round or most gates.

**Fix.** If no other reason applies, a cutover is allowed and the lag exceeds 10 s, the controller says that the target must catch up. That costs nothing. The scripts do not count this reason as a refusal.

**Test.** `test/bugs/replication/slow-round-shows-no-reason.sh`.
