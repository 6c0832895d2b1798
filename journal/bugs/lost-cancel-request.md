# A cancel request had no effect

**Found by** a tester of the clients, in 7 of 411 cancellations of asyncpg.

**Symptom.** A statement that was cancelled within some milliseconds ran to its end. A raw client cancelled 640 statements after 1 to 100 ms, on a machine with a load average above 100.

| Cause | Fix | Lost afterwards | With standby reads |
|---|---|---|---|
| | None | 16 | 186 |
| Only some waits of the router looked at the request. | A check before each statement is sent | 14 | 13 |
| The server discards the signal between two messages, and the guard adds some. | The router repeats it after 0.1, 0.3, 0.7 and 1.5 s, while the same request runs. | 5 | 7 |
| It overtook its statement, which the router had not read. | It waits while an idle client's socket has input. | 2 | 7 |
| A session counted as busy until after its response was sent. | It is idle before that. | 2 | 1 |

My first guess, that the first cause explained the report, was wrong. Direct connections lost 1 of 3,200 in the same runs.
The protocol does not promise that a cancel request takes effect, and I did not find the cause of the remaining three.

**Cost.** A routine that caught `query_canceled` and continued was cancelled again.

**Test.** `TestCancellationThatPrecedesTheStatementIsRepeated`. The other rows are races, and have only the measurement.

**That regression** was shown by the tester of this fix, in `purge/repeated-cancel-aborts-exception-handler`. A server discards the signal only between messages, so a message that began before it has received it.
Before each repetition the router now reads the backend's `query_start` on another connection, and skips the repetition if that precedes the last cancel request. It compares durations, so the clocks need not agree.
A threshold on the time since the statement was sent was rejected by reasoning: the load that loses cancellations also delays the statement's start.
**Cost:** up to four short queries for a request that outlasts its cancellation by 100 ms. If one fails, or `track_activities` is off, the request is repeated as before.

That test cannot tell a pipeline's later statement from one that had not begun, so it cancelled that too (`purge/repeated-cancel-aborts-next-pipelined-statement`). A request with several statements that access data now gets no repetition. It can lose a cancellation as before, which the protocol allows.
