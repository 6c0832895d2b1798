# A prepared transaction holds the freeze's lock (open)

**Found by** a review, and reproduced by an independent test. A role that could only log in made a moving tenant's writes fail with `40001`.

**Cause.** Advisory locks have no privileges, and a prepared transaction has no session for the controllers to terminate.

**No fix was tried.** Only its owner or a superuser can roll it back.

**Test.** `access/prepared-transaction-holds-freeze-lock`, an expected failure.
