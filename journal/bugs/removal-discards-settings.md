# `cell remove` deleted the settings that `cell prepare` had saved

**Found by** the independent check of the operator's tools.

**Symptom.** After a removal and a new `cell add`, `cell prepare --restore` changed nothing and exited with 0.

**Cause.** The only record is in the schema that the removal drops.

**Fix.** The removal refuses and names the command. It does not restore them itself, since that needs a superuser's DSN, which the controllers may lack.

The first version refused whenever a record existed. The tester of the fix showed that a server without `ALTER SYSTEM` keeps its record for good (`cell-remove-refuses-after-manual-restore.sh`), so the check now compares the values. That needs a superuser's DSN; without one, the removal does not check.

**Test.** `test/bugs/operations/cell-remove-discards-original-settings.sh`.

**Cost.** One more command before a removal.
