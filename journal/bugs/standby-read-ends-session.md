# A cutover closed the session of a standby read

**Found by** a tester of the clients. A cancelled read, or a later query of a `READ ONLY` transaction, got FATAL 40001 if it ran on a standby during the seal. asyncpg reported only a closed connection.

**Cause.** Results that the primary did not confirm ended the session unless the request could be replayed.

**Fix.** The router drops the buffered results, aborts the transaction, and sends ERROR 40001, or the cancellation's 57014.
A pipeline, a request that ends its transaction, and a result that is being streamed still end the session, because later messages have then already run or are still arriving.

**Tests.** `standbys/cancelled-standby-read-ends-session`, `standbys/standby-transaction-loses-session-at-cutover`.
