# A migration's reference to a generated key stopped the replica

**Found by** an independent test of the change that migrates the home last.

**Symptom.** A migration inserted a placeholder user with a serial key, and assigned tenants' rows to it. After one sign-up, even one that rolled back, the home gave the placeholder another key. Both runs committed, and the replica stopped with a conflict.

**Cause.** The replica's run takes its keys from a copy of the home's sequence.

**Fix.** The session records the keys that it takes from a sequence, and the trigger of a referencing table refuses them, with a hint to insert the row on the home first.
A reference from another session, or through a foreign key that has no trigger yet, can still be a conflict. Refusing the insertion itself would refuse the permissions that Django inserts for each new model.

**Cost.** A migration inserts a global row in 1.2 ms on a busy replica, including the record. A tenant's new reference evaluates one more condition, in 0.2 µs. A migration whose keys would have been equal by chance is refused too.

**Test.** `TestReplicaRefusesAMigrationsReferenceToAGeneratedKey` in `internal/feature/global`.
