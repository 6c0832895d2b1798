# SQL and the protocol had separate names for prepared statements

**Found by** two independent tests.

**Symptom.** psqlODBC's `SAVEPOINT s; DEALLOCATE name; RELEASE s` aborted its transaction. Bind after `PREPARE` got `26000`, and `EXPLAIN (GENERIC_PLAN)` with `$1` got `08P01`.

**Cause.** A backend has the protocol's statements under shared names, and the router knew only those. It also converted `EXPLAIN` to the extended protocol, which needs the parameters' values.

**Fix.** Before such a string, the router prepares a placeholder under the client's name, so the string runs unedited. A pinned session's Bind, Describe and Close of an unknown name go to its backend. `EXPLAIN` with a `$` keeps the simple protocol.

**Open.** `EXECUTE` of a statement of the protocol still fails with `26000`. The router would have to apply the hidden text's tenant and effects to the `EXECUTE`.

**Cost.** A Close and a Parse for each such `DEALLOCATE`, in the same round trip. If the string fails before it, one more round trip closes the placeholder.

**Tests.** `TestStatementsOfParseAndPrepareShareTheirNames`, `TestPlaceholderOfDeallocateReachesNoOtherClient`, and `test/bugs/sessions/sql-and-protocol-statements-have-separate-names.sh`, whose `EXECUTE` is an expected failure.
