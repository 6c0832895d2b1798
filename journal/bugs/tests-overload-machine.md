# The test run starves its own logins

- **Found by:** CI. `TestMoveBehind200RoutersRefusesNoClient` failed once under the race detector: nine neighbours' writes got `57P03`, because their routers could not log in to the cell within 5 s.
  That was before the move began, while 1,200 clients connected. In the same seconds the controller's login and the mover's heartbeat timed out, and neither passes a router.
- **Cause:** the test run, which ran 32 packages of up to 32 tests at a time, at a load average above 200. The test held one cluster slot, which stands for three cores.
  Alone it passed in 32 s, and took 381 CPU-seconds, or 12 cores. Confined to three cores with `taskset`, its cluster did not even start: a login of the test itself timed out.
  A retryable error after 5 s is what a router promises for a cell that does not answer, so no change of the product could make the assertion hold on such a machine.
- **A second case:** `TestVersionAndEncoding` failed with the same timeout of a login, at a load average of 250.
- **Fix:** `make test` runs `test/manyrouters` last and alone, and otherwise 8 packages of 8 tests at a time on 32 cores. No test's assertions, limits, workload or seed changed, and none is skipped.
- **A wrong guess:** that `-p 8` alone would do. The packages outside `test/` then still ran at a load average near 250, though beside other work.
- **A set-up that raced:** `indexes/index-entry-of-late-row-uses-owner-settings` once ended with no inserted row. Its three writers insert if they see the freeze wait for them, and all three could be between that check
  and their next write at once. That is the probable cause; the run left no other evidence. A lock now admits one writer at a time to that interval. The assertion is unchanged.
- **Cost:** the 200 routers no longer meet other tests' load. That the run would take longer was another wrong guess: CI took 38 minutes instead of 41, at a load average near 45.
