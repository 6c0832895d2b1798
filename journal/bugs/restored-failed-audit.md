# A backup's failed audit blocked the purge of a later copy

**Found by** a tester, as a lead from reading the code. The fixer reproduced it.

**Symptom.** After a restore of the authority, `move purge` reported a difference from two moves ago. Only a waiver ended that, and the purge then ran no audit.

**Cause.** A restore kept every failed audit, also if the tenant had returned to that cell and left again.

**Fix.** It forgets an audit if the cell's fence has a later epoch. The purge then audits that copy, which is the only cost.

**Test.** `test/bugs/recovery/restored-failed-audit-blocks-purge-of-later-copy.sh`.
