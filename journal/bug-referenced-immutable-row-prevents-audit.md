# A colliding immutable row interrupts the copy audit (open)

- Found by: a tester.
- Symptom: before its audit ends, a moved tenant creates and references an immutable row whose unique value the old cell has under another key. `move purge` then fails until the audit is waived.
- Cause: the audit runs in the reverse job, which cannot copy that row, and fails.
- Not attempted: an audit that continues without that job. Omitting the row, as for an unreferenced one, would break the copy's foreign key.
- Test: `sharing/referenced-immutable-row-prevents-audit-and-purge`, an expected failure. It suspends the mover before the audit.
