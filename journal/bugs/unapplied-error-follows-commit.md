# An error that means "not applied" followed a commit

**Found by** an independent test.

**Symptom.** An autocommit `UPDATE` committed and got FATAL `53200`, because the router had no memory for its result.
A pipeline above 1 MiB got `40001` after ten of its commits, so that its retry stored ten rows twice.

**Cause.** Each place chose its own error, and only the loss of a backend asked whether a commit was possible.
That knowledge also belonged to one request, while a `Flush` or the size limit divides what a client retries into several.

**Fix.** `pipelineState` lasts until the client gets `ReadyForQuery`, and `selectClientError` applies it to the error of each statement on a backend, and to every error that ends a session.
After a commit, the router's retryable errors become `55000`. Once a message that can commit has been sent, every fatal error becomes `08007`.
The exceptions have the type `uncommittedError`: the server has shown that it rolled back, or it is a standby.

**Cost.** No query. A session that ends during an autocommit read also gets `08007`, since the router cannot tell a read from a write.

**Tests.** `TestMemoryErrorAfterCommitHasUnknownOutcome`, `TestCommitOfCutPipelineCountsUntilItsSync`, `TestCutoverAfterFlushedCommitIsNotRetryable` and `TestBackendLostAfterFlushedCommitHasUnknownOutcome`.
