# A cutover can exhaust the connections of a small cell (open)

**Found by** a tester.

**Symptom.** With `max_connections=50`, three controllers, a router at its share and repeated reverts, the cells refused about 30 connections in 50 s. Jobs restarted, and no client saw an error. A run with 100 passed.

**Cause, partly by reading.** The routers' budget leaves 20 connections to Cellshift, which held 23. The budget falls a second later.

**Not attempted.** A larger reserve would take a quarter of the routers' connections on such a cell, also without a move. A fix should lower the budget when a job is admitted.

**Test.** None: the tester's script is a race, so it cannot be an expected failure.
