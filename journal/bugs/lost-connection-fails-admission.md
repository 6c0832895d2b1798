# One lost connection failed a move's admission

**Found by** the independent check under load, which killed the target of an isolating move. The move failed with "the tenancy file does not match the schema: unexpected EOF".

**Cause.** Every error while the controller read a schema counted as a mismatch, which is final.

**Fix.** An error that ends the session now means an unreachable cell, for which the move waits. The installation of the fence had the same mistake.

**Test.** `test/bugs/isolation/lost-connection-fails-isolating-move.sh`.
