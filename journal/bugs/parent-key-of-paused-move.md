# A move failed if it needed a parent key of a paused move

**Found by** the fixer of [an exchange between moving tenants](exchange-between-moving-tenants.md), as a limit of that fix.

**Symptom.** Two tenants moved to one cell, and one took a parent row from the other. Its move failed after 30 s if the other was paused or still copying.

**Cause.** The other move releases a key only when its copy is complete and current. The collision had the timeout of a refused statement, because it is permanent if a row of the other tenant keeps naming the key.

**Fix.** If the key's claimant is another move from the same source, the collision is a wait, like that of a unique value. The status names the tenant and the remedy.

**Cost.** A permanent case now fails after a wait's timeout of an hour, unless the operator aborts one.

**Wrong guess.** A script that only paused a ready move passed before the fix: that copy still has the row, so the collision is one of a unique value.

**Test.** `test/bugs/references/parent-row-from-copying-move-fails-move.sh`.
