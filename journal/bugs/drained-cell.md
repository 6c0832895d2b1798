# A drained cell kept and received tenants

- **Found by** the independent checks of administration and ownership: `cell drain --wait` exited 0 with tenants left.
- **Cause:** only `move start` read the flag, and the drain ignored tenants that were already moving.
- **Fix:** a revert, the admission and the start of an attempt check it; the last is conditional on the cell's record. The drain waits for earlier moves, and reports paused ones and open cutovers into the cell.
- **Cost:** a revert to a drained cell needs `cell drain --cancel`.
- **Tests:** under test/bugs, `operations/drain-reports-success-with-tenants-left.sh`, `operations/drained-cell-receives-tenants.sh`.
