# An audit without rounds passed unequal copies

**Found by** an independent test.

**Symptom.** After a collision had ended reverse replication, the audit was `passed`, although the old copy lacked the colliding row.

**Cause.** That audit looks up only the old copy's rows, and so never sees one that only the owner has.

**Fix.** It counts at least the colliding row as an explained difference, and says that the owner's other keys were not listed. That costs nothing.

**Test.** `test/bugs/purge/audit-without-rounds-passes-unequal-copies.sh`.
