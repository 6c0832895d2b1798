# Reverse replication and a revert filled the former source

**Found by** an independent test. A tenant grew by 135 MB after its move. The reverse job, or a revert, filled the old cell's volume of 160 MB.
Its other tenants got 53100, and the purge could not even log in.

**Cause.** Only the copy of a first move checked the free space and the capacity. Rounds, which write every later change and every repair, checked neither.

**Fix.** Each round that is not final obeys both. It runs `df` for its estimated rows once 1 MiB or 5 s have passed, and twice a second while it runs.
The controller tells each job whether its target is at 95% of its capacity. A reverse job or a revert then fails after 25 s, and a ready move after 15 minutes.
An audit that has lost its rounds this way compares without them, as after a collision, so the purge needs no waiver.

**What failed.** At first, two of six runs still used up the margin of 16 MB. I blamed repeated transfers and doubled the estimate, after which all four runs did.
The cause was the mover's cached table sizes, from before the copy: after a restart, it took the rows for empty. A run's first large round now reads the sizes again.

**Rejected.** A reserve held by each reverse job would take a connection and up to 64 MiB from a crowded cell for days. The margin serves the purge instead.

**Cost.** A job with changes starts three processes on its target every 5 s, and at most once per round or MiB more often. A cell that is already within its margin gets no reverse replication.

**Remainder.** The rows that an audit preserves are bounded by their own limit, not by the free space. If other tenants fill the volume completely, PostgreSQL can refuse the purge's login.

**Tests.** `TestReverseJobAndRevertLeaveSpaceOnTheFormerSource`, `TestReadyMoveWaitsForSpaceOnItsTarget`.
