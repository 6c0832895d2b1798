# A failover during a grant gave clients `2200H`

**Found by** one run of `TestPromisesHoldWhileRoutersAndCellsFail`. That run was not repeated; a grant that rolls back gives the same state and the same error.

**Cause.** A grant calls `setval` and stores the new share in one transaction. `setval` survives a rollback, and can reach a standby without the commit. The sequence was then past the stored share until the controllers granted again.

**Fix.** An earlier transaction makes the fence admit the new share, which the ledger has recorded by then. A jump under the sequence's lock needs none, because it rolls back.

**Cost.** One more commit for each batch of jumps, after which sessions plan the fence's share check again. After an interrupted grant, the new share's end is not enforced until a controller repeats it.

**Test.** `TestInsertAfterInterruptedGrantIsAdmitted`.
