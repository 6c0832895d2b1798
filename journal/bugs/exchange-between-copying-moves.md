# Two copying moves blocked each other after an exchange of parent rows

**Found by** the fixer of [a parent key of a paused move](parent-key-of-paused-move.md), as a limit of that fix.

**Symptom.** Both jobs restarted every second. Only the chunks that fitted between two restarts were copied.

**Cause.** A blocked round releases unused keys only once the copy is complete, because a chunk in flight can still commit their children.

**Fix.** Each run also releases the keys that no row has or names when it starts, before any chunk is in flight.

**Wrong guess.** The first script raised the rate after the exchange, and passed without the fix: the rest of the copy fitted between restarts.

**Test.** `references/exchange-of-parent-rows-blocks-copying-moves.sh`.
