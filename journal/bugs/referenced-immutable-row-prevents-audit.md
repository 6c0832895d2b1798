# A colliding immutable row interrupted the copy audit

- Found by: two testers.
- Symptom: before its audit ends, a moved tenant creates and references an immutable row whose unique value the old cell has under another key. Or it creates one whose key the old cell has with other values. `move purge` then failed until the audit was waived.
- Cause: the audit runs in the reverse job, which cannot copy that row, and failed.
- Fix: while the audit runs or has failed, a referenced row that collides only counts as missing, as it may between any two rounds. Afterwards the job fails as before, and its cleanup deletes the copy's rows that dangle. An unreferenced row with a colliding key is omitted until a revert, like one with a colliding unique value.
- Cost: each round until then tries the row again.
- Tests, in `sharing`: `referenced-immutable-row-prevents-audit-and-purge`, `immutable-row-with-other-timestamp-prevents-purge`.
