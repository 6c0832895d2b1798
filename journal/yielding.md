# Bulk work yields to a cutover

## Problem

With a fifth of the CPU withheld, an unthrottled move stalled writes for 1.7 s at its cutover, and the peer for 0.18 s. The pause and the backlog after it compete with every copy, audit and purge on both cells.

## Options

| Option | Result |
|---|---|
| A flag in the mover | It misses the other movers. |
| An advisory lock that the cutover holds | A suspended mover would stop all bulk work on the cell. |
| **A deadline in a sequence of the cell, a second ahead, renewed during the attempt** | Chosen. It expires by itself. A mover with bulk work reads it every 100 ms, and no stream or cutover waits for that. |

Only a tenant with 200 changes a second suspends the others, because a batch of small moves has several cutovers a second. Attempts can fail for hours, so after 10 s a run gets a quarter of the time.
A vacuum or an index build in progress continues: a cancellation would lose its work. The effect on the stall was not measured.
