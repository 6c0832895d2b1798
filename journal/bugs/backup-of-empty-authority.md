# A backup of an emptied authority replaced the good file

**Found by** an independent test.

**Symptom.** A scheduled `cellshift backup` ran between the loss of the controllers' data and the restore. The file then restored no cell.

**Cause.** An empty authority gave a complete backup.

**Fix.** The controller refuses a backup while it has no cell, which is the state that a restore requires. A new installation therefore cannot be saved before its first `cell add`.

**Test.** `test/bugs/recovery/backup-of-empty-authority-replaces-file.sh`.
