# A hand-over lost the seed of `random()` without an error

**Found by** the independent check of the documented limits.

**Cause.** A backend with a seed is closed when another client needs its slot. PostgreSQL neither shows nor accepts the generator's state.

**Fix.** If a transaction has set a seed without using it, the session's next `random()` on another backend fails once with 55000, as `currval` does.

**Cost.** An application that seeds in autocommit mode can get that error at a later, unrelated `random()`. Seeding in the transaction that uses the seed avoids it.

**Rejected.** Pinning: nothing releases a seed, so one `setseed` would bind a pooled client to one cell for good. Failing after every seed: that breaks applications which seed in each transaction, as the documents advise.

**Not fixed.** A seed that its own transaction has used, and a `random()` that only a view, default or trigger calls.

**Second attempt.** With the error after every seed, the open script passes and `TestLostSeedFailsOneCallOfRandom` fails: an application that seeds one transaction's `ORDER BY random()` gets 55000 at its next unrelated `random()`.
The two clients send the same statements, so no rule separates them, and the change was dropped. Only carrying the generator's state serves both. That means recovering it from its outputs, which depends on PostgreSQL's internal generator, and repeating every draw on each new backend. It was not built.

**Tests.** `documented/hand-over-loses-random-seed`, `TestLostSeedFailsOneCallOfRandom`; open: `documented/hand-over-loses-used-random-seed`.
