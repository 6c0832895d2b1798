# A read that spanned a cutover saw an exhausted sequence

**Found by** a tester of histories. `SELECT last_value` of a `tenant` sequence returned 9223372036854775807.

**Cause.** The seal exhausts the sequence, whose state has no snapshot. The router checked the ownership only before the statement.

**Fix.** Once a statement or its functions name `last_value`, `pg_sequences` or their functions, `check_owner` follows each statement of the transaction. A refused request is replayed.
Counting such a read as a write was rejected, because every `pg_dump` would then block a cutover. **Cost:** that call, in the same round trip.

**Not fixed.** `SELECT *` from a sequence, and a view of one, show none of those names.

**Test.** `histories/routed-read-returns-exhausted-sequence-position`.

**Considered, not built.** A seal that lowers `MAXVALUE` to the position would keep `last_value` right for every reader. But an abort would then need the sequence's lock and ownership to undo it, also when a router voids the attempt.
Either way the error of a late `nextval` is PostgreSQL's own `2200H`, raised before any trigger knows the tenant (`documented/direct-nextval-after-flip-is-not-retryable.sh`).
