# The round loop

## Problem

One struct with 33 methods in 9 files was shared by 7 goroutines. A comment said which fields "belong to the round loop", and during a cutover
attempt a second goroutine took them over. English strings were control values: an empty one meant "run another round at once", and one
particular sentence meant "do not report". The only tests were whole moves.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Who runs the rounds of an attempt | Hand the state to another goroutine and back, as before; or run the *attempt* on another goroutine | The latter. The attempt asks the loop for the final rounds over a channel, so the state never changes owner. |
| Granularity of the pure function | One decision per round; or one per action | Per action. Most decisions depend on a query that should run only if the earlier conditions hold. |
| Slow conditions of a cutover | After every round; or once before each attempt | Once, with a retry delay of four times their duration, and followed by another round. |
| How long a retry's error is shown | Until the next successful round, as before; or by time | A round succeeds within milliseconds of a restart, also when a chunk fails every time. The error now stays for twice the failed try's duration, or at most 3 s if it is new. |
| When pools close | When a cell's DSN changes; or when unused | After a minute without a user, which also covers removed cells. |

## Tests

`chooseStep` runs against a seeded simulation that checks safety and liveness. The reader, backlog, spool and ledger run on a real server, with
concurrent writers and a seeded choice of spooling, takeovers and restarts between any two steps of a round. A fake store was not built: the faults
of interest are in snapshots and slot positions, which it would have to imitate.

Five mutations were tried, and each fails a seeded test: no visibility check, no spool read after an attachment, a slot that passes unsettled entries,
a verified move that ignores an incomplete round, and a second attempt without the gates.
