# A silently dropped stream stalled a move

**Found by** an independent test. A firewall dropped the packets of the replication connection. The move waited for over 15 minutes, and its status blamed the target.

**Cause.** The stream had no receive deadline.

**Fix.** A silent stream requests replies. After 40 feedback intervals in one read, during which the server shows its sender as idle or gone, the reader fails with that reason, and the job opens another.

**Rejected.** A plain deadline would end a sender that decodes a large transaction, again at each try. `TCP_USER_TIMEOUT` on the other connections also ends a `COPY` whose server reads slowly.

**Cost.** Two atomic increments per read of the socket, and a query per 250 ms only after 2 s of silence.

**Remainder.** An ordinary statement on a silently dropped connection still waits for TCP, unless it has its own timeout.

**Test.** `TestReaderFailsIfItsStreamIsSilentlyDropped`.
