# Handing over the work of a process that cannot reach a cell

## Problem

The coordinator's record and a mover's lease depended only on etcd. A coordinator that was cut off from a source kept its role, and after a failover the moving
tenant had no service for 51 and 78 s, until the partition ended. A mover that was cut off kept its jobs beside an idle one.

## Options

| Option | Result |
|---|---|
| The holder resigns when it cannot connect | Rejected: while a cell is down, the role would circulate for ever, and every change restarts the monitors of all cells. |
| Hand over when a job's statements time out | Rejected: a slow cell would look like a partition. The holder must fail the same test that its successor passes, a login. |
| Every controller and mover watches every cell | Rejected: it costs connections on every cell, all the time. |
| One monitor per cell, on any controller | Not built: the connection shares and the admission of moves run on the coordinator too. |
| The others probe only a cell that the holder misses, and one takes over on positive evidence | Chosen |

A successor needs 2 s of successful logins. Without that it would win the race against the holder's own reconnection whenever a cell returns, since
an attempt of the holder can hang for 1.5 s. It must also miss strictly fewer cells, so no two processes exchange the work.

The holder reports at its first timeout, and not after a failed reconnection. By calculation that would have taken 5.3 s. With a partition in
`test/faults`, on a machine with a load average near 190, the three handovers took 3.9, 4.0 and 4.1 s.

## What remains

If each controller misses a different cell, the coordinator stays, and its cell is not monitored. The mover that replicates the global tables is not chosen by its connectivity.
