# The references of a created immutable row were not checked

**Found by** the independent check of histories.

**Symptom.** The tenant created a blob whose media type had another name on the target, and used it only after the move. It had turned from `png` into `pdf`.

**Cause.** The checks reached an immutable row only from a row of the tenant, but a move also copies those that the tenant has created.

**Fix.** The gate checks all created rows once for each checker, and each round checks its new ones.

**Rejected.** Adding them all to the first round's keys: above 10,000 keys a round leaves its violations to the chunks' checks, which do not reach these rows.

**Cost.** The first evaluation of the gate reads the created rows of each immutable table that has a reference.

**Test.** `test/bugs/shared-rows/created-immutable-row-breaks-its-reference.sh`.
