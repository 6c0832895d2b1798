# A unique value of the old cell prevented the audit and the purge

**Found by** a tester.

**Symptom.** Before its audit ended, a tenant took a unique value that a neighbour had on the old cell, and kept updating that row. Every purge failed until the audit was waived.

**Cause.** The audit needs the rounds of a reverse job, and the collision ended each one.

**Fix.** An audit that follows a gap in the log, as each repeated one does, finishes without rounds after a collision. It looks up the copy's rows on the owner, and stores those that differ as explained, which they would be anyway. The first audit is still interrupted.

**Cost.** One more read of the copy. A purge that was already waiting for the first audit must be repeated.

**Test.** `test/bugs/purge/unique-value-of-old-cell-prevents-purge.sh`.
