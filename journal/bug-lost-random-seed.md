# A hand-over lost the seed of `random()` without an error

**Found by** the independent check of the documented limits.

**Cause.** A backend with a seed is closed when another client needs its slot. PostgreSQL neither shows nor accepts the generator's state.

**Fix.** If a transaction has set a seed without using it, the session's next `random()` on another backend fails once with 55000, as `currval` does.

**Cost.** An application that seeds in autocommit mode can get that error at a later, unrelated `random()`. Seeding in the transaction that uses the seed avoids it.

**Rejected.** Pinning: nothing releases a seed, so one `setseed` would bind a pooled client to one cell for good. Failing after every seed: that breaks applications which seed in each transaction, as the documents advise.

**Not fixed.** A seed that its own transaction has used, and a `random()` that only a view, default or trigger calls.

**Tests.** `documented/hand-over-loses-random-seed`, `TestLostSeedFailsOneCallOfRandom`; open: `documented/hand-over-loses-used-random-seed`.
