# A cancellation at a cutover ended the client's open transaction

**Found by** the independent check of the clients.

**Symptom.** A transaction's first statement waited for a cutover and was cancelled. The client got 57014 with the status idle. Its next `INSERT` committed by itself, and `ROLLBACK` undid nothing.

**Cause.** A request that has followed its tenant first sends the guard alone to the new owner, before the `BEGIN` that the router has acknowledged. The router took that round trip's status for the client's, and after an error kept a backend that had no open transaction.

**Fix.** The router keeps its own record of the transaction block across that round trip. After an error it fails the transaction and releases the backend, as for any error that precedes a backend. It costs nothing.

**Tests.** `cutover/cancel-at-cutover-ends-open-transaction`, `TestErrorOfTheNewOwnersGuardFailsTheOpenTransaction`.
