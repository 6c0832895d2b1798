# A `NOT ENFORCED` foreign key refused global deletions

**Found by** a review.

**Symptom.** On PostgreSQL 18 such a key to a global table refused every deletion, even with `dangling: true`, and the hint's statement had a syntax error.

**Cause.** The catalog query did not read `conenforced`, so the key counted as one that can refuse or cascade.

**Fix.** Its reference is loaded as a declared one. Only an unvalidated key costs more to load.

**Test.** `test/bugs/global-tables/not-enforced-foreign-key-refuses-global-deletion.sh`.
