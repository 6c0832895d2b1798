# A read that spanned a cutover saw an exhausted sequence

**Found by** a tester of histories. `SELECT last_value` of a `tenant` sequence returned 9223372036854775807.

**Cause.** The seal exhausts the sequence, whose state has no snapshot. The router checked the ownership only before the statement.

**Fix.** Once a statement or its functions name `last_value`, `pg_sequences` or their functions, `check_owner` follows each statement of the transaction. A refused request is replayed.
Counting such a read as a write was rejected, because every `pg_dump` would then block a cutover. **Cost:** that call, in the same round trip.

**Reads without those names.** `SELECT *` and views escaped the first fix, and a statement that had begun before the seal could also return no row. The fence now publishes the names of `tenant` sequences as a regular expression.
On such a cell the check also follows SQL that names one, and every statement if a view reads a sequence's position. Dynamic SQL was a wrong guess: its test passed without the fix, since `check_owner` already followed it.
Listing the sequences themselves was rejected by reasoning, since each sign-up would make every router read the cell's code again. With a text key, a table such as `ticket_comment` can match `ticket_{tenant}`; its reads are then replayed at a cutover too, or fail with `40001`.

**Not fixed.** Nothing follows the statement of a direct connection (`sequences/direct-read-returns-exhausted-sequence-position`).

**After a comma.** With a text key, the expression could not tell a sequence in a `FROM` list from a column, so it ignored commas. It also lacked the schema and an end anchor, so `org_{tenant}.ticket` matched the table `tickets`.
The router's lexer now finds the relations of `FROM` lists, and the expression matches whole names (`sequences/comma-join-returns-exhausted-sequence-position`, `TestHasReadRelation`, `TestReadPatternMatchesWholeNames`).

**Test.** `sequences/routed-read-returns-exhausted-sequence-position`, and its variants `select-star-…` and `indirect-read-…`.

**Considered, not built.** A seal that lowers `MAXVALUE` to the position would keep `last_value` right for every reader. But an abort would then need the sequence's lock and ownership to undo it, also when a router voids the attempt.
Either way the error of a late `nextval` is PostgreSQL's own `2200H`, raised before any trigger knows the tenant (`sequences/direct-nextval-after-flip-is-not-retryable.sh`).
