# A cutover can exhaust the connections of a small cell (open)

**Found by** a tester.

**Symptom.** With `max_connections=50`, three controllers, a router at its share and repeated reverts, the cells refused about 30 connections in 50 s. Jobs restarted, and no client saw an error. A run with 100 passed.

**Cause, partly by reading.** The routers' budget leaves 20 connections to Cellshift, which held 23. The budget falls a second later.

**Tried.** Sizing the mover's pools for the reserve of 20 gave it the smallest ones, and the cells still refused 34 connections instead of 48. Its snapshots, preflight and control sessions have no bound. With free connections, Cellshift peaks at 34.

**Not built.** A larger reserve would take a quarter of the routers' connections on such a cell, also without a move. A fix should lower the budget when a job is admitted, and start the job once the routers have confirmed that.

**Test.** `test/bugs/intermittent/cutover-exceeds-connection-reserve.sh`, an expected failure. A refusal is a race, so it asserts the peak that causes one.
