# The forced removal of a source activated a voided target

**Found by** a review, and reproduced by an independent test. A router voided a committed attempt, and the source accepted a write. Both cells stopped, and the operator removed the source with `--force`. The returning target served its copy without that write.

**Cause.** The removal completes the attempt, and the reconciliation then activates the owner without a check of its void. It must skip that check for a restored owner, whose restart alone counts as a possible void.

**Fix.** A recorded void of the committed attempt makes the owner count as having lost the move, so the tenant is refused. `move revert --accept-lost-writes` serves the source if that has been added again, and otherwise the target's copy.

**Rejected.** Refusing the removal until the target answers would roll the commit back to a source that is gone, and leave the tenant no copy to promote.

**Limit.** A target that has also lost the void, as after an asynchronous failover, is still activated.

**Cost.** One query for each such correction.

**Test.** `TestVoidedTargetServesOnlyAfterTheLossIsAccepted` and `TestReturnedSourceOfAVoidedCommitKeepsItsWrite`.
