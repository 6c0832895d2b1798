# A large object that a composite column named stayed on the source

**Found by** a tester.

**Symptom.** The move succeeded, and `lo_get` failed on the owner.

**Cause.** Preflight followed domains and arrays to `oid`, but not the attributes of composite types.

**Fix.** It follows all three, and refuses the move.

**Cost.** None.

**Test.** `test/bugs/preflight/large-object-in-composite-type-stays-behind.sh`.
