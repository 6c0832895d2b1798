# An exception handler hid a refused write

**Found by** the independent check of clients. A function with `EXCEPTION WHEN OTHERS` was called through a cutover: 1,531 calls succeeded, and 1,527 rows existed.

**Cause.** A refusal was an ordinary error. The handler discarded it, so neither the router nor the client saw it.

**Options.**

- Fail the commit. The rollback of the handler's subtransaction discards deferred triggers, settings, cursors and transaction-level locks. Session-level locks and
  sequences survive, but nothing reads them at the commit of a direct connection. Rejected by reasoning, not built.
- Always raise `P0004`, which `OTHERS` does not catch. Every direct client would lose its `40001`.
- Chosen: `select_refusal_code` reads the call stack, and selects `P0004` only if the source of a calling routine has a handler that can catch `40001`. A router restores `40001`,
  and replays as before. If a handler can catch `P0004` too, the session is terminated.

**Cost.** A direct client whose routine has such a handler gets `P0004` instead of `40001`, also if the handler would have raised the error again. A refusal below an application's routine scans the
user-defined part of `pg_proc`.

**Two missed forms,** found by the independent check of clients' histories. A `DO` block's source was sought only in the query and the stack, which lack the body of an SQL function, and `\n` in an escape string joined the keyword after it. The search now includes the stack's SQL functions, and reads escaped white space as a space (`router/do-block-handler-hides-refused-write.sh`).

**Limits.** A handler in C is not detected. The cell's role cannot terminate a superuser's session, so a superuser's handler for `assert_failure` still hides a refusal.

**Tests.** `test/bugs/router/exception-handler-hides-refused-write.sh`, `TestExceptionHandlerCannotHideRefusal`.
