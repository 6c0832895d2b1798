# A hand-over lost the seed of `random()` without an error

**Found by** the independent check of the documented limits.

**Cause.** A backend with a seed is closed when another client needs its slot. PostgreSQL neither shows nor accepts the generator's state.

**Fix.** If a transaction has set a seed without using it, the session's next `random()` on another backend fails once with 55000, as `currval` does.

**Cost.** An application that seeds in autocommit mode can get that error at a later, unrelated `random()`. Seeding in the transaction that uses the seed avoids it.

**Rejected.** Pinning: nothing releases a seed, so one `setseed` would bind a pooled client to one cell for good. Failing after every seed: that breaks applications which seed in each transaction, as the documents advise.

**Not fixed.** A seed that its own transaction has used, and a `random()` that only a view, default or trigger calls.

**Second attempt.** With the error after every seed, the open script passes and `TestLostSeedFailsOneCallOfRandom` fails: an application that seeds one transaction's `ORDER BY random()` gets 55000 at its next unrelated `random()`.
The two clients send the same statements, so no rule separates them, and the change was dropped. Only carrying the generator's state serves both. That means recovering it from its outputs, which depends on PostgreSQL's internal generator, and repeating every draw on each new backend. It was not built.

**Tests.** `sessions/hand-over-loses-random-seed`, `TestLostSeedFailsOneCallOfRandom`; open: `sessions/hand-over-loses-used-random-seed`.

## Replaced by pinning

Both earlier rules guessed which client still needed its seed, and one of the two then got a wrong sequence or a needless error. A seed now pins its session until `DISCARD ALL`, as `LISTEN` does,
also if a trigger sets it. That deleted the tracking of `random()` and the error 55000. The cost is the one that was rejected above: each client that seeds keeps a connection, and is ended at a cutover.

The same holds for a setting whose name one function reads from a table and another assigns: the call pins if the statement, or any function that it calls, reads rows.

**Not adopted:** pinning after every assignment of an undeclared custom setting, and a new connection for each client on a cell whose code computes names. They would remove the last cases in which
an unassigned setting reads as an empty string. But row security with `SET LOCAL app.tenant` or `set_config($1, $2, true)` is common, and behind 200 routers with two or three connections each,
such an application would queue for ever, or log in at each hand-over. This is by reasoning; it was not run.
