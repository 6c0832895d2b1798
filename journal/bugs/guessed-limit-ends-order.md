# An unrelated `integer` column made `bigint` IDs go back

**Found by** the tester of histories. With an undeclared `external_id integer` in another table, a tenant's first move gave ID 648,358,867 after 835,749,464.

**Cause.** Such a column may hold any table's IDs, so the shares stay within `integer`. That guess also brought the rule that a narrow sequence is ordered only for a quarter of its range.

**Fix.** The guess only sets the size of the shares. The order depends on the known limits.

**Rejected by reasoning.** Dropping the guess at a quarter would overflow a real reference after about 55 moves. Refusing moves until the column is declared would stop ordinary schemas, and reverts.

**Cost.** Each move to a lower share uses at least 1/256 of the remaining `integer` range. By calculation the guess ends after at most 700 such moves, and an undeclared column that does hold the IDs then fails with `22003`. An entry under `references` prevents that.

**Test.** `test/bugs/sequences/unrelated-integer-column-makes-bigint-ids-go-back.sh`.

The tester of the fix reproduced that cost: `test/bugs/sequences/moves-overflow-integer-copy-of-bigint-id.sh`, an expected failure. The fix stays, since the old bug gave wrong answers silently, and this one gives an error.
Smaller shares would only delay it, since each move to a lower share leaves the target's reserve unused, and they would make bursts of inserts fail on every `bigint` table for which the guess is wrong.

**Attempt, built and discarded.** It kept the guess until the `integer` range ends. From 1,984,700,000, the IDs stayed below 2^31 for all 700 prepared moves, against an overflow at the third without it.
But the share had shrunk to 30,700 values, so a bulk insert of that size would fail, also where the guess is wrong. It only delays the overflow: increasing IDs cost each move a reserve, so a bounded range allows a bounded number of moves.
What is left is to refuse moves shortly before the guess ends, until the column is declared. That was not built.
