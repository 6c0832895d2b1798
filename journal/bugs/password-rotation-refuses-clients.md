# The documented change of a password locked the router out

**Found by** a tester of the operator's tools.

**Symptom.** From the reload of the users file until the cell was changed, clients got 28P01, if the file had had the old password as text.

**Cause.** The router kept the keys of earlier verifiers, but no earlier password.

**Fix.** It keeps one previous secret, and tries it when a cell rejects the current one. Clients are still checked only against the current one.

**Cost.** Until the cell is changed, each new connection first leaves a failed login in its log.

**Test.** `operations/password-rotation-refuses-clients`.
