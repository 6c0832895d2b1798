# After a wraparound, a global deletion failed

**Found by** an independent test.

**Symptom.** A deletion whose cascade reached an old copy failed with "transaction ID is in the future".

**Cause.** The scope of a statement trigger came from the `xmin` of a record in `cascaded_change`, which could be of any age.

**Fix.** "Close the known losses by rule, and carry the load of 200 routers" had already removed that lookup: a statement trigger that writes a tenants' table is refused before the deletion. It costs nothing more.

**Test.** `test/bugs/global-tables/wrapped-counter-fails-global-deletion.sh` deletes with the row trigger that the refusal proposes. It was not seen to fail.
