# A paused move shows its last retry

**Found by** a review of the tests that can hang. A move that was paused after a retry waited for `the operator to resume the move, in a retry: …` until it resumed.

**Cause.** Only progress cleared the retry, and a paused job makes none.

**Fix.** The pause clears it, at no cost.

**Test.** `TestPausedMoveDoesNotShowItsLastRetry`.
