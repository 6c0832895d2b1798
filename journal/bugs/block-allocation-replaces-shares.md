# A client that allocates IDs in blocks made the controllers use up the sequence

**Found by** an independent test. With `INCREMENT 50`, the client used `nextval` to `nextval + 49`, as Hibernate's pooled-lo optimizer does. 4,550 rows in 100 s took an `integer` ID from 67 to 534 million.

**Cause.** Any ID above `last_value` counted as an explicit one, so each pass invalidated all cells' shares.

**Fix.** An ID occupies a share only from the sequence's next value on. The sequence never issues the values before it.

**Cost.** None.

**Test.** `TestBlockOfIDsAfterNextvalKeepsShares`.
