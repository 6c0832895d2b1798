# An upgrade starved while a moving tenant wrote

**Found by** the independent check of the operator's tools. At 25 transactions per second, every attempt to install format version 5 ended in a lock timeout, once for over 5 minutes. Sign-ups got no route meanwhile.

**Cause.** The upgrade is one transaction. It held locks that writers need late, and then waited for views that those blocked writers held.

**Fix.** Every second attempt first locks all of the schema's relations. After a timeout it releases them, and takes the relation that timed out first, until its order is the writers'.
A fixed order was rejected: it differs between routed, direct and moving writers, and between releases. `LOCK` of a view would also lock the system catalogs that it reads, so a view gets an `ALTER VIEW` without effect.

**Cost.** Such an attempt has up to 20 passes, 100 ms apart, each of which delays writers by 50 ms or more. The successful one blocks every user of the fence until its commit.

**Test.** `test/bugs/upgrades/upgrade-stalls-under-writes-of-moving-tenant.sh`.
