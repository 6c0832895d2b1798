# `hide_unowned` forced a later policy on the table's owner

**Found by** the independent check of migrations.

**Symptom.** After the application had added a policy for its web role, a backfill by the owner updated no row, and the next statement dropped the only copy of the values.

**Cause.** The option forces row security, and the application's policy then bound the owner too.

**Fix.** `cellshift.forced_table` records that FORCE is Cellshift's. When the table gets a policy of the application, the event trigger removes FORCE, which leaves the state of a table that had row security before the option. The application's own FORCE is invisible in the catalog, so a statement or call stack with that word deletes the record. A false match only keeps FORCE.

**Rejected.** A permissive policy for the owner: a restrictive policy would still filter it, and it would void an application's own FORCE.

**Cost and limits.** Nothing is hidden from the owner afterwards. `hiding-of-earlier-release.md` covers a table that got the option from an earlier release.

**Test.** `TestHidingForcesNoPolicyOfTheApplication` and `test/bugs/direct-clients/hide-unowned-forces-later-policy-on-migrations.sh`.
