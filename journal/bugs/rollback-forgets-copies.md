# A rollback did not restore the tenant's record

**Found by** an independent test, in two forms.

- A return was rolled back, and that cell was later restored from an old backup. It accepted the departed tenant's write, and the route was lost.
- After an onward move was rolled back, `move audit` found no previous owner, and the purge demanded a waiver.

**Cause.** A commit removes the target from five lists of cells, and removes its audit. The rollback restored one list, and made up a new audit. It also raises the epoch by 2, and the latest audit was found by the route's epoch.

**Fix.** The commit saves those lists and the audit in the attempt, and the rollback restores the target's entries. The latest audit is found by the epoch of the arrival.
The mover gives the preserved rows the new epoch, so that `move restore` still finds them and a failed audit stays failed.

**Cost.** The record is larger by these lists until the attempt is completed. An audit after a rollback has one more statement.

**Tests.** `TestRollbackRestoresTheWholeRecord` compares the whole record, so it also fails for a field that is added later. `TestPreservedRowIsRestoredAfterARolledBackOnwardMove`, `recovery/rollback-forgets-former-cell`, `purge/rollback-makes-audit-unrepeatable`.
