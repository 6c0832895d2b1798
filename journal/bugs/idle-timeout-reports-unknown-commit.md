# A COMMIT after an idle timeout was reported as unknown

**Found by** an independent test.

**Symptom.** After `idle_in_transaction_session_timeout`, `COMMIT` got `08007`, although the rollback was certain.

**Cause.** The router treated each loss of a backend alike once it had sent a commit.

**Fix.** A server ends a session for idleness only while it waits for a message. If it has completed none of the request's statements, the client gets `08006`.

**Cost.** None.

**Tests.** `test/bugs/router/idle-timeout-reports-unknown-commit.sh`.
