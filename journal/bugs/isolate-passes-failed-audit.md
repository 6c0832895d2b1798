# An isolating move started onto a copy whose audit had failed

**Found by** the independent check of the operator's tools. The move reused an isolated cell with such a copy, and stayed in `verifying`. No row was lost.

**Cause.** The audit was checked for the named target, which the admission then replaced.

**Fix.** The admission checks the isolated cell in the same transition, and fails the move. There is no cost.

**Test.** `test/bugs/isolation/isolate-accepts-copy-with-failed-audit.sh`.
