# `integer` IDs went back after a revert

**Found by** the independent check with real applications. Django's `last()` returned an older revision, for about 8 million more IDs.

**Cause.** Only sequences with `bigint` room got a new share above the source's.

**Fix.** An `integer` sequence does too, for the first quarter of its range, as a `bigint` one that an `integer` column references already did.

**Cost and remainder.** Each such move leaves up to 1/256 of the range unused. After the first quarter, and for `smallint`, IDs are only unique: more would bring the overflow closer.

**Test.** `test/bugs/field/revert-makes-latest-row-an-older-one.sh`.

**Why the remainder stays** (`documented/ids-of-narrow-keys-go-back.sh`, by reasoning). For IDs to increase, the target must leave the rest of its share unused at each move to a lower share. A `smallint` key would then lose about 120 of its 32,767 values per move, also for tenants that never write its table. Some hundred moves would use up most of its range, after which cells get no shares and IDs collide. That is worse than their order.
