# A guarded role's direct client cannot finish its prepared transaction (open)

**Found by** an independent test.

**Symptom.** `COMMIT PREPARED` fails with `42501`. The transaction keeps its locks, and cutovers wait for it. Routed sessions with a tenant are not affected.

**Cause.** `check_owner` assigns the login's role until the transaction ends, so that role owns the prepared transaction. PostgreSQL lets only the owner or a superuser finish it, and the session is back in the restricted role.

**Why it is open.** `COMMIT PREPARED` runs no trigger and cannot share a transaction with `check_owner`. A session-level assignment in `check_owner` would lift the guard for later transactions.
A deferred trigger that restores the restricted role before `PREPARE TRANSACTION` would deny the later deferred triggers their tables. Neither was built. The client can run `SET ROLE NONE` first.

**Test.** The expected failure `test/bugs/access/guarded-role-cannot-commit-prepared.sh`.
