# The cutover's limits on a slow link

## Problem

The limits were constants chosen on loopback: an attempt needed a round of at most 250 ms, the drain had 500 ms, and the controllers
took over after 1 s. A round is about ten round trips, so at 40 ms between the mover and the cells no attempt ever started.

## Options

| Option | Outcome |
|---|---|
| Larger constants | A dead mover would keep a tenant sealed for seconds on every link, where 2 s are promised. Not built. |
| One flag per limit | Five values that must agree across movers and controllers. Not built. |
| **Limits from the measured round trip and one setting, `max-pause`** | Chosen. The mover sends the sum with its request, so the controllers wait longer only for an attempt that needs it. On loopback the limits are the old ones. |

The round trip is the shortest of three empty queries. A mean would grow with the cell's load, and lengthen the freeze just when the cell is busy.
The default of 3.5 s leaves the 1.2 s of a tie-break within the 5 s that a write may wait.

## Measured

One table, 20 writes/s, a delaying proxy between the mover and both cells, controllers on loopback, PostgreSQL 18, a shared machine. One run each; each committed in its first attempt.

| Round trip, ms | Pause, ms |
|---|---|
| 20 | 273 |
| 40 | 445 |
| 100 | 1,523 |

## Round trips in the pause

A round runs while an attempt is prepared, so that the final one has few keys. On loopback it ends at about the freeze. On a slower link
it is mostly round trips, and the frozen tenant waits for it before the final round can start. It now runs only up to a round trip of 1 ms;
that threshold is an estimate from the 5 ms before the freeze, and no link between loopback and 25 ms was measured.

The fault tests' 12 tables at 100 writes/s, `faultproxy` with 25 ms between the mover and every other process, 7 cutovers per run.
The runs overlapped on a machine with a load of 50 to 100 on 32 cores, where a step of one round trip took about 29 ms.

| | Median pause of three runs, ms | In round trips of 25 ms | Longest, ms |
|---|---|---|---|
| Before | 569, 549, 639 | 22 to 26 | 656, 892, 964 |
| After | 411, 351, 373 | 14 to 16 | 500, 733, 506 |

The freeze, the seal, the commit and the activation take one round trip each. The drain takes the rest, because the snapshot, the copy,
the checks of references and claims, the commit on the target and the drain record follow each other. The goal of 7 needs those in one pipeline, which was not tried.
