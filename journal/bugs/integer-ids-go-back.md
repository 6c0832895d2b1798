# `integer` IDs went back after a revert

**Found by** the independent check with real applications. Django's `last()` returned an older revision, for about 8 million more IDs.

**Cause.** Only sequences with `bigint` room got a new share above the source's.

**Fix.** An `integer` sequence does too, for the first quarter of its range, as a `bigint` one that an `integer` column references already did.

**Cost and remainder.** Each such move leaves up to 1/256 of the range unused. After the first quarter, and for `smallint`, IDs are only unique: more would bring the overflow closer.

**Test.** `test/bugs/replication/revert-makes-latest-row-an-older-one.sh`.

**Why the remainder stays** (`replication/ids-of-narrow-keys-go-back.sh`). For IDs to increase, the target must leave the rest of its share unused at each move to a lower share, since a sequence has one position.
An attempt that ordered every sequence was built, and run with alternating preparations of moves and one `nextval` after each. The IDs increased, but a `smallint` sequence was at 11,351 after 100 moves, at 22,908 after 300 and at 30,170 after 650.
That also happens for tenants that never write the table. Neighbours' inserts would overflow, and cells without a share issue the same IDs, which is worse than their order. The attempt was discarded.
