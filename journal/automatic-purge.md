# The automatic purge

**Problem.** An old copy makes every write of its cell's other tenants take the fence's slower path, until an operator runs `move purge`.
With dozens of moves a week a crowded cell always has one, and no command showed which.

| Option | Verdict |
|---|---|
| Purge by default | Rejected. It deletes data that is the last resort after a damaged move. |
| An option of each move | Rejected on paper. It needs a second command to withdraw it, and a purge deletes all of a tenant's old copies, also those of moves without the option. |
| **A setting of the fleet** | Chosen. It is read when the purge would start, so turning it off is immediate. It also covers copies that exist already. |

It is stricter than the command: every copy's audit must be `passed`. `explained` and `waived` mean that rows differ or were not compared, and somebody should look first.
It waits for the whole reverse duration even if the reverse job has ended early, since a revert still uses the copy. A failed purge leaves its error in the move, which prevents a repetition.

The gain is that of a purge, and was not measured again.
