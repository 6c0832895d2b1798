# A local seed reached the next client

**Cause.** The scanner took `SET LOCAL seed` and a local `set_config` for assignments that end with their transaction, but no rollback undoes a seed. The analysis did not search views for `setseed`.

**Fix.** Any assignment of `seed` pins the session, also if a parameter has the name. So does a read of a view that calls `setseed`, which the router finds by name.
Counting the call among the effects of all reads was rejected, since one unused view would pin every session.

**A wrong guess.** A leading `TABLE` was assumed to have the scanner's flag that enables the search of relations. It lacked it, also for the search of a tenant's sequences.

**Still open.** A computed name that evaluates to `seed`, a function's `SET seed` clause, and a call in a policy, default or rule.

**Tests.** `sessions/local-seed-reaches-next-client`, and `TestSeedReachesNoOtherClient`. **Cost:** no query.
