# The forced removal of an activated target served the source without its writes

**Found by** a review, and reproduced by an independent test. A target was activated and accepted a write, and stopped before a controller learned of the activation. After `cell remove --force`, the source served the tenant without that write, and nothing said so.

**Cause.** The removal rolled an uncompleted commit back. That was [the earlier fix](removal-unfences-copy.md) for a tenant that had no owner afterwards.

**Fix.** Nothing that remains tells whether the target was activated, so its writes cannot be saved. The removal now completes the commit, as for any other lost owner. The tenant is refused until that cell is added again, or `move revert --accept-lost-writes` promotes the source's copy.

**Cost.** That command is also needed if the target was never activated, and the tenant's `tenant` sequences then need `setval`.

**Test.** `TestSourceOfARemovedActivatedTargetServesOnlyAfterTheLossIsAccepted`. `recovery/lost-target-before-activation-leaves-no-owner.sh` now runs the command before its unchanged assertions.
