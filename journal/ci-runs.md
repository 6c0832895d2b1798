# Every full run of CI

Each run is `.ci/run` on a fresh clone, on 32 cores. Before these, about three of ten had passed; [the causes](intermittent-tests.md) were different tests each time.

| Commit | Result | Minutes | Beside it |
|---|---|---|---|
| d259d775 | Failed: [eight tests](intermittent-tests.md#the-first-full-run) | 47 | Up to seven testers and fixers, and up to 20% of steal time |
| 9060ba16 | Ended by hand, after `TestPauseTakesSevenRoundTripsOfTheMover` had failed | 11 | Nothing |
| fc0231c2 | Failed: [one script](bugs/router-ends-session-on-earlier-schema.md). Every other test and step passed. | 40 | Repetitions of single tests, for about 6 minutes |
| 372a81fc | Passed | 38 | Nothing |
| a67cc892 | Passed | 64 | Up to eight testers and fixers, and an hour of load with faults |
| 505a6256 | Passed | 46 | Nothing |

The failure at 9060ba16 was certain, and the first run's stalls had hidden it. The test found the check of the claims by a function's name, which the assertion of an unused transaction ID now sends two steps earlier.
It now names both statements. No count of round trips has changed.
