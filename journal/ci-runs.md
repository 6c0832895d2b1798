# Every full run of CI

Each run is `.ci/run` on a fresh clone, on 32 cores. Before these, about three of ten had passed; [the causes](intermittent-tests.md) were different tests each time.

| Commit | Result | Minutes | Beside it |
|---|---|---|---|
| d259d775 | Failed: [eight tests](intermittent-tests.md#the-first-full-run) | 47 | Up to seven testers and fixers, and up to 20% of steal time |
