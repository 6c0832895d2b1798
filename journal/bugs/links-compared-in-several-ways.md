# Links were compared in several ways

**Found by** the independent check of replication.

**Symptom.** Under a case-insensitive parent key, children were not copied and an abort deleted a row of a resident. An `ltree` key failed preflight. A purge broke a `PERIOD` foreign key.

**Cause.** Searches for children used the collation of the child and a bare `=`, and the rule those of the parent.

**Fix.** `ParentLink.GetKeysCondition` is the one comparison. Preflight refuses `PERIOD` keys. Joining the period by `&&` passed the script but was withdrawn: the fence and the closure checks assume that a reference names one row.

**Test.** `*case-insensitive*`, `extension-type-*` and `temporal-*` in `test/bugs/replication`.

**Cost and limits.** A schema with a `PERIOD` foreign key on a moved table cannot move. A child column in another collation than a nondeterministic parent key needs an index in the latter.

**Missed at first.** The listing of children and the search for orphans in `transfer/subtree.go` kept their own comparison. They now call `GetKeysCondition` too.
