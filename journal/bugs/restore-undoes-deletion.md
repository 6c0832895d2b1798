# A restoration undid a deletion

**Found by** the independent check of the documented limits.

**Symptom.** `move restore` wrote a missing row back although the application had deleted it since.

**Cause.** A statement that matches no row leaves nothing in the log, so an unchanged key proves nothing about a missing row.

**Fix.** Every missing row needs `--confirm`. A change of its key after it was shown voids the confirmation.

**Cost and limits.** A restoration of missing rows takes two commands.

**Test.** `recovery/restore-undoes-acknowledged-delete.sh` in `test/bugs`; `TestRestoreUndoesNoLaterWrite`.
