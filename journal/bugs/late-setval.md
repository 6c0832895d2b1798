# A delayed `setval` rewound a tenant's sequence

**Found by** the independent check of histories: invoice numbers went `40 41 19 20`.

**Cause.** The message checked only the lease, which successive attempts share.

**Fix.** `lock_attempt` requires that the message's attempt is the last one begun on the target, and locks the lease row, so the next attempt cannot begin between the check and the `setval`.

**Test.** `test/bugs/sequences/late-setval-rewinds-tenant-sequence.sh`.
