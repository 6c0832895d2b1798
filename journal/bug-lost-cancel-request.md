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

**Cost.** A routine that catches `query_canceled` and continues is cancelled again.

**Test.** `TestCancellationThatPrecedesTheStatementIsRepeated`. The other rows are races, and have only the measurement.

**A regression, open.** The tester of this fix showed that cost in `clients/repeated-cancel-aborts-exception-handler`. The fix stays, because lost cancellations need no special code.
Left to try: repeat only a cancel request that arrives soon after its statement was sent.
