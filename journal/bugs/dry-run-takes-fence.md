# A dry run took the fence from the registered role

**Found by** an independent test.

**Symptom.** A refused `cell add --dry-run` with a superuser's DSN gave a registered cell's schema to a role whose password it then discarded. The audit log had no entry.

**Cause.** The plan installed the cell's role before any check, and that also transfers an existing fence and changes the password.

**Fix.** The identity is checked before the installation. A plan does not install the role in a database that has a fence, and says that it has checked nothing there.
Elsewhere it still creates the role and drops it again, since a superuser must not plan queries on the application's tables. So the audit log lists it.

**Cost.** One more connection and audit event for each `cell add`. With a superuser's DSN, adding a database that has a fence no longer prints its sequence jumps first.

**Test.** `test/bugs/operations/dry-run-takes-fence-from-registered-role.sh`.
