# A validated foreign key was trusted

**Found by** the independent checks of replication and of the documented limits.

**Symptom.** A move deleted an orphan of a resident. A transaction that dropped and added a foreign key lost 50 children.

**Cause.** Preflight skipped enforced links, and the fingerprint of a table lacked the identity of its constraints.

**Fix.** Preflight searches for orphans under every link. The fingerprint has the OID and version of each foreign key.

**Test.** `references/move-deletes-resident-orphan-under-foreign-key.sh` and `references/foreign-key-dropped-and-added-loses-children.sh` in `test/bugs`.

**Cost and limits.** One more comparison per enforced link in preflight. DDL on a foreign key verifies its table again.
