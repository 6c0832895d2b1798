# A cutover over a slow link, and the total pause

## Problem

`TestCutoverCommitsOverASlowLink` has a mover 40 ms from the cells, and four overlapping writers of 0.5 to 3 s. At a load average of 100 it once did not cut over in three minutes.
The log showed freezes that timed out after 100 ms, and one drain that exceeded 1.5 s. That suggested timeouts that were too short. The timestamps showed another cause: those attempts began 3.75, 4.35 and 4.25 s after
a hold of 3.5 s had begun, when the routers had already released the long writers. The mover looked at the writers only after a round, of up to a second, and then warmed the drain's checks before it announced the attempt.

## Options

| Option | Result |
|---|---|
| A longer freeze timeout | Rejected. After the hold the writers last up to 3 s, so it would only lengthen the failed pauses. |
| A longer hold | Rejected. A held request has 5 s. |
| Fewer round trips in the settlement of shared rows | Not built. The drains of the reproduction took 3 to 14 round trips, and none timed out. |
| **Warm the checks when the hold begins. Start no round that could outlast it, and poll the writers instead.** | Chosen. |
| **Size the drain's timeout by the slowest recent round, and add what the freeze has not needed** | Chosen. The latest round alone says little, because the number of its round trips depends on its tables. |

Six instances of the test, three of each build, ran at the same time on four cores with 28 busy loops. The changes were not measured separately.

| Build | Duration of the test | Attempts |
|---|---|---|
| Before | 149 s, 179 s, failed after 206 s | 1, 2, at least 3 |
| After | 70 s, 98 s, 119 s | 1, 2, 1 |

The durations include the wait for a cluster slot. With 12 busy loops the old build passed three of three times.
Twelve more runs of the new build under 28 loops all passed, ten of them in the first attempt. In the five whose log has the commit, it came 16 to 36 s after the phase `ready`.

## The total pause

Only single attempts had a limit, so the sum had none. The authority adds each pause to the move's record in the write that completes the attempt, so the sum outlasts a mover.

| Question | Choice | Rejected |
|---|---|---|
| What counts for an attempt without a mover's report? | Its timeout plus 500 ms. That is 1.03 s for a usual attempt, and the fault tests' writes wait 1.1 s after a mover's death. | The time until its completion. One failover would then stop the move, although that outage is the cell's. |
| What happens at the limit? | The move waits for the operator, with the tenant writable. | Failing at once discards hours of copying. Continuing with short attempts makes the limit a mere report. |

The cost is that five failures of a mover inside the pause, or one long freeze that fails and a second that is needed, now need an operator.
In 42 moves of the fault tests, at a load average of 95, the median total was 0.6 s, and the two largest were 3.5 and 4.6 s. So those tests now follow the remedy if a move asks for it.
