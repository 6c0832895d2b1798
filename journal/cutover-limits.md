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
