# An exceeded share of an old sequence gave the wrong error

**Found by** a review of the uses of `xmin`, and reproduced with `pg_resetwal`.

**Cause.** The fence recognised a transaction's own `RESTART` by the `xmin` of the row in `pg_sequence`. A frozen row keeps its `xmin`, which after 2^31 transactions seems to be in the future, so `pg_xact_status` raised an error instead of the refusal `2200H`.

**Fix.** The fence looks for the transaction's own lock on the sequence. That costs nothing for an admitted insert.

**Test.** `test/bugs/sequences/exceeded-share-of-old-sequence-returns-other-error.sh`.
